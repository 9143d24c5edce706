package ringwatch.serve.casework;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import ringwatch.base.model.Action;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Digests;
import ringwatch.serve.casework.Standing.Objection;

/**
 * Names objections, so that a release overrules these very ones and no others. In format 5, nodes of 0.3.0 may run beside this one,
 * and they know an objection by its sentence.
 */
public record Overruling(List<Objection> objections, int format) {
    /** Digests lie above all positions, and below 2^53, so JavaScript holds them exactly. */
    private static final long FIRST_DIGEST = 1L << 52;

    public String text() {
        return objections.stream().map(Objection::text).collect(joining(", and "));
    }

    /** What its author must send back. */
    public long despite() {
        return isBySentence() ? digest(each -> each.position() + " " + each.text()) : digest(Overruling::identity);
    }

    /** Puts them on the release's record. */
    Action onRecordOf(Action release) {
        var named = objections.stream().filter(_ -> !isBySentence()).map(Objection::asOverruled);
        return release.despite(text(), named.toList());
    }

    /** A request of format 5 has only the sentences, so one of those that has arisen anew must be told by its position. */
    static boolean isOverruledBy(ApprovalRequest request, Action release, Objection objection) {
        return release.objections().isEmpty()
                ? objection.position() < request.position()
                        && release.overruled().contains(objection.text())
                : release.objections().contains(objection.asOverruled());
    }

    private boolean isBySentence() {
        return format < 6;
    }

    private static String identity(Objection objection) {
        var named = objection.asOverruled();
        return named.position() + " " + named.ground() + " " + named.subject();
    }

    private long digest(Function<Objection, String> name) {
        var names = objections.stream().map(name).sorted().collect(joining("\n"));
        return FIRST_DIGEST
                + Math.floorMod(
                        ByteBuffer.wrap(Digests.sha256(names.getBytes(UTF_8))).getLong(), FIRST_DIGEST);
    }
}
