package ringwatch.pipeline.check;

import ringwatch.base.loop.Nanos;

/** When one of this node's own transfers reached each stage, on this node's clock. Owned by the front loop. */
public final class Timeline {
    /** From reading a request to having its verdicts: the 150 ms of the usual deadline, less the trip that records them. */
    public static final long BUDGET_NANOS = Nanos.millis(130);

    /** Each ends where the next begins. */
    public enum Stage {
        /** From the request being read until its batch leaves. */
        ADMIT,
        SAVE,
        ANNOUNCE,
        /** Until a check loop begins it, here or at a helper. */
        QUEUE,
        /** Until this node has the verdict. */
        CHECK,
        /** Until the log shows the row. */
        RECORD
    }

    /** Where most of the time of a transfer that timed out went. */
    public enum Cause {
        LOG,
        WRITER,
        QUEUE,
        /** The check's own steps on this node. */
        WORK,
        /** Many waits for answers, none of them long. */
        ROUNDS,
        /** One long wait for an answer. */
        PEER,
        /** Another node had the check, and did not return it. */
        HELPER
    }

    final long position;
    final long deadlineNanos;

    /** The node that has the check. */
    int checker = Helpers.NOBODY;

    boolean isHedged;
    boolean hasHeadStart;

    /** This node has vouched for a verdict or called the timeout. It never does both. */
    boolean isJudged;

    /** It has vouched for the row alone. */
    boolean awaitsEvidence;

    private final long[] stageNanos = new long[Stage.RECORD.ordinal() + 1];
    private int stagesEnded;
    private long stageBeganNanos;

    Timeline(long position, long arrivedNanos, long deadlineNanos) {
        this.position = position;
        this.deadlineNanos = deadlineNanos;
        this.stageBeganNanos = arrivedNanos;
    }

    /** 0 for a stage that it skipped, by timing out before. */
    public long nanosIn(Stage stage) {
        return stageNanos[stage.ordinal()];
    }

    public boolean hasHeadStart() {
        return hasHeadStart;
    }

    public boolean hasEnded(Stage stage) {
        return stage.ordinal() < stagesEnded;
    }

    /** How long it has been in its present stage. */
    long waitedNanos(long nowNanos) {
        return nowNanos - stageBeganNanos;
    }

    /** Does nothing unless this is its present stage. */
    void end(Stage stage, long atNanos) {
        if (stage.ordinal() == stagesEnded) {
            long took = Math.max(0, atNanos - stageBeganNanos);
            stageNanos[stagesEnded++] = took;
            stageBeganNanos += took;
        }
    }

    /** For a transfer that is timing out now. {@code inCheck} is what delays its check, if that runs here. */
    Cause cause(long nowNanos, int self, Cause inCheck) {
        long waited = waitedNanos(nowNanos);
        long save = nanosIn(Stage.SAVE);
        long announce = hasEnded(Stage.ANNOUNCE) ? nanosIn(Stage.ANNOUNCE) : waited;
        var spent = new long[Cause.values().length];
        // A notice needs a trip through the log too, so only the rest of that stage is the writers'.
        spent[Cause.LOG.ordinal()] = save + Math.min(save, announce);
        spent[Cause.WRITER.ordinal()] = announce - save;
        spent[Cause.QUEUE.ordinal()] = nanosIn(Stage.ADMIT) + nanosIn(Stage.QUEUE);
        if (hasEnded(Stage.ANNOUNCE)) {
            var last = checker != self ? Cause.HELPER : hasEnded(Stage.QUEUE) ? inCheck : Cause.QUEUE;
            spent[last.ordinal()] += waited;
        }
        var most = Cause.LOG;
        for (var cause : Cause.values()) {
            most = spent[cause.ordinal()] > spent[most.ordinal()] ? cause : most;
        }
        return most;
    }
}
