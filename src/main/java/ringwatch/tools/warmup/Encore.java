package ringwatch.tools.warmup;

import ringwatch.base.loop.Nanos;
import ringwatch.node.machine.Warming;

/**
 * Lets a rehearsal go on while its node is ready and has nothing better to do. The optimising compiler needs about a minute of a core,
 * and drops the work on methods that are no longer called. No start should wait so long. See journal/warm-up.md.
 */
final class Encore {
    /** Before each round. That leaves half of four cores to an import, or to the first real transfers. */
    static final long REST_NANOS = Nanos.millis(20);

    private static final long LONGEST_NANOS = Nanos.seconds(90);

    private final Warming warming;
    private final boolean isWanted;
    private final Runnable beforeReady;
    private long endNanos;

    /** The task is the last that must be done before real transfers come. */
    Encore(Warming warming, boolean isWanted, Runnable beforeReady) {
        this.warming = warming;
        this.isWanted = isWanted;
        this.beforeReady = beforeReady;
    }

    /** Asked once the rehearsal has had enough, until it says no. The first yes lets the node be ready. */
    boolean goesOn(long nowNanos) {
        if (!isWanted || !warming.isQuiet(nowNanos)) {
            return false;
        } else if (!warming.isWarm()) {
            endNanos = nowNanos + LONGEST_NANOS;
            letBeReady();
        }
        return nowNanos - endNanos < 0;
    }

    /** Does nothing a second time. */
    void letBeReady() {
        if (!warming.isWarm()) {
            beforeReady.run();
            warming.onWarm();
        }
    }
}
