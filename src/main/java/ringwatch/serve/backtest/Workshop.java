package ringwatch.serve.backtest;

import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Router;

/** Keeps this node's one {@link Workbench} for as long as backtests use it. Owned by the background loop. */
final class Workshop {
    static final String NO_ROOM =
            "This node has no memory to spare for a backtest. Try again later, or give it a larger heap";

    private static final long IDLE_NANOS = Nanos.seconds(60);

    private final Loop loop;
    private final Function<Notice, Workbench> newBench;
    private @Nullable Workbench bench;
    private long lastUsedNanos;
    private boolean isOutOfRoom;

    Workshop(Router router, Function<Notice, Workbench> newBench) {
        this.loop = router.loop();
        this.newBench = newBench;
    }

    void serve(Answers answers) {
        answers.serve(
                Errand.class,
                Errand.Done.class,
                (shard, errand) -> benchFor(errand.position(), errand.notice())
                        .orElseThrow(() -> new IllegalStateException(NO_ROOM))
                        .answer(shard, errand));
    }

    /**
     * One that reaches the position. If none does, a new one is set up as of the notice. After one has run out of room, there is none
     * until its steps have ended and its memory is free.
     */
    Optional<Workbench> benchFor(long position, Notice notice) {
        lastUsedNanos = loop.nowNanos();
        if (!isOutOfRoom && (bench == null || !bench.reaches(position))) {
            setUp(notice);
        }
        return Optional.ofNullable(bench);
    }

    private void setUp(Notice notice) {
        if (bench != null) {
            retire(bench);
        }
        var fresh = newBench.apply(notice);
        bench = fresh;
        loop.after(IDLE_NANOS, this::clearIfIdle);
        fresh.open(() -> onOutOfRoom(fresh));
    }

    private void onOutOfRoom(Workbench full) {
        if (full.equals(bench)) {
            retire(full);
            isOutOfRoom = true;
            loop.after(Step.LONGEST_NANOS, () -> isOutOfRoom = false);
        }
    }

    private void retire(Workbench old) {
        loop.after(Step.LONGEST_NANOS, old::close); // A step may still be using it.
        bench = null;
    }

    private void clearIfIdle() {
        long leftNanos = lastUsedNanos + IDLE_NANOS - loop.nowNanos();
        if (leftNanos > 0) {
            loop.after(leftNanos, this::clearIfIdle);
        } else if (bench != null) {
            bench.close();
            bench = null;
        }
    }
}
