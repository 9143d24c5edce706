package ringwatch.pipeline.write;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import ringwatch.base.loop.Coalescer;
import ringwatch.base.loop.Loop;

/** The writer's work, in the order of the log. The front loop adds to it, and the follower bounds it. */
public final class WriteQueue {
    private record Task(long addedNanos, BooleanSupplier canBegin, Runnable work) {}

    private final Loop loop;
    private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
    private final Coalescer working;
    private BooleanSupplier mustWait = () -> false;

    public WriteQueue(Loop loop) {
        this.loop = loop;
        this.working = new Coalescer(loop, 0, this::work);
    }

    public void add(Runnable work) {
        add(() -> true, work);
    }

    /** The work, and all after it, waits for a condition. That is tested on the write loop, and again at each {@link #wake}. */
    public void add(BooleanSupplier canBegin, Runnable work) {
        tasks.add(new Task(loop.nowNanos(), canBegin, work));
        working.request();
    }

    /** From any thread. */
    public void wake() {
        working.request();
    }

    /** From any thread: how long the oldest unfinished work has waited. */
    public long lagNanos() {
        var oldest = tasks.peek();
        return oldest == null ? 0 : Math.max(0, loop.nowNanos() - oldest.addedNanos);
    }

    /** On the write loop. Work stops whenever the condition holds, until this is called again. */
    void waitWhile(BooleanSupplier condition) {
        mustWait = condition;
        working.request();
    }

    private void work() {
        var next = tasks.peek();
        if (next != null && !mustWait.getAsBoolean() && next.canBegin.getAsBoolean()) {
            next.work.run();
            tasks.remove();
            working.request();
        }
    }
}
