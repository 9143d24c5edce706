package ringwatch.pipeline.ingest;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicInteger;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.OwedChecks;

/**
 * Bounds the unfinished transfers of a node by what it has lately had decided in time. A transfer is unfinished from the door until
 * it is both answered and checked. The bound needs no sign of a queue, so it holds even while the front loop does not run. Owned
 * by that loop, but for {@link #covers} and {@link #add}.
 */
final class Credit {
    /** What a lone sender may have unfinished at a node that has decided nothing. */
    private static final int ON_TRUST = 1000;

    /** Beyond that it may have what is decided in this time, which is more than a stall of a second leaves. */
    private static final long SPAN_NANOS = Nanos.millis(1500);

    /** Nothing is in time for some seconds after a stall, so the highest rate fades slowly. */
    private static final long PEAK_MEMORY_NANOS = Nanos.seconds(20);

    private static final long RATE_MEMORY_NANOS = Nanos.millis(500);

    private record Owed(long position, Sender sender) {}

    private final AtomicInteger unfinished = new AtomicInteger();

    /** Answered, but not yet checked. They count as unfinished, so the bound holds for these too. */
    private final ArrayDeque<Owed> owed = new ArrayDeque<>();

    private double inTimePerNano;
    private double peakPerNano;
    private volatile int bound = 2 * ON_TRUST;

    /** Nobody gets more than is then left, so a newcomer finds room beside a flood. */
    boolean covers(Sender sender, int transfers) {
        return sender.unfinished.get() + unfinished.get() + 2 * transfers <= bound;
    }

    void add(Sender sender, int transfers) {
        unfinished.addAndGet(transfers);
        sender.unfinished.addAndGet(transfers);
    }

    /** The transfer at this position is answered, and its check is still owed. */
    void onOwed(Sender sender, long position) {
        add(sender, 1);
        owed.add(new Owed(position, sender));
    }

    void endPeriod(long elapsedNanos, int inTime, OwedChecks checks) {
        for (int left = owed.size(); left > 0; left--) {
            var next = owed.remove();
            if (checks.contains(next.position)) {
                owed.add(next);
            } else {
                add(next.sender, -1);
            }
        }
        double elapsed = (double) elapsedNanos;
        inTimePerNano += (1 - Math.exp(-elapsed / RATE_MEMORY_NANOS)) * (inTime / elapsed - inTimePerNano);
        peakPerNano = Math.max(inTimePerNano, peakPerNano * Math.exp(-elapsed / PEAK_MEMORY_NANOS));
        bound = (int) Math.min(Admission.MAX_UNDER_WAY, 2 * (ON_TRUST + peakPerNano * SPAN_NANOS));
    }
}
