package ringwatch.pipeline.check.mule.filter;

import java.util.ArrayDeque;
import java.util.List;
import ringwatch.base.model.Saved;

/** The latest notices, with which a filter that is being copied will catch up. Used under the lock. */
final class NoticeTape {
    /** About what an event takes of the heap, with what its entry holds on to. */
    private static final int EVENT_BYTES = 512;

    record Notice(long through, List<Saved> events) {}

    private final ArrayDeque<Notice> notices = new ArrayDeque<>();
    private final long mostEvents;
    private long after;

    NoticeTape(long after, long bytes) {
        this.after = after;
        this.mostEvents = bytes / EVENT_BYTES;
    }

    void add(long through, List<Saved> events) {
        if (through > (notices.isEmpty() ? after : notices.getLast().through)) {
            notices.add(new Notice(through, events));
        }
        while (through - after > mostEvents) {
            after = notices.remove().through;
        }
    }

    /** It has every event above this position. */
    long after() {
        return after;
    }

    List<Notice> notices() {
        return List.copyOf(notices);
    }
}
