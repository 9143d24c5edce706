package ringwatch.serve.backtest;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Router;

/** Keeps this node's one {@link Workbench} for as long as backtests use it. Owned by the background loop. */
final class Workshop {
    private static final long IDLE_NANOS = Nanos.seconds(60);

    private final Loop loop;
    private final Function<Notice, Workbench> newBench;
    private @Nullable Workbench bench;
    private long lastUsedNanos;

    Workshop(Router router, Function<Notice, Workbench> newBench) {
        this.loop = router.loop();
        this.newBench = newBench;
    }

    void serve(Answers answers) {
        answers.serve(
                Errand.class,
                Errand.Done.class,
                (shard, errand) -> benchFor(errand.position(), errand.notice()).answer(shard, errand));
    }

    /** One that reaches the position. If none does, a new one is set up as of the notice. */
    Workbench benchFor(long position, Notice notice) {
        lastUsedNanos = loop.nowNanos();
        var old = bench;
        if (old != null && old.reaches(position)) {
            return old;
        } else if (old == null) {
            loop.after(IDLE_NANOS, this::clearIfIdle);
        } else {
            loop.after(Step.LONGEST_NANOS, old::close); // A step may still be using it.
        }
        bench = newBench.apply(notice);
        bench.open();
        return bench;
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
