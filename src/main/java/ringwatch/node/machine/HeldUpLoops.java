package ringwatch.node.machine;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import ringwatch.base.loop.Nanos;

/** Notes which loops are held up, and where. A checkpoint or a merge shows as one long task of its loop. Owned by one thread. */
final class HeldUpLoops {
    static final long LOOK_NANOS = Nanos.millis(20);

    private static final int OWN_FRAMES = 4;

    private record Seen(long nanos, String where) {}

    private final List<QueuedLoop> loops;
    private final Map<String, Seen> seen = new TreeMap<>();

    HeldUpLoops(List<QueuedLoop> loops) {
        this.loops = loops;
    }

    /** Reading a stack stops its thread for a moment, so that is done once for each {@link #take}. */
    void look() {
        for (var loop : loops) {
            long nanos = loop.heldUpNanos();
            if (nanos >= LOOK_NANOS) {
                seen.compute(
                        loop.name(),
                        (_, before) -> before == null
                                ? new Seen(nanos, where(loop.stack()))
                                : new Seen(Math.max(nanos, before.nanos), before.where));
            }
        }
    }

    /** What was seen since the last call, such as {@code write 45 RocksDB.get<Column.get; check-1 21 …}. */
    String take() {
        var text = seen.entrySet().stream()
                .map(loop ->
                        loop.getKey() + " " + NANOSECONDS.toMillis(loop.getValue().nanos) + " " + loop.getValue().where)
                .collect(joining("; "));
        seen.clear();
        return text;
    }

    /** The innermost frame, and the nearest of ours that led to it. */
    private static String where(StackTraceElement[] stack) {
        var callers = Arrays.stream(stack)
                .skip(1)
                .filter(frame -> frame.getClassName().startsWith("ringwatch."))
                .limit(OWN_FRAMES);
        return Stream.concat(Arrays.stream(stack).limit(1), callers)
                .map(frame -> frame.getClassName()
                                .substring(frame.getClassName().lastIndexOf('.') + 1) + "." + frame.getMethodName())
                .collect(joining("<"));
    }
}
