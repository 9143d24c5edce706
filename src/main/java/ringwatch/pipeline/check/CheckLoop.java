package ringwatch.pipeline.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Coalescer;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Reason;
import ringwatch.cluster.reads.Router;

/**
 * Begins checks on one loop. Those that can still be in time begin by their deadlines, a turn's work at a time, so that the
 * questions and answers of the first do not wait for the last of a burst. Those that have timed out owe only their alerts, so they
 * begin a few at a time, when nothing else waits for the loop. Begun all at once, the backlog of a stall would make the transfers
 * behind it time out too.
 */
final class CheckLoop {
    /** So much work is worth waking a loop for, and keeps nothing else waiting for long. */
    private static final long TURN_NANOS = Nanos.millis(1);

    /** Only a check's first step is timed. This stands for the rest, and for its questions. */
    private static final long LATER_STEPS_NANOS = Nanos.micros(50);

    /** A longer first step was a pause or a hard search, and says little about the next. */
    private static final long LONGEST_STEP_NANOS = Nanos.millis(3);

    private static final int LATE_UNDER_WAY = 32;

    /** A late check that has run this long is a hard one, and no longer holds up the next. */
    private static final long LATE_PLACE_NANOS = Nanos.millis(30);

    private static final long WAIT_FOR_PLACE_NANOS = Nanos.millis(2);

    /** Late checks give way for this long at most, since their alerts are due. Then they take turns with the rest. */
    private static final long GIVE_WAY_NANOS = Nanos.millis(1500);

    /** Nor do they once one is so far past its deadline: it may have spent most of its alerts' five seconds waiting to be let in. */
    private static final long ALERTS_DUE_NANOS = Nanos.seconds(3);

    /** Until a check has only so much time left, its row waits for its weak findings' evidence, so that the log gets both at once. */
    private static final long PRESSED_NANOS = Timeline.BUDGET_NANOS / 2;

    private record Waiting(CheckRun run, long addedNanos) implements Comparable<Waiting> {
        @Override
        public int compareTo(Waiting other) {
            return Long.signum(run.deadlineNanos - other.run.deadlineNanos);
        }
    }

    private final Router router;
    private final Loop loop;
    private final List<Check> checks;
    private final BiConsumer<CheckRun, List<Reason>> onOnlyWeak;
    private final Consumer<CheckRun> onEnded;
    private final Coalescer beginning;

    /** The ledger's owed checks bound it, and the next. */
    private final Queue<Waiting> inTime = new PriorityBlockingQueue<>();

    private final LateChecks late = new LateChecks();

    private final List<CheckRun> lateUnderWay = new ArrayList<>();
    private final AtomicInteger waitingInTime = new AtomicInteger();
    private volatile long firstStepNanos;
    private volatile boolean hasLate;
    private long giveWayUntilNanos;

    /** {@code onOnlyWeak} is called on its loop, for a check whose row should not wait for its end, and {@code onEnded} from any thread. */
    CheckLoop(
            Router router,
            List<Check> checks,
            BiConsumer<CheckRun, List<Reason>> onOnlyWeak,
            Consumer<CheckRun> onEnded) {
        this.onOnlyWeak = onOnlyWeak;
        this.router = router;
        this.loop = router.loop();
        this.checks = checks;
        this.onEnded = onEnded;
        this.beginning = new Coalescer(loop, 0, this::beginInTime);
    }

    /** What one check adds to the queue. From any thread, as are all these. */
    long checkNanos() {
        return firstStepNanos + LATER_STEPS_NANOS;
    }

    int checksPerTurn() {
        return (int) Math.max(1, TURN_NANOS / checkNanos());
    }

    /** How long work has been waiting for the loop, but for late checks. */
    long delayNanos() {
        var waiting = inTime.peek();
        return Math.max(loop.queueDelayNanos(), waiting == null ? 0 : loop.nowNanos() - waiting.addedNanos);
    }

    /** The queue delay, or what it will be once a burst has waited. */
    long queueNanos() {
        return Math.max(delayNanos(), waitingInTime.get() * checkNanos());
    }

    boolean hasLate() {
        return hasLate;
    }

    void addEarly(List<EarlyRun> runs) {
        waitingInTime.addAndGet(runs.size());
        loop.execute(() -> {
            runs.forEach(this::beginEarly);
            waitingInTime.addAndGet(-runs.size());
        });
    }

    /** The transfers of these head starts are saved, one after another. */
    void onSaved(List<EarlyRun> runs, long firstPosition, RecentLegs recent) {
        loop.execute(() -> {
            for (int i = 0; i < runs.size(); i++) {
                var run = runs.get(i);
                long position = firstPosition + i;
                router.runNow(run.job, reads -> {
                    for (var start : run.starts) {
                        if (start != null) {
                            start.onSaved(position, recent, reads);
                        }
                    }
                });
            }
        });
    }

    void addInTime(List<CheckRun> runs) {
        waitingInTime.addAndGet(runs.size());
        enqueue(runs, loop.nowNanos());
    }

    /** For checks that go on from head starts. They must not overtake what this loop has yet to do for those. */
    void resume(List<CheckRun> runs) {
        long addedNanos = loop.nowNanos();
        waitingInTime.addAndGet(runs.size());
        loop.execute(() -> enqueue(runs, addedNanos));
    }

    private void enqueue(List<CheckRun> runs, long addedNanos) {
        runs.forEach(run -> inTime.add(new Waiting(run, addedNanos)));
        beginning.request();
    }

    void addLate(List<CheckRun> runs) {
        loop.execute(() -> putOff(runs));
    }

    private void beginInTime() {
        long untilNanos = loop.nowNanos() + TURN_NANOS;
        for (long now = loop.nowNanos(); !inTime.isEmpty() && now - untilNanos < 0; now = loop.nowNanos()) {
            var run = inTime.remove().run;
            if (now - run.deadlineNanos < 0) {
                begin(run);
            } else {
                putOff(List.of(run));
            }
            waitingInTime.decrementAndGet();
        }
        if (!inTime.isEmpty()) {
            beginning.request();
        }
    }

    private void putOff(List<CheckRun> runs) {
        runs.forEach(CheckRun::dropHeadStarts);
        runs.forEach(late::add);
        if (!hasLate) {
            hasLate = true;
            giveWayUntilNanos = loop.nowNanos() + GIVE_WAY_NANOS;
            loop.execute(this::beginLate);
        }
        for (var run : runs) {
            giveWayUntilNanos += Math.min(0, run.deadlineNanos + ALERTS_DUE_NANOS - giveWayUntilNanos);
        }
    }

    private void beginLate() {
        long now = loop.nowNanos();
        if (delayNanos() > 0 && now - giveWayUntilNanos < 0) {
            loop.execute(this::beginLate);
            return;
        }
        lateUnderWay.removeIf(run -> run.verdict != null || now - run.begunNanos >= LATE_PLACE_NANOS);
        int most = Math.min(LATE_UNDER_WAY, lateUnderWay.size() + checksPerTurn());
        while (lateUnderWay.size() < most && !late.isEmpty()) {
            var run = late.remove();
            if (!run.job.isCalledOff()) {
                lateUnderWay.add(run);
                run.job.markLate();
                begin(run);
            }
        }
        hasLate = !late.isEmpty();
        if (hasLate) {
            loop.after(lateUnderWay.size() < LATE_UNDER_WAY ? 0 : WAIT_FOR_PLACE_NANOS, this::beginLate);
        }
    }

    private void beginEarly(EarlyRun run) {
        long begunNanos = loop.nowNanos();
        router.runNow(
                run.unsavedJob, reads -> checks.forEach(check -> run.starts.add(check.headStart(run.atBase, reads))));
        run.spentNanos = loop.nowNanos() - begunNanos;
    }

    /** From any thread. */
    private void tellOncePressed(CheckRun run, List<Reason> reasons) {
        long leftNanos = run.deadlineNanos - loop.nowNanos();
        if (leftNanos > 0) {
            loop.after(Math.max(0, leftNanos - PRESSED_NANOS), () -> {
                if (run.verdict == null) {
                    onOnlyWeak.accept(run, reasons);
                }
            });
        }
    }

    private void begin(CheckRun run) {
        var early = run.early;
        List<@Nullable HeadStart> starts = early == null ? List.of() : early.starts;
        var judgement = new Judgement(checks, run.subject, reasons -> tellOncePressed(run, reasons), verdict -> {
            run.verdict = verdict;
            onEnded.accept(run);
        });
        run.judgement = judgement;
        run.begunNanos = loop.nowNanos();
        run.hasBegun = true;
        router.runNow(run.job, reads -> judgement.begin(starts, reads));
        run.dropHeadStarts();
        long tookNanos = loop.nowNanos() - run.begunNanos + (early == null ? 0 : early.spentNanos);
        long smooth = firstStepNanos;
        firstStepNanos = smooth + (Math.min(tookNanos, LONGEST_STEP_NANOS) - smooth) / 16;
    }
}
