package ringwatch.pipeline.check.mule.filter;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The changes of one kind that a filter was prepared for and that are not saved yet. Used under the lock. */
final class Expected<T> {
    /** The count of notices when it was last asked for, and where the filter's entries ended when it first was. */
    private record Since(long notice, int logEnd) {}

    /** The one that was asked for longest ago comes first. */
    private final SequencedMap<T, Since> changes = new LinkedHashMap<>();

    /** Returns whether it is new. */
    boolean add(T change, long notice, int logEnd) {
        var known = changes.get(change);
        changes.putLast(change, new Since(notice, known == null ? logEnd : known.logEnd));
        return known == null;
    }

    boolean has(T change) {
        return changes.containsKey(change);
    }

    boolean remove(@Nullable T change) {
        return changes.remove(change) != null;
    }

    /** Gives up one that was last asked for before a notice, if there is any. */
    boolean removeOneBefore(long notice) {
        return !changes.isEmpty()
                && changes.firstEntry().getValue().notice < notice
                && changes.pollFirstEntry() != null;
    }

    /** Where the filter's entries ended before the reading for the first of these, or {@code logEnd} if there is none. */
    int endBefore(int logEnd) {
        return changes.isEmpty() ? logEnd : changes.firstEntry().getValue().logEnd;
    }
}
