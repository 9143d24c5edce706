package ringwatch.serve.casework;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.nio.ByteBuffer;
import java.util.List;
import ringwatch.base.model.Action;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Digests;
import ringwatch.serve.casework.Standing.Objection;

/** Names objections, so that a release overrules these very ones and no others. */
public record Overruling(List<Objection> objections) {
    /** Digests lie above all positions, and below 2^53, so JavaScript holds them exactly. */
    private static final long FIRST_DIGEST = 1L << 52;

    public String text() {
        return objections.stream().map(Objection::text).collect(joining(", and "));
    }

    /** What its author must send back. */
    public long despite() {
        var names = objections.stream().map(Overruling::identity).sorted().collect(joining("\n"));
        return FIRST_DIGEST
                + Math.floorMod(
                        ByteBuffer.wrap(Digests.sha256(names.getBytes(UTF_8))).getLong(), FIRST_DIGEST);
    }

    /** Puts them on the release's record. */
    Action onRecordOf(Action release) {
        return release.despite(
                text(), objections.stream().map(Objection::asOverruled).toList());
    }

    /** A request of format 5 has only the sentences, so one of those that has arisen anew must be told by its position. */
    static boolean isOverruledBy(ApprovalRequest request, Action release, Objection objection) {
        return release.objections().isEmpty()
                ? objection.position() < request.position()
                        && release.overruled().contains(objection.text())
                : release.objections().contains(objection.asOverruled());
    }

    private static String identity(Objection objection) {
        var named = objection.asOverruled();
        return named.position() + " " + named.ground() + " " + named.subject();
    }
}
