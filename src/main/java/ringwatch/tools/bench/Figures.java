package ringwatch.tools.bench;

import java.util.Arrays;
import java.util.List;
import org.HdrHistogram.Histogram;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Reason;
import ringwatch.tools.audit.Reasons;

/** What happened in a stretch of a run. Whoever shares one between threads holds its lock. */
public final class Figures {
    private static final int DIGITS = 3;
    static final long DEADLINE_MILLIS = 150;

    private final Histogram latencyMicros = new Histogram(DIGITS);
    private final long[] decisions = new long[Decision.values().length];
    private long inTime;
    private long timeouts;
    private long undecided;
    private long refusals;
    private long retries;

    void onRow(long latencyNanos, Decision decision, int reasons) {
        latencyMicros.recordValue(latencyNanos / 1_000);
        decisions[decision.ordinal()]++;
        boolean timedOut = Reasons.has(reasons, Reason.TIMEOUT);
        timeouts += timedOut ? 1 : 0;
        inTime += !timedOut && latencyNanos <= DEADLINE_MILLIS * 1_000_000 ? 1 : 0;
    }

    void onUndecided(int transfers) {
        undecided += transfers;
    }

    void onRequest(int itsRefusals, int itsRetries) {
        refusals += itsRefusals;
        retries += itsRetries;
    }

    Figures plus(Figures other) {
        var both = new Figures();
        for (var part : List.of(this, other)) {
            both.latencyMicros.add(part.latencyMicros);
            Arrays.setAll(both.decisions, i -> both.decisions[i] + part.decisions[i]);
            both.inTime += part.inTime;
            both.timeouts += part.timeouts;
            both.undecided += part.undecided;
            both.refusals += part.refusals;
            both.retries += part.retries;
        }
        return both;
    }

    static Histogram sum(Histogram one, Histogram other) {
        var both = new Histogram(one.getNumberOfSignificantValueDigits());
        both.add(one);
        both.add(other);
        return both;
    }

    public long decided() {
        return latencyMicros.getTotalCount();
    }

    public long count(Decision decision) {
        return decisions[decision.ordinal()];
    }

    public double latencyMillis(double percentile) {
        return latencyMicros.getValueAtPercentile(percentile) / 1e3;
    }

    /** Decided without a timeout, and answered within the deadline of when they were due. */
    long inTime() {
        return inTime;
    }

    public long timeouts() {
        return timeouts;
    }

    /** Of the decided transfers. */
    public double percent(long count) {
        return 100.0 * count / Math.max(1, decided());
    }

    /** Transfers that were sent, and for which no row came back. */
    long undecided() {
        return undecided;
    }

    long refusals() {
        return refusals;
    }

    long retries() {
        return retries;
    }
}
