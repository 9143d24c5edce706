package ringwatch.base.loop;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** A loop whose time passes only when a test says so. */
public final class ManualLoop implements Loop {
    private final TreeMap<Long, List<Runnable>> tasks = new TreeMap<>();
    private long nowNanos;

    @Override
    public void execute(Runnable task) {
        after(0, task);
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        tasks.computeIfAbsent(nowNanos + delayNanos, _ -> new ArrayList<>()).add(task);
    }

    @Override
    public long nowNanos() {
        return nowNanos;
    }

    /** Tasks run at the very time that they are due. */
    @Override
    public long queueDelayNanos() {
        return 0;
    }

    public void runFor(long nanos) {
        long end = nowNanos + nanos;
        while (!tasks.isEmpty() && tasks.firstKey() <= end) {
            var due = tasks.pollFirstEntry();
            nowNanos = due.getKey();
            due.getValue().forEach(Runnable::run);
        }
        nowNanos = end;
    }
}
