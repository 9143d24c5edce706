package ringwatch.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import ringwatch.ledger.RecentPast;
import ringwatch.loop.Nanos;
import ringwatch.model.Subject;

/**
 * Checks that timed out before they began. Only their alerts are still due, so they are spread over the time that those
 * allow. Run at once, the backlog of a stall would make the transfers behind it time out too. Owned by the front loop.
 */
public final class Arrears {
    /** Each begins at most this long after its transfer was saved. */
    public static final long DUE_NANOS = Nanos.seconds(2);

    /** Shorter, since a transfer may have waited a while for its notice. */
    private static final long SPREAD_NANOS = Nanos.millis(1500);

    /** They go in lots, whose questions share packets. */
    private static final long LOT_NANOS = Nanos.millis(25);

    private final PriorityQueue<Subject> waiting = new PriorityQueue<>(Comparator.comparingLong(Subject::position));
    private final RecentPast saved = new RecentPast();
    private long nextLotNanos;
    private long lastDueNanos;

    Arrears(long nowNanos) {
        nextLotNanos = nowNanos;
    }

    void add(Subject subject, long nowNanos) {
        nextLotNanos = waiting.isEmpty() && nextLotNanos - nowNanos < 0 ? nowNanos : nextLotNanos;
        waiting.add(subject);
        lastDueNanos = nowNanos + SPREAD_NANOS;
    }

    /** Those to begin now. Call it on every tick, with the last position that is saved. */
    List<Subject> nextLot(long nowNanos, long savedThrough) {
        saved.note(nowNanos, savedThrough);
        if (waiting.isEmpty() || nowNanos - nextLotNanos < 0) {
            return List.of();
        }
        nextLotNanos += LOT_NANOS;
        long lotsLeft = Math.max(1, (lastDueNanos - nowNanos) / LOT_NANOS);
        long size = Math.ceilDiv(waiting.size(), lotsLeft);
        long dueThrough = saved.at(nextLotNanos - DUE_NANOS);
        var lot = new ArrayList<Subject>();
        while (!waiting.isEmpty() && (lot.size() < size || waiting.element().position() <= dueThrough)) {
            lot.add(waiting.remove());
        }
        return lot;
    }
}
