package ringwatch.pipeline.check.mule.hubs;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import ringwatch.pipeline.check.mule.filter.EntryLog;
import ringwatch.pipeline.check.mule.filter.WantedKeys;
import ringwatch.store.Edges;

/**
 * One hub's edges by the key at their far end, and those among them that searches want. A new edge then costs one look in
 * the filter, and a new key in the filter one look here. It follows new edges from the start, and reads earlier ones only
 * as searches need them. Its lock is held for one slice of work at most.
 */
final class KeptEdges {
    /** What some hubs hold together. */
    record Total(AtomicLong edges, AtomicLong bytes) {
        Total() {
            this(new AtomicLong(), new AtomicLong());
        }
    }

    /** A look in the filter costs about this many times less than reading and keeping an edge. */
    private static final int LOOKS_FOR_AN_EDGE = 4;

    private static final int EDGES_PER_SAMPLE = 512;

    final long account;
    volatile long lastUsedNotice;

    private final long readAt;
    /** An entry has the far end as its key, and the ref as its number. */
    private final EntryLog log;

    private final LongArrayList sampledRefs = new LongArrayList();
    private final Map<WantedKeys, Selection> selections = new HashMap<>();
    /** Fair, so that a check loop or the writer waits for one slice of the slow lane's, and not for all of them. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private final AtomicBoolean isBeingRead = new AtomicBoolean();
    private volatile EdgePage.@Nullable Cursor unread;
    private Total total;
    private long size;
    private long countedBytes;

    /** It must be given every edge above {@code readAt}. It adds its size to {@code total}. */
    KeptEdges(long account, long readAt, Total total, int chunkBits) {
        this.account = account;
        this.unread = EdgePage.Cursor.start(account);
        this.readAt = readAt;
        this.total = total;
        this.log = new EntryLog(1, chunkBits);
    }

    void add(long other, long ref) {
        change(() -> keep(other, ref));
    }

    void stopCounting() {
        change(() -> {
            total.edges.addAndGet(-size);
            total.bytes.addAndGet(-countedBytes);
            total = new Total();
        });
    }

    boolean isWhole() {
        return unread == null;
    }

    boolean isMostlyForgotten(Probe probe) {
        return locked(
                () -> 2 * sampledRefs.longStream().filter(probe::isForgotten).count() > sampledRefs.size());
    }

    /** Reads a slice of the earlier edges, unless another thread is doing so. */
    void readOn(Edges edges, int limit) {
        if (!isBeingRead.compareAndSet(false, true)) {
            return;
        }
        try {
            var from = unread;
            if (from != null) {
                var page = EdgePage.read(edges, from, limit, readAt);
                change(() -> {
                    for (int i = 0; i < page.refs().length; i++) {
                        keep(page.others()[i], page.refs()[i]);
                    }
                    unread = page.next();
                });
            }
        } finally {
            isBeingRead.set(false);
        }
    }

    Probe.Leads leads(Probe probe, WantedKeys wanted, int steps) {
        return locked(() -> {
            boolean isSure = select(wanted, steps);
            return probe.answer(selectionFor(wanted).edges.newest(probe, probe.leadsTo(wanted)), isSure);
        });
    }

    /** Goes on selecting the edges that lead to some keys, and returns whether it has them all. */
    boolean select(WantedKeys wanted, int steps) {
        return locked(() -> selectionFor(wanted).catchUp(LOOKS_FOR_AN_EDGE * steps) && unread == null);
    }

    private Selection selectionFor(WantedKeys wanted) {
        var selection = selections.get(wanted);
        if (selection == null) {
            selections.keySet().removeIf(WantedKeys::isClosed);
            selection = new Selection(wanted);
            selections.put(wanted, selection);
        }
        return selection;
    }

    private void keep(long other, long ref) {
        log.add(0, other, ref);
        if (size++ % EDGES_PER_SAMPLE == 0) {
            sampledRefs.add(ref);
        }
        total.edges.incrementAndGet();
    }

    private void countBytes() {
        long bytes = log.bytes();
        for (var selection : selections.values()) {
            bytes += selection.edges.bytes();
        }
        total.bytes.addAndGet(bytes - countedBytes);
        countedBytes = bytes;
    }

    private void change(Runnable change) {
        var _ = locked(() -> {
            change.run();
            return true;
        });
    }

    private <T> T locked(Supplier<T> work) {
        lock.lock();
        try {
            var result = work.get();
            countBytes();
            return result;
        } finally {
            lock.unlock();
        }
    }

    /** The edges that lead to one set of keys. */
    private final class Selection {
        final EdgesByKey edges = new EdgesByKey();
        private final WantedKeys wanted;
        private int nextEdge;
        private int nextArrival;
        private long nextMarked;
        private int edgesForArrivals;

        Selection(WantedKeys wanted) {
            this.wanted = wanted;
            this.nextArrival = wanted.end();
            this.nextMarked = wanted.marked().count();
        }

        /** Takes up to so many steps on each side towards having seen all edges and keys, and returns whether it has. */
        boolean catchUp(int steps) {
            int lastArrival = wanted.end();
            long lastMarked = wanted.marked().count();
            // Going through all edges again may be the shorter way.
            if (lastArrival - nextArrival > log.end() && nextEdge == log.end()) {
                startOver(lastArrival);
            }
            for (int left = steps; left > 0 && nextEdge < log.end(); left--, nextEdge = log.after(nextEdge)) {
                if (wanted.everHas(log.key(nextEdge))) {
                    take(nextEdge);
                }
            }
            edgesForArrivals = steps;
            nextArrival = wanted.visitArrivals(nextArrival, steps, this::select);
            // It is also the only way that can stop within the edges of one key.
            if (!selectMarked(Math.min(wanted.marked().count(), nextMarked + steps)) || edgesForArrivals < 0) {
                startOver(Math.max(nextArrival, lastArrival));
            }
            return nextEdge == log.end() && nextArrival >= lastArrival && nextMarked >= lastMarked;
        }

        /** Returns false if those keys are no longer known. */
        private boolean selectMarked(long through) {
            long[] keys = wanted.marked().between(nextMarked, through);
            if (keys != null) {
                Arrays.stream(keys).forEach(this::select);
                nextMarked = through;
            }
            return keys != null;
        }

        private void startOver(int arrival) {
            nextArrival = arrival;
            nextMarked = wanted.marked().count();
            nextEdge = 0;
        }

        private void select(long key) {
            for (int edge = log.newest(0, key);
                    edge != EntryLog.NONE && --edgesForArrivals >= 0;
                    edge = log.older(edge)) {
                take(edge);
            }
        }

        private void take(int edge) {
            edges.add(log.key(edge), log.number(edge));
        }
    }
}
