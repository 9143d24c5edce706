package ringwatch.pipeline.ingest;

/**
 * Says whether the excess of an overload is over. Shedding outlasts it, since resends come in waves. But what a pause holds up meanwhile
 * need not be refused, and those refusals would keep the shedding going. The {@link ProvenRate} cannot tell, since after a short overload
 * it is little more than the usual load. Owned by the front loop.
 */
final class Excess {
    /** It is over once all that is sent is under this share of the best rate of the overload. */
    private static final double FITTING = 0.85;

    /** What is sent is a mean of about so many periods, so that the burst behind a pause is no excess. */
    private static final int PERIODS = 4;

    /** The best rate halves in half a minute, since the cluster may have lost capacity. */
    private static final double KEPT = 0.999;

    private double sent;
    private double best;
    private volatile boolean isOver;

    /** From any thread. */
    boolean isOver() {
        return isOver;
    }

    /** Both count transfers in a period. Resends and what still waits are {@code offered} too, and {@code decided} is a mean of those in time. */
    void endPeriod(double offered, double decided, boolean isShedding) {
        sent += (offered - sent) / PERIODS;
        best = isShedding ? Math.max(KEPT * best, decided) : 0;
        isOver = sent < FITTING * best;
    }
}
