package ringwatch.tools.dataset;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import ringwatch.base.model.Event;

/** Knows which rows of a file a later one replaces. It keeps a bit for each subject, and a line only where that was set before. */
final class LastRows {
    private static final int BITS = 1 << 28;

    private final BitSet seen = new BitSet();
    private final Map<Event, Long> lastLines = new HashMap<>();

    /** In the file's order. */
    void add(Event event, long line) {
        int bit = Math.floorMod(ChunkLoader.key(event), BITS);
        if (seen.get(bit)) {
            lastLines.put(StaleRows.subjectOf(event), line);
        }
        seen.set(bit);
    }

    /** From any thread, once all rows are added. */
    boolean isLast(Event event, long line) {
        return lastLines.getOrDefault(StaleRows.subjectOf(event), line) == line;
    }
}
