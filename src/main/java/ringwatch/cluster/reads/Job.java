package ringwatch.cluster.reads;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;

/** Some work that reads the shards as of an entry of the log, until it is done or any thread calls it off. */
public final class Job {
    /** That of a job which hurries with no deadline of its own. All checks are about to wait for it. */
    static final long NO_SLACK = 0;

    /** A job that hurries expects a few more rounds than the others. */
    private static final long HURRY_NANOS = Nanos.millis(25);

    /** Any other job without a deadline begins with so much slack, and loses it as it runs. */
    private static final long UNDATED_NANOS = Nanos.millis(110);

    /** What follows from an exception in a job that the node can do without. */
    record Fallback(FailureLog.Work work, Runnable onFailure) {}

    /** Gives room for a query's answers, hears of its questions, and says what follows if there is no room. */
    public record Room(LongPredicate tryHold, Runnable onQuestion, Runnable onNone) {}

    private final long index;
    private final @Nullable Room room;
    private final @Nullable Fallback fallback;
    private final AtomicBoolean calledOff;
    private boolean late;
    private boolean hurried;
    private boolean hasDeadline;
    private long deadlineNanos;

    // Another thread reads these only to count a timeout, for which a stale value will do.
    private boolean hasStepped;
    private long firstStepNanos;
    private long lastStepEndedNanos;
    private long workNanos;
    private long longestWaitNanos;

    /** What most of a job's time went on. */
    public enum Delay {
        OWN_WORK,
        /** One wait for answers, which is a slow peer's. */
        ONE_WAIT,
        MANY_ROUNDS
    }

    /** A job that builds the node's own state, so an exception in it stops the node. */
    public Job(long index) {
        this(index, null, null, new AtomicBoolean());
    }

    /** An exception calls this job off and then runs {@code onFailure}, on any thread. The node goes on. */
    public static Job expendable(long index, FailureLog.Work work, Runnable onFailure) {
        return new Job(index, new Fallback(work, onFailure), null, new AtomicBoolean());
    }

    private Job(long index, @Nullable Fallback fallback, @Nullable Room room, AtomicBoolean calledOff) {
        this.room = room;
        this.fallback = fallback;
        this.index = index;
        this.calledOff = calledOff;
    }

    /** The same job, as of another entry. Calling off either calls off both. */
    public Job asOf(long otherIndex) {
        return new Job(otherIndex, fallback, room, calledOff);
    }

    /** The same job, whose answers in the lane of queries have to find room. */
    public Job within(Room itsRoom) {
        return new Job(index, fallback, itsRoom, calledOff);
    }

    /** For a question in the lane of queries. */
    void onQuery() {
        if (room != null) {
            room.onQuestion.run();
        }
    }

    /** For its answer, of this weight. */
    boolean findsRoom(long bytes) {
        boolean fits = room == null || room.tryHold.test(bytes);
        if (room != null && !fits) {
            room.onNone.run();
        }
        return fits;
    }

    /** Says when a transfer will time out for want of it, before its first step. */
    public void dueBy(long nanos) {
        hasDeadline = true;
        deadlineNanos = nanos;
    }

    /** The time that it has to spare, by which it shares an {@link Allowance} with the others. */
    long slackNanos(long nowNanos) {
        if (late || (hasDeadline && deadlineNanos - nowNanos <= 0)) {
            return Long.MAX_VALUE;
        } else if (hasDeadline) {
            return Math.max(NO_SLACK + 1, deadlineNanos - nowNanos - (hurried ? HURRY_NANOS : 0));
        }
        return hurried ? NO_SLACK : Math.max(NO_SLACK + 1, UNDATED_NANOS - ageNanos(nowNanos));
    }

    public long index() {
        return index;
    }

    public void callOff() {
        calledOff.set(true);
    }

    /** Says that its deadline has passed, before its first step. */
    public void markLate() {
        late = true;
    }

    boolean isLate() {
        return late;
    }

    void hurry() {
        hurried = true;
    }

    /** How long ago its first step began. */
    private long ageNanos(long nowNanos) {
        return hasStepped ? nowNanos - firstStepNanos : 0;
    }

    public boolean isCalledOff() {
        return calledOff.get();
    }

    /** Of two parts of one piece of work, the one that is still busy. The second's first step only hands over to the first. */
    public static Job lastToStep(Job first, Job second) {
        boolean secondWentOn = second.longestWaitNanos > 0 && second.lastStepEndedNanos - first.lastStepEndedNanos > 0;
        return secondWentOn || !first.hasStepped ? second : first;
    }

    /** For a job that has run so long and has not ended. */
    public Delay mainDelay(long nowNanos, long ageNanos) {
        long waitNanos = Math.max(longestWaitNanos, hasStepped ? nowNanos - lastStepEndedNanos : 0);
        if (!hasStepped || workNanos >= Math.max(waitNanos, ageNanos / 3)) {
            return Delay.OWN_WORK;
        }
        return waitNanos >= ageNanos / 3 ? Delay.ONE_WAIT : Delay.MANY_ROUNDS;
    }

    /** Runs the job's next step, unless it is called off. */
    <T> void step(Consumer<T> step, T input, FailureLog failureLog) {
        try {
            if (!isCalledOff()) {
                long beganNanos = failureLog.nowNanos();
                step.accept(input);
                onStepped(beganNanos, failureLog.nowNanos());
            }
        } catch (RuntimeException | StackOverflowError failure) {
            if (fallback == null) {
                throw failure;
            }
            failureLog.survive(fallback.work, failure);
            if (!calledOff.getAndSet(true)) {
                fallback.onFailure.run();
            }
        }
    }

    private void onStepped(long beganNanos, long endedNanos) {
        longestWaitNanos = hasStepped ? Math.max(longestWaitNanos, beganNanos - lastStepEndedNanos) : 0;
        firstStepNanos = hasStepped ? firstStepNanos : beganNanos;
        workNanos += endedNanos - beganNanos;
        lastStepEndedNanos = endedNanos;
        hasStepped = true;
    }
}
