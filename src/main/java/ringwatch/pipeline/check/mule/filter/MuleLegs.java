package ringwatch.pipeline.check.mule.filter;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.store.Ref;

/**
 * The transfers of a filter's mules. An ordinary mule's are kept whole, so they are evidence as they stand. Of a hub's, only
 * the keys at the far ends are kept: a sketch for the earlier ones, and an entry for each that comes later.
 *
 * <p>Hubs of a middling size also have their {@link HubSurroundings} read. Their later transfers are then kept like an ordinary mule's.
 *
 * <p>A full filter keeps no more transfers, and only marks their far ends in its {@link Overflow}. Where it may not do so, the less room
 * it has left, the fewer transfers make a hub.
 */
public final class MuleLegs {
    /** A mule with too many transfers to keep. A new sketch makes a new one of these. */
    public static final class Hub {
        public final Name name;
        public final long key;
        private final @Nullable Sketch sketch;

        /** The sketch has every edge through this position, and perhaps no later one. */
        private final long sketchedThrough;

        private final Map<Long, FarEnds> farEnds = new ConcurrentHashMap<>();
        private volatile @Nullable HubSurroundings surroundings;

        private Hub(Name name, long key) {
            this(name, key, null, -1);
        }

        private Hub(Name name, long key, @Nullable Sketch sketch, long sketchedThrough) {
            this.name = name;
            this.key = key;
            this.sketch = sketch;
            this.sketchedThrough = sketchedThrough;
        }

        private long bytes() {
            return sketch == null ? 0 : (long) Long.BYTES * sketch.words();
        }

        /** For a key that it may touch: false if only exempt accounts stand behind that. */
        boolean mayLeadOn(long farKey, long position) {
            var known = surroundings;
            return known == null || known.mayBeNeighbour(farKey, position);
        }

        /** As {@link HubSurroundings#isLinked}. The filter's own graph lacks those neighbours. */
        AccountTable.Known isLinkedTo(Name account, long position) {
            var known = surroundings;
            return known == null ? AccountTable.Known.UNKNOWN : known.isLinked(account, position);
        }

        private void closeSurroundings() {
            var known = surroundings;
            if (known != null) {
                known.close();
                surroundings = null;
            }
        }

        /** What searches have read of the names behind a key. */
        public @Nullable FarEnds farEnds(long farKey) {
            return farEnds.get(farKey);
        }

        /** Returns what was read, with as much of what was known as touches it. From any thread. */
        public FarEnds learn(long farKey, FarEnds read, long forgottenThrough) {
            if (farEnds.size() >= MOST_FAR_ENDS) {
                farEnds.clear();
            }
            return read.join(farEnds.merge(
                    farKey, read, (known, _) -> known.through() < forgottenThrough ? read : known.join(read)));
        }
    }

    private record Flagged(List<Hub> among, long asOf, List<Hub> mules) {}

    // The kinds of entry, after one for each level.
    /** Under an account: the mule and the transfer's id, with its position as the number. */
    private static final int LEG = 9;

    /** Its number is 1 if the mule became a hub only for want of room. */
    private static final int HUB = 10;
    /** Under an account's key, with the hub's key as the number. */
    static final int HUB_EDGE = 11;

    static final int KINDS = 12;

    /** So many pages of a sketch are asked for at once, which bounds the size of a reply. */
    private static final int PAGES_AT_ONCE = 16;

    private static final int MOST_FAR_ENDS = 16_384;

    /** About what the entries of a leg and of its neighbour take. */
    private static final int LEG_BYTES = 160;

    /** A full filter takes a mule for a hub at so many times fewer transfers. */
    private static final int FULL_DIVISOR = 32;

    /** Addresses of entries end at 2 GiB. */
    private static final long MOST_BYTES = 3L << 29;

    private final LinkGraph.Context context;
    private final Keys keys;
    private final LinkGraph graph;
    private final EntryLog log;
    private final long forgottenThrough;
    private final Long2IntOpenHashMap followedLegs = new Long2IntOpenHashMap();
    private final Map<Name, Hub> hubsByName = new LinkedHashMap<>();
    /** Those whose surroundings are read. */
    private final Map<Hub, HubSurroundings> surrounded = new LinkedHashMap<>();

    private volatile List<Hub> hubs = List.of();
    private volatile Flagged flagged = new Flagged(List.of(), 0, List.of());
    private long hubEdgeBytes;
    private long sketchBytes;
    private long surroundingsBytes;
    private boolean hasQuietHubs;

    /** The positions of the first and the last transfer that it has taken. */
    private long oldestLeg = Long.MAX_VALUE;

    private long newestLeg;

    /** Sketches are not stored, so the hubs among stored entries are read again. */
    MuleLegs(LinkGraph.Context context, LinkGraph graph) {
        this.context = context;
        this.keys = context.keys();
        this.graph = graph;
        this.log = graph.log;
        this.forgottenThrough = context.notices().forgottenFrom(graph.floor);
        for (int entry = 0, end = log.end(); entry < end; entry = log.after(entry)) {
            if (log.kind(entry) == HUB) {
                put(new Hub(log.name(entry, 0), log.key(entry)));
                hasQuietHubs |= log.number(entry) != 0;
                graph.read(Level.MULE, log.name(entry, 0), context.notices().through);
            } else if (log.kind(entry) == HUB_EDGE) {
                hubEdgeBytes += log.after(entry) - entry;
            } else if (log.kind(entry) == LEG) {
                onLeg(log.number(entry));
            }
        }
        if (graph.isFull()) {
            onLeg(context.notices().through);
        }
    }

    /** A transfer in a range of positions between the account and one that is a mule at its end, hubs aside. */
    public @Nullable Leg toMule(Name account, long key, long after, long position) {
        Name cleared = null;
        for (int entry = log.newest(LEG, key, account); entry != EntryLog.NONE; entry = log.older(entry, account)) {
            long at = log.number(entry);
            if (at > after && at <= position && (cleared == null || !log.hasName(entry, 1, cleared))) {
                var mule = log.name(entry, 1);
                if (context.table().isMule(mule, position)) {
                    return new Leg(log.name(entry, 2), account, mule, at);
                }
                cleared = mule;
            }
        }
        return null;
    }

    /** The hubs that are mules at a position. Every check asks, and a full filter has thousands, so the last answer is kept. */
    @SuppressWarnings("ReferenceEquality") // Each change of the hubs makes a new list.
    List<Hub> hubsAt(long position) {
        var all = hubs;
        long asOf = Math.min(position, context.table().lastMuleChange());
        var known = flagged;
        if (known.among != all || known.asOf != asOf) {
            var mules = all.stream().filter(hub -> context.table().isMule(hub.name, hub.key, asOf));
            known = new Flagged(all, asOf, mules.toList());
            flagged = known;
        }
        return known.mules;
    }

    /** Those of some hubs that may have a transfer with a key. It may name one wrongly, and need not for a transfer that {@link #toMule} has. */
    List<Hub> touching(List<Hub> some, long key) {
        boolean isFollowed = log.newest(HUB_EDGE, key) != EntryLog.NONE;
        var hashes = Sketch.Hashes.of(key);
        var touching = new ArrayList<Hub>(0);
        for (var hub : some) {
            if ((hub.sketch != null && hub.sketch.mayHave(hashes)) || (isFollowed && hasFollowed(hub, key))) {
                touching.add(hub);
            }
        }
        return touching;
    }

    private boolean hasFollowed(Hub hub, long key) {
        int entry = log.newest(HUB_EDGE, key);
        while (entry != EntryLog.NONE && log.number(entry) != hub.key) {
            entry = log.older(entry);
        }
        return entry != EntryLog.NONE;
    }

    /** Whether it is a mule whose new transfers are followed by name. */
    boolean keepsLegsOf(Name mule, long position) {
        var hub = find(mule);
        return context.table().isMule(mule, position) && (hub == null || hub.surroundings != null);
    }

    /** A mule's transfers are followed only while it is flagged or expected, and read again after any gap. */
    void follow(Name mule, Name other, Leg leg, Predicate<Name> isExpected) {
        long key = keys.key(mule);
        if (!graph.has(Level.MULE, key, mule)
                || !(context.table().isMule(mule, key, leg.position()) || isExpected.test(mule))) {
            return;
        }
        var hub = find(mule);
        if (hub == null && marksLegs()) {
            add(graph.needed, mule, other, leg);
        } else if (hub == null) {
            add(graph.needed, mule, other, leg);
            int legs = followedLegs.addTo(key, 1);
            if (legs >= mostLegs(0)) {
                makeHub(mule, key, legs < context.limits().muleEdges());
            }
        } else if (hub.surroundings != null) {
            add(graph.needed, mule, other, leg);
            if (followedLegs.addTo(key, 1) >= context.limits().namedEdges()) {
                hub.closeSurroundings();
            }
        } else if (!hasFollowed(hub, keys.key(other))) {
            // The sketch is no excuse: it may say yes by chance, and be replaced by one that was read before this leg.
            int entry = log.add(HUB_EDGE, keys.key(other), key);
            hubEdgeBytes += log.end() - entry;
        }
    }

    /** Whether the filter is full, and largely of keys that a new one would have in its sketches. */
    boolean haveOutgrownSketches() {
        int most = context.limits().maxBytes();
        return log.end() >= most && hubEdgeBytes >= most / 2;
    }

    /** Whether it has hubs that a new filter would take for ordinary mules. */
    boolean haveNeedlessHubs() {
        return hasQuietHubs && context.mayMarkLegs().getAsBoolean();
    }

    /** Whether about half of them lie at or below a position, if they came evenly. */
    boolean areHalfForgotten(long through) {
        return through >= oldestLeg && through - oldestLeg >= newestLeg - through;
    }

    /** Adds the reads for a mule's earlier transfers. */
    void plan(Stages via, int entry) {
        var mule = log.name(entry, 0);
        long key = log.key(entry);
        var stage = via.at(Level.MULE);
        stage.add(
                keys.shard(key),
                lane -> new LoadQuestions.MuleEdges(key, context.notices().through, lane, 0),
                found -> {
                    long[] refs = Arrays.stream(found.refs())
                            .filter(ref -> Ref.position(ref) > forgottenThrough)
                            .toArray();
                    int legs = refs.length;
                    int words = legs > mostLegs(stage.backlog() + legs) ? Sketch.wordsFor(legs) : found.sketchWords();
                    if (words > 0) {
                        makeHub(mule, key, found.sketchWords() == 0);
                        long since = Math.min(log.number(entry), context.notices().through);
                        fetch(stage, new Hub(mule, key, new Sketch(words), since));
                        return;
                    }
                    for (long ref : refs) {
                        stage.add(
                                Ref.idShard(ref),
                                lane -> new LoadQuestions.MuleLeg(Ref.position(ref), lane),
                                kept -> add(via, mule, kept.leg()));
                    }
                });
    }

    /** Of all that it knows of hubs beside the entries. */
    long hubBytes() {
        return sketchBytes + surroundingsBytes;
    }

    /** For an event that may change links. */
    void followLinks(Saved saved) {
        surrounded.values().forEach(around -> around.follow(saved));
    }

    /** The surroundings of a hub go once it is neither a mule nor expected to become one. */
    void advance(Predicate<Name> isExpected) {
        if (surrounded.isEmpty()) {
            return;
        }
        surrounded.forEach((hub, around) -> {
            boolean isWanted =
                    isExpected.test(hub.name) || context.table().isMule(hub.name, hub.key, context.notices().through);
            if (!isWanted || around.isClosed()) {
                hub.closeSurroundings();
            }
            around.advance();
        });
        surrounded.values().removeIf(HubSurroundings::isClosed);
        surroundingsBytes =
                surrounded.values().stream().mapToLong(HubSurroundings::bytes).sum();
    }

    boolean isReadingAround(Predicate<Name> some) {
        return surrounded.entrySet().stream()
                .anyMatch(one -> one.getValue().isReading() && some.test(one.getKey().name));
    }

    void close() {
        surrounded.keySet().forEach(Hub::closeSurroundings);
    }

    /**
     * How many of one mule's transfers are kept whole, if so many legs are still to enter. Each hub makes every check dearer, so
     * quiet mules are spared for as long as the table and two such filters would fit.
     */
    private int mostLegs(int coming) {
        var limits = context.limits();
        long comingBytes = (long) coming * LEG_BYTES;
        if (context.mayMarkLegs().getAsBoolean() || log.end() + comingBytes < limits.maxBytes()) {
            return limits.muleEdges();
        }
        long room = Math.min(MOST_BYTES, context.roomForAFilter());
        return log.bytes() + sketchBytes + comingBytes < room ? limits.muleEdges() / FULL_DIVISOR : 0;
    }

    private void fetch(LevelReads stage, Hub hub) {
        var sketch = Objects.requireNonNull(hub.sketch);
        int pages = sketch.pages(context.limits());
        int[] missing = {pages};
        stage.slowDown();
        for (int page = 0; page < Math.min(pages, PAGES_AT_ONCE); page++) {
            fetch(stage, hub, sketch, page, () -> {
                if (--missing[0] == 0) {
                    put(hub);
                }
            });
        }
    }

    private void fetch(LevelReads stage, Hub hub, Sketch sketch, int page, Runnable done) {
        stage.add(
                keys.shard(hub.key),
                lane -> new LoadQuestions.SketchPage(
                        hub.key, sketch.words(), page, hub.sketchedThrough, context.notices().through, lane),
                found -> {
                    if (found.words().length == 0) {
                        fetch(stage, hub, sketch, page, done);
                    } else {
                        sketch.setPage(page, found.words(), context.limits());
                        if (page + PAGES_AT_ONCE < sketch.pages(context.limits())) {
                            fetch(stage, hub, sketch, page + PAGES_AT_ONCE, done);
                        }
                        done.run();
                    }
                });
    }

    private void add(Stages via, Name mule, @Nullable Leg leg) {
        var other = leg == null ? null : leg.otherThan(mule);
        if (leg != null && other != null) {
            add(via, mule, other, leg);
        }
    }

    private void add(Stages via, Name mule, Name other, Leg leg) {
        long key = keys.key(other);
        onLeg(leg.position());
        if (!marksLegs()) {
            log.add(LEG, key, leg.position(), other, mule, leg.id());
            graph.enter(via, Level.NEIGHBOUR, other, null);
        } else if (graph.hasLeg(other) || isWorthAName(other, key)) {
            graph.overflow.markLeg(key);
            graph.enter(via, Level.NEIGHBOUR, other, null);
        } else {
            graph.overflow.enter(Level.NEIGHBOUR, other);
        }
    }

    /** Only its name lets a search pass over an exempt shop, which would otherwise be a lead for each of its customers. */
    private boolean isWorthAName(Name account, long key) {
        return context.table().isExempt(account, key, context.notices().through) == AccountTable.Known.YES;
    }

    private boolean marksLegs() {
        return graph.isFull() && context.mayMarkLegs().getAsBoolean();
    }

    private void onLeg(long position) {
        oldestLeg = Math.min(oldestLeg, position);
        newestLeg = Math.max(newestLeg, position);
    }

    private void makeHub(Name mule, long key, boolean isQuiet) {
        if (find(mule) == null) {
            log.add(HUB, key, isQuiet ? 1 : 0, mule);
            hasQuietHubs |= isQuiet;
            put(new Hub(mule, key));
        }
    }

    private @Nullable Hub find(Name mule) {
        return hubsByName.get(mule);
    }

    /** Fetches end in any order, and an older sketch lacks the transfers that were made between two flags. */
    private void put(Hub hub) {
        var known = find(hub.name);
        if (known != null && known.sketchedThrough > hub.sketchedThrough) {
            return;
        }
        sketchBytes += hub.bytes() - (known == null ? 0 : known.bytes());
        hubsByName.put(hub.name, hub);
        hubs = List.copyOf(hubsByName.values());
        if (known != null) {
            known.closeSurroundings();
        }
        if (hub.sketch != null && hasRoomAround(hub.sketch)) {
            var around = new HubSurroundings(context, hub.name, hub.sketch.words(), graph.isLeisurely);
            hub.surroundings = around;
            surrounded.put(hub, around);
            followedLegs.remove(hub.key);
        }
    }

    private boolean hasRoomAround(Sketch sketch) {
        long taken = surrounded.values().stream()
                .mapToLong(around -> around.isClosed() ? 0 : around.sketchWords)
                .sum();
        return !graph.isClosed
                && context.mayMarkLegs().getAsBoolean()
                && taken + sketch.words() <= Sketch.wordsFor(context.limits().namedEdges());
    }
}
