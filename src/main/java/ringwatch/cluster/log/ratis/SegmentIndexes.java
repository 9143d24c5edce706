package ringwatch.cluster.log.ratis;

import java.lang.invoke.VarHandle;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a log that cannot be trimmed, as while a site is away, from filling the heap. Ratis has an index of each segment, with a record
 * of each entry: its term, its kind and its offset. The last two serve only to commit the entry and to cut it off, and a segment has one
 * term. So once a closed segment is applied, its index is replaced by one that makes the records up. Ratis offers no way in. Owned by
 * one thread.
 */
final class SegmentIndexes {
    private final RaftLog log;
    private final Object segments;
    private final Method segmentAt;
    private final Field isOpen;
    private final Field first;
    private final Field last;
    private final Field index;
    private final Field records;
    private final Constructor<?> newRecord;
    private long droppedThrough = RaftLog.INVALID_LOG_INDEX;

    SegmentIndexes(RaftLog log) {
        this.log = log;
        try {
            segments = open(log.getClass().getDeclaredField("cache")).get(log);
            segmentAt = open(segments.getClass().getDeclaredMethod("getSegment", long.class));
            isOpen = open(LogSegment.class.getDeclaredField("isOpen"));
            first = open(LogSegment.class.getDeclaredField("startIndex"));
            last = open(LogSegment.class.getDeclaredField("endIndex"));
            index = open(LogSegment.class.getDeclaredField("records"));
            records = open(index.getType().getDeclaredField("map"));
            newRecord = open(Class.forName(LogSegment.class.getName() + "$LogRecord")
                    .getDeclaredConstructor(long.class, LogEntryProto.class));
        } catch (ReflectiveOperationException e) {
            throw otherVersion(e);
        }
    }

    /** Drops the indexes of the closed segments that end below an applied entry. */
    void dropBelow(long applied) {
        try {
            for (var segment = next(); endsBelow(segment, applied); segment = next()) {
                drop(segment);
            }
        } catch (ReflectiveOperationException e) {
            throw otherVersion(e);
        }
    }

    private @Nullable Object next() throws ReflectiveOperationException {
        return segmentAt.invoke(segments, Math.max(droppedThrough + 1, log.getStartIndex()));
    }

    private boolean endsBelow(@Nullable Object segment, long applied) throws IllegalAccessException {
        return segment != null && !isOpen.getBoolean(segment) && last.getLong(segment) < applied;
    }

    /** The leader's trim point may replace the segment at any moment. */
    private void drop(@Nullable Object segment) throws IllegalAccessException {
        long through = last.getLong(segment);
        var head = log.getTermIndex(first.getLong(segment));
        var tail = log.getTermIndex(through);
        if (head != null && tail != null && head.getTerm() == tail.getTerm()) {
            var madeUp = Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {ConcurrentNavigableMap.class},
                    new MadeUp(head.getTerm(), head.getIndex(), through));
            VarHandle.releaseFence(); // Ratis reads the field without a lock.
            records.set(index.get(segment), madeUp);
        }
        droppedThrough = Math.max(droppedThrough + 1, through);
    }

    private final class MadeUp implements InvocationHandler {
        private final long term;
        private final long from;
        private final long through;
        private volatile boolean isCleared;

        MadeUp(long term, long from, long through) {
            this.term = term;
            this.from = from;
            this.through = through;
        }

        @Override
        public @Nullable Object invoke(Object map, Method method, Object[] arguments)
                throws ReflectiveOperationException {
            return switch (method.getName()) {
                case "get" ->
                    arguments[0] instanceof Long at && !isCleared && at >= from && at <= through ? recordAt(at) : null;
                case "firstEntry" -> isCleared ? null : Map.entry(from, recordAt(from));
                case "lastEntry" -> isCleared ? null : Map.entry(through, recordAt(through));
                case "size" -> isCleared ? 0 : (int) (through - from + 1);
                case "clear" -> {
                    isCleared = true;
                    yield null;
                }
                default -> throw new IllegalStateException("A committed segment never changes: " + method.getName());
            };
        }

        private Object recordAt(long at) throws ReflectiveOperationException {
            return newRecord.newInstance(
                    -1L, LogEntryProto.newBuilder().setTerm(term).setIndex(at).build());
        }
    }

    private static <T extends AccessibleObject> T open(T member) {
        member.setAccessible(true);
        return member;
    }

    private static LinkageError otherVersion(ReflectiveOperationException cause) {
        return new LinkageError("This version of Ratis indexes its segments in another way", cause);
    }
}
