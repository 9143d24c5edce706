package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.memory.HeapBudget;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.cluster.ledger.SavedEvents;
import ringwatch.cluster.reads.Question.Lane;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.lists.Thinner;
import ringwatch.store.Direction;
import ringwatch.store.Edges;
import ringwatch.store.Ref;

/**
 * Spares searches the payments of a hub that lead nowhere. A payroll hub pays hundreds of thousands of people of whom
 * few pass a salary on, and a search would ask about each of them every time.
 *
 * <p>When searches have listed much of one hub here, this node scans it once in the background, stretch by stretch,
 * and then keeps the result true from the notices. The thinned list may hold too much but never too little, so it
 * serves any position. It lives in memory, and the next start is only told which hubs to scan.
 */
final class DeadEnds implements Thinner {
    /**
     * @param busyEdges a slice with this many more behind it counts toward a scan
     * @param listedEdges how many must have been listed in such slices
     * @param stretchEdges how many one scan takes
     * @param maxEdges how many this node keeps track of in all. Later ones are not thinned
     * @param thinning a list that keeps more than one edge in this many is given up
     */
    record Limits(int busyEdges, int listedEdges, int stretchEdges, int maxEdges, int thinning) {
        static final Limits DEFAULT = new Limits(CROWD_EDGES, 16_384, 8192, HeapBudget.DEAD_ENDS.bound(), 12);
    }

    /** After a hub is given up, it takes this many times the usual listing to try it again. */
    private static final int PATIENCE = 256;

    private static final int MAX_COUNTED_HUBS = 1024;
    private static final int MAX_THINNED_HUBS = 16;

    /** A scan that falls this many events behind the notices, as while a node catches up, starts again. */
    private static final int MAX_MISSED_EVENTS = HeapBudget.DEAD_ENDS.bound() / 8;

    /** A scan, and the notices since its position. Only its result tells which of their legs matter, so they stay packed. */
    private static final class Underway {
        final Thinning thinning;
        final List<List<Saved>> missed = new ArrayList<>();
        long missedEvents;

        Underway(Thinning thinning) {
            this.thinning = thinning;
        }
    }

    private final Keys keys;
    private final Edges edges;
    private final Limits limits;

    // Shared with the threads that answer.
    private final Map<Long, Long> listed = new ConcurrentSkipListMap<>();
    private final Map<Long, ThinnedList> lists = new ConcurrentHashMap<>();
    private volatile boolean scanWanted;
    private volatile long followedThrough;

    // Guarded by this object's lock, which the writer's thread and the scans share.
    private final List<Thinning> thinnings = new ArrayList<>();
    private @Nullable Underway underway;
    private @Nullable Notice latest;
    private long lastClearedAt;

    DeadEnds(Keys keys, Edges edges, Limits limits) {
        this.keys = keys;
        this.edges = edges;
        this.limits = limits;
    }

    /** Until then a payment may look like a dead end to a search at this position, though a leg follows it. From any thread. */
    boolean knowsThrough(long position) {
        return position <= followedThrough;
    }

    /** As {@link Edges#slice} of an out-list, but it may leave out edges that no leg follows in time. From any thread. */
    Edges.Slice slice(Wanted wanted, long position) {
        var band = wanted.band();
        var list = lists.getOrDefault(band.account(), ThinnedList.EMPTY);
        var slice = list.reaches(band.minTime(), band.pastRef() + 1)
                ? list.slice(wanted, position, edges)
                : edges.slice(band, wanted.limit(), position);
        boolean busy = slice.remaining() >= limits.busyEdges || list.through().time() >= 0;
        if (busy
                && slice.remaining() > 0
                && !list.reaches(slice.cut().time(), slice.cut().ref())) {
            onListed(band.account(), slice.edges().length / Edges.Slice.STRIDE);
        }
        return slice;
    }

    @Override
    public Status statusOf(long hub) {
        if (lists.containsKey(hub)) {
            return Status.THINNED;
        }
        return listed.getOrDefault(hub, 0L) < 0 ? Status.GIVEN_UP : Status.UNTRIED;
    }

    private void onListed(long hub, long size) {
        if (listed.merge(hub, size, Long::sum) >= limits.listedEdges) {
            scanWanted = true;
        } else if (listed.size() > MAX_COUNTED_HUBS) {
            listed.clear();
        }
    }

    synchronized void onAnnounced(long through, List<Saved> events, Consumer<Consumer<Reads>> background) {
        latest = new Notice(through, background);
        if (SavedEvents.lacksLegs(events)) {
            // A new scan would be thrown away at the next notice. Searches will ask for one.
            listed.clear();
            forget();
        } else if (!thinnings.isEmpty()) {
            sift(events, this::mayMatter, leg -> thinnings.forEach(thinning -> thinning.onAnnounced(leg)));
        }
        if (underway != null) {
            underway.missed.add(events);
            underway.missedEvents += events.size();
        }
        if (underway != null && underway.missedEvents > MAX_MISSED_EVENTS) {
            underway = null;
            startScan(latest);
        }
        goOn();
        followedThrough = through;
    }

    /** The hubs whose lists are thinned here, in rising order. */
    long[] hubs() {
        return lists.keySet().stream().mapToLong(hub -> hub).sorted().toArray();
    }

    /** Scans hubs that an earlier start thinned, without waiting for searches to suffer from them. */
    synchronized void scan(long[] hubs) {
        for (long hub : hubs) {
            if (edges.degree(hub, Direction.OUT) > 0) {
                listed.put(hub, (long) limits.listedEdges);
                scanWanted = true;
            }
        }
        goOn();
    }

    /** Once the graph has turned over, the room that old scans take may be needed for new ones. Searches are dear until those have ended. */
    synchronized void onForgot(Cutoff cutoff) {
        if (cutoff.edges() > lastClearedAt && (isFull() || thinnings.size() == MAX_THINNED_HUBS)) {
            lastClearedAt = cutoff.since();
            forget();
        }
    }

    /** Drops all that was scanned. */
    synchronized void forget() {
        lists.clear();
        listed.values().removeIf(count -> count < limits.listedEdges);
        thinnings.clear();
        underway = null;
    }

    private boolean mayMatter(long payer) {
        for (var thinning : thinnings) {
            if (thinning.mayMatter(payer)) {
                return true;
            }
        }
        return false;
    }

    private void sift(List<Saved> events, LongPredicate payers, Consumer<Leg> action) {
        SavedEvents.forEachLeg(
                events,
                keys,
                (_, payer, _) -> payers.test(payer),
                (position, id, payer, payee, amount, time) ->
                        action.accept(new Leg(payer, payee, amount, time, Ref.of(position, keys.shard(id)))));
    }

    @SuppressWarnings("ReferenceEquality") // The scan may have been thrown away, and another begun.
    private synchronized void onScanned(Underway finished, HubScan scan) {
        if (finished != underway) {
            return;
        } else if (scan.reachedTheEnd()) {
            listed.remove(finished.thinning.hub);
        } else {
            var catchUp = finished.thinning.extend(scan);
            finished.missed.forEach(events -> sift(events, finished.thinning::mayMatter, catchUp));
        }
        underway = null;
        goOn();
    }

    private void goOn() {
        List.copyOf(thinnings).forEach(this::publish);
        if (underway == null && scanWanted && latest != null) {
            startScan(latest);
        }
    }

    private void publish(Thinning thinning) {
        var list = thinning.list();
        boolean scanning = underway != null && underway.thinning.hub == thinning.hub;
        if ((long) list.size() * limits.thinning < thinning.scanned()) {
            lists.put(thinning.hub, list);
        } else if (!scanning || thinning.scanned() > 0) {
            thinnings.remove(thinning);
            lists.remove(thinning.hub);
            listed.put(thinning.hub, (long) -PATIENCE * limits.listedEdges);
            underway = scanning ? null : underway;
        }
    }

    private void startScan(Notice notice) {
        var thinning = listed.entrySet().stream()
                .filter(hub -> hub.getValue() >= limits.listedEdges)
                .findFirst()
                .map(hub -> thinningOf(hub.getKey()));
        scanWanted = thinning.isPresent();
        thinning.ifPresent(chosen -> {
            var started = new Underway(chosen);
            var after = chosen.list().through();
            underway = started;
            notice.background()
                    .accept(reads -> HubScan.take(
                            chosen.hub,
                            after,
                            limits.stretchEdges,
                            new Reader(keys, notice.through(), reads, Lane.BACKGROUND),
                            scan -> onScanned(started, scan)));
        });
    }

    private boolean isFull() {
        return thinnings.stream().mapToLong(Thinning::scanned).sum() >= limits.maxEdges;
    }

    /** Null if there is no room for more. */
    private @Nullable Thinning thinningOf(long hub) {
        var known = thinnings.stream().filter(thinning -> thinning.hub == hub).findFirst();
        if (isFull() || (known.isEmpty() && thinnings.size() == MAX_THINNED_HUBS)) {
            listed.remove(hub);
            return null;
        }
        if (known.isEmpty()) {
            thinnings.add(new Thinning(hub));
        }
        return known.orElseGet(thinnings::getLast);
    }
}
