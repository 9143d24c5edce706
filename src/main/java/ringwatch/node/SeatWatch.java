package ringwatch.node;

import java.util.OptionalLong;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.log.ReplicatedLog;

/**
 * Notices that this node's part of the log stands still while the log goes on, as when its volume hangs or its port is cut off.
 * The node follows the log through the others then, so nothing else shows it. Owned by the front loop.
 */
final class SeatWatch {
    private static final long PATIENCE_NANOS = Nanos.seconds(60);

    /** A pause of the whole process is not the seat's fault. */
    private static final long LONGEST_STEP_NANOS = Nanos.millis(500);

    private final ReplicatedLog log;
    private OptionalLong progress = OptionalLong.empty();
    private long lookedNanos;
    private long stillNanos;

    SeatWatch(ReplicatedLog log, long nowNanos) {
        this.log = log;
        this.lookedNanos = nowNanos;
    }

    /** Time counts only while the log commits. A node without a seat shows a hung volume by what it cannot note there. */
    boolean standsStill(boolean hasSeat, boolean logGoesOn, long nowNanos) {
        var before = progress;
        progress = log.progress();
        boolean hasMoved = progress.isPresent() && !progress.equals(before);
        boolean owesWork = (hasSeat && progress.isPresent()) || !log.hasRemembered();
        if (hasMoved || !owesWork) {
            stillNanos = 0;
        } else if (logGoesOn) {
            stillNanos += Math.min(nowNanos - lookedNanos, LONGEST_STEP_NANOS);
        }
        lookedNanos = nowNanos;
        return stillNanos >= PATIENCE_NANOS;
    }
}
