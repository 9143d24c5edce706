package ringwatch.node.machine;

import java.util.ArrayDeque;
import java.util.List;
import ringwatch.base.loop.Nanos;

/**
 * A node's last half minute, as a line for each tenth of a second. It gives its lines up after a burst of timeouts. Bursts are the whole
 * cluster's, so the node that caused one keeps it too, even if it takes no transfers. Owned by one thread.
 */
final class FlightRecord {
    static final long LINE_NANOS = Nanos.millis(100);

    private static final int KEPT_LINES = 300;

    /** A burst is a second in which at least so many time out, and one in so many. */
    private static final int FEWEST_TIMEOUTS = 10;

    private static final int ONE_IN = 200;
    private static final int LINES_OF_A_SECOND = 10;

    /** The record goes on for so long, to show how the burst ended. */
    private static final int LINES_AFTER = 50;

    private record Counts(long transfers, long timeouts) {}

    private final ArrayDeque<String> lines = new ArrayDeque<>();
    private final ArrayDeque<Counts> lastSecond = new ArrayDeque<>();
    private int linesUntilDump;

    /** Returns the lines that should now be stored: mostly none, and none twice. */
    List<String> add(String line, long transfers, long timeouts) {
        append(lines, line, KEPT_LINES);
        append(lastSecond, new Counts(transfers, timeouts), LINES_OF_A_SECOND);
        if (linesUntilDump == 0) {
            linesUntilDump = isBurst() ? LINES_AFTER : 0;
        } else if (--linesUntilDump == 0) {
            var dump = List.copyOf(lines);
            lines.clear();
            return dump;
        }
        return List.of();
    }

    private boolean isBurst() {
        long timeouts = lastSecond.stream().mapToLong(Counts::timeouts).sum();
        return timeouts >= FEWEST_TIMEOUTS
                && timeouts * ONE_IN
                        >= lastSecond.stream().mapToLong(Counts::transfers).sum();
    }

    private static <T> void append(ArrayDeque<T> queue, T item, int most) {
        if (queue.size() == most) {
            queue.remove();
        }
        queue.add(item);
    }
}
