package ringwatch.serve.casework;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Collectors;
import ringwatch.base.model.Action;
import ringwatch.base.model.Digests;

/** What the {@link ResolutionRules} make of a wish to release or reject one transfer. */
public sealed interface Ruling {
    /** It is to be saved, for as long as the standing that it was judged on holds. */
    record Allowed(Action action) implements Ruling {}

    /** The whole call ends with this cause. */
    record Refused(String cause) implements Ruling {}

    /** The objections that stand in the way. */
    record Objected(List<Standing.Objection> objections) implements Ruling {
        /** Digests lie above all positions, so a node of 0.2.0 takes none for one, and below 2^53, so JavaScript holds them exactly. */
        public static final long FIRST_DIGEST = 1L << 52;

        public String text() {
            return objections.stream().map(Standing.Objection::text).collect(Collectors.joining(", and "));
        }

        boolean isOverruledBy(long despite) {
            return despite == despite() || despite == despiteInFormat4();
        }

        /**
         * The last one's position, which a node of 0.2.0 gives and takes. An objection that arises later has a higher one, unless it is an
         * open case: that may come of an alert, which has no position.
         */
        public long despiteInFormat4() {
            return objections.stream().anyMatch(each -> each.ground() == Standing.Ground.OPEN_CASE)
                    ? despite()
                    : objections.stream()
                            .mapToLong(Standing.Objection::position)
                            .reduce(1, Math::max);
        }

        /** What overrules these very objections, each as of its date, and no others. */
        public long despite() {
            var named = objections.stream()
                    .map(each -> each.position() + " " + each.text())
                    .sorted()
                    .collect(Collectors.joining("\n"));
            return FIRST_DIGEST
                    + Math.floorMod(
                            ByteBuffer.wrap(Digests.sha256(named.getBytes(UTF_8)))
                                    .getLong(),
                            FIRST_DIGEST);
        }
    }

    /** A call for many transfers passes over this one. */
    record Spared(Cause cause) implements Ruling {}

    /** Why a transfer is spared. */
    enum Cause {
        NOT_WAITING,
        IN_OTHER_CASES,
        CHANGED_SINCE
    }
}
