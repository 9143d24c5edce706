package ringwatch.cluster.feed;

import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.ledger.RecentPast;

/** Tells whether a large import has the log to itself, so that bytes matter and milliseconds do not. Owned by the front loop. */
final class BulkTraffic {
    private static final long QUIET_NANOS = Nanos.seconds(2);

    /** An import is large once it has brought this much within {@link #QUIET_NANOS}. */
    static final long LARGE_BYTES = 4 << 20;

    private final RecentPast pastBytes = new RecentPast();
    private long bytes;
    private long liveTransfers;
    private long liveNanos;
    private boolean isAlone;
    private boolean isLarge;

    BulkTraffic(long nowNanos) {
        liveNanos = nowNanos - QUIET_NANOS;
    }

    void onEntry(Envelope.Opened entry) {
        for (var proposal : entry.proposals()) {
            if (proposal instanceof Proposal.Amended amended && amended.batch().chunk() != null) {
                bytes += entry.bytes() + entry.parcelledBytes();
                return;
            }
        }
    }

    void tick(long nowNanos, long liveTransfersSoFar) {
        if (liveTransfersSoFar != liveTransfers) {
            liveTransfers = liveTransfersSoFar;
            liveNanos = nowNanos;
        }
        pastBytes.note(nowNanos, bytes);
        long recentBytes = bytes - pastBytes.at(nowNanos - QUIET_NANOS);
        isAlone = recentBytes > 0 && nowNanos - liveNanos >= QUIET_NANOS;
        isLarge = isAlone && (isLarge || recentBytes >= LARGE_BYTES);
    }

    /** Chunks have come lately, and no live transfer has. */
    boolean isAlone() {
        return isAlone;
    }

    boolean isLarge() {
        return isLarge;
    }
}
