package ringwatch.pipeline.ingest;

import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.RecentPast;

/** Compares what the whole cluster is offered with what it usually lets in. Owned by the front loop. */
final class Offers {
    /** Rates are measured over this long. */
    private static final long SPAN_NANOS = Nanos.millis(500);

    private static final double LEAST_PER_NANO = 100.0 / Nanos.seconds(1);

    /** A surge exceeds the usual rate by this share, which a ramp does not, and by so many standard deviations of random arrivals. */
    private static final double SURGE_SHARE = 0.2;

    private static final double SURGE_DEVIATIONS = 4;

    private final RecentPast pastOffered = new RecentPast();
    private final RecentPast pastSquares = new RecentPast();
    private final RecentPast pastGiven = new RecentPast();
    private long offered;
    private long squares;
    private long given;
    private double usualPerNano = LEAST_PER_NANO;

    // When the count began, and the sums by then.
    private long fromNanos;
    private long offeredBefore;
    private long squaresBefore;

    void hear(Load load) {
        offered += load.offered();
        squares += load.squares();
        given += load.given();
    }

    /** The usual rate is the highest that has lasted at any time in the last seconds. */
    void endPeriod(long nowNanos) {
        pastOffered.note(nowNanos, offered);
        pastSquares.note(nowNanos, squares);
        pastGiven.note(nowNanos, given);
        usualPerNano = LEAST_PER_NANO;
        for (long ago = SPAN_NANOS / 2; ago + 2 * SPAN_NANOS < RecentPast.MEMORY_NANOS; ago += Admission.PERIOD_NANOS) {
            usualPerNano = Math.max(usualPerNano, (double) lastingAround(nowNanos - ago - SPAN_NANOS) / SPAN_NANOS);
        }
    }

    /**
     * The least that was let in: in the span before a moment, in the one after it, or in their far halves. So no short wave passes for a
     * rate, not even one that lies across the moment.
     */
    private long lastingAround(long thenNanos) {
        long before = pastGiven.at(thenNanos) - pastGiven.at(thenNanos - SPAN_NANOS);
        long after = pastGiven.at(thenNanos + SPAN_NANOS) - pastGiven.at(thenNanos);
        long across = pastGiven.at(thenNanos + SPAN_NANOS / 2) - pastGiven.at(thenNanos - SPAN_NANOS / 2);
        return Math.min(Math.min(before, after), before + after - across);
    }

    double usualPerNano() {
        return usualPerNano;
    }

    /** How many have been let in so far. */
    long given() {
        return given;
    }

    /** The moment may be up to a few seconds ago. */
    void countFrom(long thenNanos) {
        fromNanos = thenNanos;
        offeredBefore = pastOffered.at(thenNanos);
        squaresBefore = pastSquares.at(thenNanos);
    }

    /** Whether the count is clearly more than usual. No report has told yet of so many offers to this node. */
    boolean isSurge(long nowNanos, int unreported) {
        double expected = usualPerNano * (double) (nowNanos - fromNanos);
        double margin = SURGE_SHARE * expected + SURGE_DEVIATIONS * Math.sqrt((double) (squares - squaresBefore));
        return (double) (offered + unreported - offeredBefore) > expected + margin;
    }
}
