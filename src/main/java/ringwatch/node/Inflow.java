package ringwatch.node;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Change;

/** Tells whether more than live traffic fills or frees a node's room: an import, catching up, or a move of shards. */
final class Inflow {
    private static final long PERIOD_NANOS = Nanos.seconds(60);

    /** A hub may load a few rows every minute. Those belong to its pace. */
    private static final long FEWEST_BULK_ROWS = 1000;

    private static final int LIVE_ROWS_PER_BULK_ROW = 20;

    private final AtomicLong liveRows = new AtomicLong();
    private final AtomicLong bulkRows = new AtomicLong();
    private final AtomicBoolean hadUpheaval = new AtomicBoolean();

    // Owned by the thread that asks.
    private long periodStartNanos;
    private long lastPeriodsLiveRows;

    Inflow(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    /** From any thread. */
    void onChanges(List<Change> changes, boolean isCatchingUp) {
        for (var change : changes) {
            if (change instanceof Change.Accepted saved && !saved.events().isEmpty()) {
                var rows = isCatchingUp || saved.events().isBulk() ? bulkRows : liveRows;
                rows.addAndGet(saved.events().size());
            } else if (change instanceof Change.Placed) {
                onUpheaval();
            }
        }
    }

    /** From any thread. Shards are being moved, or an import's edges merged. */
    void onUpheaval() {
        hadUpheaval.set(true);
    }

    /** Since the last call. */
    boolean wasBulk(long nowNanos) {
        long usualRows = (lastPeriodsLiveRows + liveRows.get()) / LIVE_ROWS_PER_BULK_ROW;
        boolean hadImport = bulkRows.get() > Math.max(FEWEST_BULK_ROWS, usualRows);
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            lastPeriodsLiveRows = liveRows.getAndSet(0);
            bulkRows.set(0);
        }
        return hadUpheaval.getAndSet(false) || hadImport;
    }
}
