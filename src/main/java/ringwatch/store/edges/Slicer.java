package ringwatch.store.edges;

import static ringwatch.store.Edges.Slice.STRIDE;
import static ringwatch.store.edges.Rests.WHOLE_PART;
import static ringwatch.store.edges.SortedEdges.ZONE_EDGES;

import java.util.Arrays;
import ringwatch.store.Direction;
import ringwatch.store.Edges.Band;
import ringwatch.store.Edges.Cut;
import ringwatch.store.Edges.Slice;
import ringwatch.store.edges.Rests.Rest;

/**
 * Builds one slice from the parts of a list. Each amount bucket of each part is in order of time, so it merges them from
 * their near ends until it has enough.
 *
 * <p>Both directions are handled as one by a <i>rank</i> of each time, which is lower the nearer the time is.
 * Refs are ranked likewise, and order the edges of one time.
 */
final class Slicer implements Source.Parts {
    /** After stepping over this many edges that do not match, a slice settles for fewer than its limit. */
    private static final int MAX_MISSES = 1 << 15;

    /** Passing over so many edges takes about as long as a search needs for one that it is given. */
    private static final int UNWANTED_FOR_ONE = 256;

    private static final long[] NO_EDGES = {};

    /** What lies beyond a cut is counted by whole zones if it has more than so many edges. */
    private static final int EXACTLY_COUNTED = 4 * ZONE_EDGES;

    /** Where a thread's slices grow, so that each is allocated once, at its size. */
    private static final ThreadLocal<long[]> SCRATCH = ThreadLocal.withInitial(() -> new long[1024 * STRIDE]);

    private final Band band;
    private final boolean earliestFirst;
    private final int limit;
    private final long minRef;
    private final long maxRef;
    private final Rests rests;
    private long[] found = NO_EDGES;
    private int count;
    private int misses;

    Slicer(Band band, int limit, long maxRef) {
        this.band = band;
        this.limit = Math.max(1, limit);
        this.minRef = band.minRef();
        this.maxRef = maxRef;
        earliestFirst = band.direction() == Direction.OUT;
        rests = new Rests(earliestFirst);
    }

    @Override
    public void accept(SortedEdges edges, int from, int to) {
        if (edges.minTime() > band.maxTime() || edges.maxTime() < band.minTime()) {
            return;
        }
        if (to - from <= SortedEdges.SHORT_EDGES) {
            addMatches(edges, from, to);
        } else if (edges.minTime() >= band.minTime() && edges.maxTime() <= band.maxTime()) {
            // If the cut falls before it, it need only be counted, and times do not matter for that.
            rests.add(new Rest(edges, WHOLE_PART, from, to, Math.min(rank(edges.minTime()), rank(edges.maxTime()))));
        } else {
            addBuckets(edges, from, to);
        }
    }

    Slice finish() {
        long cutRank = Long.MIN_VALUE;
        long lastRef = 0;
        while (rests.size() > 0 && count < limit && misses < MAX_MISSES) {
            var nearest = rests.get(0);
            if (nearest.bucket == WHOLE_PART) {
                rests.removeNearest();
                addBuckets(nearest.edges, nearest.low, nearest.high);
            } else {
                cutRank = nearest.rank;
                lastRef = read(nearest);
            }
        }
        boolean isInATie = rests.size() > 0 && rests.get(0).rank <= cutRank;
        long remaining = 0;
        for (int i = 0; i < rests.size(); i++) {
            remaining += sizeOf(rests.get(i));
        }
        long farEnd = earliestFirst ? band.maxTime() : band.minTime();
        return new Slice(
                count == 0 ? NO_EDGES : Arrays.copyOf(found, count * STRIDE),
                remaining == 0 ? Cut.past(farEnd) : new Cut(rank(cutRank), isInATie ? lastRef : Cut.ALL),
                remaining);
    }

    private void addMatches(SortedEdges edges, int from, int to) {
        for (int index = from; index < to; index++) {
            long amount = edges.amount(index);
            if (isInBand(amount) && isSeen(edges.ref(index))) {
                add(edges, SortKey.bucket(amount), index, index + 1);
            }
        }
    }

    private void addBuckets(SortedEdges edges, int from, int to) {
        var buckets = new Buckets(edges, from, to, band, earliestFirst);
        while (buckets.advance()) {
            int near = buckets.place();
            add(edges, buckets.bucket(), earliestFirst ? near : buckets.start(), earliestFirst ? to : near);
        }
    }

    private void add(SortedEdges edges, int bucket, int low, int high) {
        var rest = new Rest(edges, bucket, low, high, 0);
        if (band.pastRef() != Band.FROM_THE_FIRST) {
            skipListed(rest);
        }
        if (lookAt(rest)) {
            rests.add(rest);
        }
    }

    /** Moves past the edges of the band's nearest time that lie before the band. */
    private void skipListed(Rest rest) {
        long key = SortKey.of(rest.bucket, band.nearTime());
        int listed = 0;
        for (int most = rest.high - rest.low; listed < most; ) {
            int middle = (listed + most) >>> 1;
            int index = earliestFirst ? rest.low + middle : rest.high - 1 - middle;
            if (rest.edges.sortKey(index) == key && !band.spans(band.nearTime(), rest.edges.refInOrder(index))) {
                listed = middle + 1;
            } else {
                most = middle;
            }
        }
        skip(rest, listed);
    }

    private void skip(Rest rest, int edges) {
        rest.low += earliestFirst ? edges : 0;
        rest.high -= earliestFirst ? 0 : edges;
    }

    /** Takes the nearest edge of all if it is in the band, moves on, and returns its ref. */
    private long read(Rest nearest) {
        var edges = nearest.edges;
        int index = rests.nearIndex(nearest);
        long amount = edges.amount(index);
        long ref = edges.ref(index);
        int step = 1;
        if (isInBand(amount) && isSeen(ref)) {
            keep(edges.other(index), amount, rank(nearest.rank), ref);
            step = band.unwanted() == Band.NOBODY ? 1 : Math.max(1, unwantedAhead(nearest));
        } else {
            step = Math.max(1, entersZone(index) ? edges.missesFrom(index, earliestFirst ? 1 : -1, band) : 0);
            misses += step == 1 ? 1 : 0;
        }
        skip(nearest, step);
        passMisses(nearest);
        if (lookAt(nearest)) {
            rests.onNearestMoved();
        } else {
            rests.removeNearest();
        }
        return ref & Shard.MAX_REF;
    }

    /** Over half of what a band's outer buckets hold lies outside it, and need not queue. It stops at the next zone. */
    private void passMisses(Rest rest) {
        while (rest.low < rest.high && !entersZone(rests.nearIndex(rest))) {
            int index = rests.nearIndex(rest);
            long amount = rest.edges.amount(index);
            if ((isInBand(amount) && (minRef == 0 || rest.edges.ref(index) >= minRef))
                    || SortKey.bucket(amount) != rest.bucket) {
                return;
            }
            misses++;
            skip(rest, 1);
        }
    }

    /**
     * How many unwanted edges come next in a row, up to a limit. The first of them is given all the same, so that the size of a
     * slice still bounds its cost, and tells that to whoever counts work.
     */
    private int unwantedAhead(Rest rest) {
        int most = Math.min(UNWANTED_FOR_ONE, rest.high - rest.low);
        int step = earliestFirst ? 1 : -1;
        int passed = 0;
        for (int index = rests.nearIndex(rest);
                passed < most && rest.edges.other(index) == band.unwanted();
                index += step) {
            passed++;
        }
        return passed;
    }

    /** Notes the rank of the nearest edge, and returns whether that is in the bucket and the band's time. */
    private boolean lookAt(Rest rest) {
        if (rest.low >= rest.high) {
            return false;
        }
        long key = rest.edges.sortKey(rests.nearIndex(rest));
        long time = SortKey.timeOf(key);
        rest.rank = rank(time);
        return SortKey.bucketOf(key) == rest.bucket && time >= band.minTime() && time <= band.maxTime();
    }

    private int sizeOf(Rest rest) {
        var edges = rest.edges;
        if (edges.isCountedWhole()) {
            return rest.high - rest.low;
        }
        boolean isWhole = rest.bucket == WHOLE_PART;
        long firstKey = isWhole ? SortKey.of(SortKey.firstBucket(band), 0) : SortKey.firstKey(band, rest.bucket);
        long endKey = isWhole ? SortKey.of(SortKey.lastBucket(band) + 1, 0) : SortKey.endKey(band, rest.bucket);
        boolean seeksStart = isWhole || !earliestFirst;
        boolean seeksEnd = isWhole || earliestFirst;
        int start = seeksStart ? edges.zoneStart(rest.low, rest.high, firstKey) : rest.low;
        int end = seeksEnd ? SortedEdges.zoneEnd(edges.zoneStart(start, rest.high, endKey), rest.high) : rest.high;
        if (end - start > EXACTLY_COUNTED) {
            return end - start;
        }
        start = seeksStart ? edges.seek(start, end, firstKey) : start;
        return (seeksEnd ? edges.seek(start, end, endKey) : end) - start;
    }

    private void keep(long other, long amount, long time, long ref) {
        int at = count++ * STRIDE;
        if (at == found.length) {
            found = at == 0 ? SCRATCH.get() : Arrays.copyOf(found, 2 * at);
        }
        found[at] = other;
        found[at + 1] = amount;
        found[at + 2] = time;
        found[at + 3] = ref;
    }

    private boolean isInBand(long amount) {
        return amount >= band.minAmount() && amount <= band.maxAmount();
    }

    private boolean isSeen(long ref) {
        return ref >= minRef && ref <= maxRef;
    }

    private boolean entersZone(int index) {
        return index % ZONE_EDGES == (earliestFirst ? 0 : ZONE_EDGES - 1);
    }

    /** It is its own inverse. */
    private long rank(long time) {
        return earliestFirst ? time : ~time;
    }
}
