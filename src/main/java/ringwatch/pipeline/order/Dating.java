package ringwatch.pipeline.order;

import ringwatch.base.loop.Deadline;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Agreement;
import ringwatch.cluster.mesh.ClusterClock;

/** Gives each entry its time of day, and says whether the members agree on it. Owned by the front loop. */
final class Dating {
    /** A leader that has just started or woken has its readings after one round of pings, so that is worth waiting for. */
    private static final long PATIENCE_NANOS = Nanos.millis(150);

    /**
     * A doubt outlasts a trip through the log. So a node learns of it before it ends, and the later lines of a request are not
     * stamped ahead of earlier ones that were refused.
     */
    private static final long SHORTEST_DOUBT_NANOS = Nanos.millis(150);

    private final ClusterClock clock;
    private final long patienceNanos;
    private Agreement agreement = Agreement.AGREED;
    private long doubtedNanos;
    private boolean isUnheard;
    private long unheardNanos;

    Dating(ClusterClock clock, Deadline deadline) {
        this.patienceNanos = deadline.stretch(PATIENCE_NANOS);
        this.clock = clock;
    }

    void onNewTerm() {
        isUnheard = false;
    }

    /** Whether the next entry should wait a moment for fresh readings. */
    boolean awaitsReadings(long nowNanos) {
        unheardNanos = isUnheard ? unheardNanos : nowNanos;
        isUnheard = clock.read(nowNanos).agreement() == Agreement.UNHEARD;
        return isUnheard && nowNanos - unheardNanos < patienceNanos;
    }

    ClusterClock.Time read(long nowNanos) {
        var time = clock.read(nowNanos);
        doubtedNanos = agreement == Agreement.AGREED ? nowNanos : doubtedNanos;
        if (time.agreement() != Agreement.AGREED || nowNanos - doubtedNanos >= SHORTEST_DOUBT_NANOS) {
            agreement = time.agreement();
        }
        return new ClusterClock.Time(time.micros(), agreement);
    }
}
