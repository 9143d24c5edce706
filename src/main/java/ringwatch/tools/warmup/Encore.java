package ringwatch.tools.warmup;

import ringwatch.base.loop.Nanos;
import ringwatch.node.machine.Warming;

/**
 * Lets a rehearsal go on while its node is ready and has nothing better to do. The optimising compiler needs about a minute of a core,
 * and drops the work on methods that are no longer called. No start should wait so long. See journal/warm-up.md.
 */
final class Encore {
    /** Before each round. That leaves half of four cores to whatever comes first. */
    static final long REST_NANOS = Nanos.millis(20);

    enum Cue {
        PLAY,
        /** An import needs the cores and the memory. */
        WAIT,
        END
    }

    private static final long LONGEST_NANOS = Nanos.seconds(90);

    private final Warming warming;
    private final Runnable beforeReady;
    private long leftNanos;
    private Cue cue = Cue.WAIT;
    private long cueNanos;

    /** The task is the last that must be done before real transfers come. */
    Encore(Warming warming, boolean isWanted, Runnable beforeReady) {
        this.warming = warming;
        this.beforeReady = beforeReady;
        this.leftNanos = isWanted ? LONGEST_NANOS : 0;
    }

    /** Asked once the rehearsal has had enough, until the end. The first cue to play lets the node be ready. */
    Cue cue(long nowNanos) {
        leftNanos -= cue == Cue.PLAY ? nowNanos - cueNanos : 0;
        cueNanos = nowNanos;
        if (cue == Cue.END || leftNanos <= 0 || warming.hasTransfers(nowNanos)) {
            cue = Cue.END;
        } else if (warming.isIdle(nowNanos)) {
            cue = Cue.PLAY;
            letBeReady();
        } else {
            cue = Cue.WAIT;
        }
        return cue;
    }

    /** Does nothing a second time. */
    void letBeReady() {
        if (!warming.isWarm()) {
            beforeReady.run();
            warming.onWarm();
        }
    }
}
