package ringwatch.pipeline.write;

import java.util.ArrayDeque;
import ringwatch.base.loop.Nanos;

/**
 * Gives a node's rebuilds, or the backups through it, what live traffic leaves. Whatever they crowd, be it a line between sites or a source's processor, checks
 * stay owed for longer, and every node sees that in its ledger. So the pace rises while that time is as usual, and halves when it is
 * not. Without live traffic there is no limit. Any thread may call.
 */
public final class CopyPace {
    /** In bytes a second. A rebuild or a backup must end however busy the cluster is. */
    static final double LEAST = 4e6;

    private static final double MOST = 256e6;
    private static final double STEP_UP = 1.3;

    /** Up to this pace a fetch keeps up on a third of a core. */
    private static final double MOST_AT_LEISURE = 12e6;

    /** A page is charged this much until its size is known. */
    private static final int PAGE_BYTES = ShardPages.Size.USUAL.factBytes();

    private static final long PERIOD_NANOS = Nanos.millis(500);

    /** A period with fewer transfers says nothing of how long they take. */
    private static final int LEAST_TRANSFERS = 20;

    /** The usual time is the lower quartile of so many periods. One is slow beyond the next factor and margin. */
    private static final int REMEMBERED_PERIODS = 240;

    private static final double SLOWER = 1.15;
    private static final long MARGIN_NANOS = Nanos.millis(3);

    /** After so long without a page, the next copy begins slowly again. */
    private static final long IDLE_NANOS = Nanos.seconds(10);

    private final ArrayDeque<Double> pastOwedNanos = new ArrayDeque<>();
    private double bytesPerSecond = LEAST;
    private boolean hasTraffic = true;
    private long askedNanos;
    private long paidNanos;
    private long tickedNanos;
    private long periodNanos;
    private long transfersBefore = -1;
    private double owedNanos;

    public CopyPace(long nowNanos) {
        askedNanos = nowNanos - IDLE_NANOS;
        paidNanos = nowNanos;
    }

    /** With the checks that are owed now, and the live transfers so far. Only a ledger that is current tells how the cluster fares. */
    public synchronized void tick(long nowNanos, int owed, long transfers, boolean isCurrent) {
        owedNanos += (double) owed * (nowNanos - tickedNanos);
        tickedNanos = nowNanos;
        if (isCurrent && transfersBefore >= 0) {
            if (nowNanos - periodNanos < PERIOD_NANOS) {
                return;
            }
            hasTraffic = transfers - transfersBefore >= LEAST_TRANSFERS;
            if (hasTraffic) {
                steer(owedNanos / (double) (transfers - transfersBefore), nowNanos);
            }
        }
        periodNanos = nowNanos;
        transfersBefore = transfers;
        owedNanos = 0;
    }

    /** Returns whether a page may be asked for now, and if so charges for it. */
    public synchronized boolean takeTurn(long nowNanos) {
        if (hasTraffic && nowNanos - paidNanos < 0) {
            return false;
        }
        askedNanos = nowNanos;
        paidNanos = nowNanos + nanosFor(PAGE_BYTES);
        return true;
    }

    /** Whether live traffic leaves so little that a fetch loses nothing by resting within its work. */
    public synchronized boolean isLeisurely() {
        return hasTraffic && bytesPerSecond <= MOST_AT_LEISURE;
    }

    public synchronized void onPage(int bytes) {
        paidNanos += nanosFor(bytes - PAGE_BYTES);
    }

    /** The mean is by Little's law. */
    private void steer(double meanOwedNanos, long nowNanos) {
        pastOwedNanos.add(meanOwedNanos);
        if (pastOwedNanos.size() > REMEMBERED_PERIODS) {
            pastOwedNanos.remove();
        }
        if (nowNanos - askedNanos >= IDLE_NANOS) {
            bytesPerSecond = LEAST;
        } else {
            double usualNanos = pastOwedNanos.stream().sorted().toList().get(pastOwedNanos.size() / 4);
            boolean isSlow = meanOwedNanos > SLOWER * usualNanos + MARGIN_NANOS;
            bytesPerSecond = Math.clamp(bytesPerSecond * (isSlow ? 0.5 : STEP_UP), LEAST, MOST);
        }
    }

    private long nanosFor(int bytes) {
        return (long) (bytes * 1e9 / bytesPerSecond);
    }
}
