package ringwatch.pipeline.check.mule.filter;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The changes of one kind that a filter was prepared for and that are not saved yet. Used under the lock. */
final class Expected<T> {
    /** The count of notices when each was last asked for. The one that was asked for longest ago comes first. */
    private final SequencedMap<T, Long> notices = new LinkedHashMap<>();

    /** Where the filter's entries ended when each was first asked for. They only grow, so the least comes first. */
    private final SequencedMap<T, Integer> logEnds = new LinkedHashMap<>();

    /** Returns whether it is new. */
    boolean add(T change, long notice, int logEnd) {
        notices.putLast(change, notice);
        return logEnds.putIfAbsent(change, logEnd) == null;
    }

    boolean has(T change) {
        return notices.containsKey(change);
    }

    boolean remove(@Nullable T change) {
        logEnds.remove(change);
        return notices.remove(change) != null;
    }

    /** Gives up one that was last asked for before a notice, if there is any. */
    boolean removeOneBefore(long notice) {
        return !notices.isEmpty()
                && notices.firstEntry().getValue() < notice
                && remove(notices.firstEntry().getKey());
    }

    /** Where the filter's entries ended before the reading for the first of these, or {@code logEnd} if there is none. */
    int endBefore(int logEnd) {
        return logEnds.isEmpty() ? logEnd : logEnds.firstEntry().getValue();
    }
}
