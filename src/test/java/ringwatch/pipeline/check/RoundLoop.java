package ringwatch.pipeline.check;

import ringwatch.base.loop.Loop;

/** A loop whose tasks run in the next round of some reads. Its clock moves only when a timer fires. */
public final class RoundLoop implements Loop {
    private final OneProcessReads reads;
    private long nowNanos;

    public RoundLoop(OneProcessReads reads) {
        this.reads = reads;
    }

    @Override
    public void execute(Runnable task) {
        reads.slowly(_ -> task.run());
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        long dueNanos = nowNanos + delayNanos;
        execute(() -> {
            nowNanos = Math.max(nowNanos, dueNanos);
            task.run();
        });
    }

    @Override
    public long nowNanos() {
        return nowNanos;
    }

    @Override
    public long queueDelayNanos() {
        return 0;
    }
}
