package ringwatch.store.edges;

import static ringwatch.store.Edges.Slice.STRIDE;
import static ringwatch.store.edges.SortedEdges.ZONE_EDGES;

import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.Arrays;
import ringwatch.store.Direction;
import ringwatch.store.Edges.Band;
import ringwatch.store.Edges.Cut;
import ringwatch.store.Edges.Slice;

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

    /** In place of a bucket, for a part that is not yet taken apart. */
    private static final int WHOLE_PART = -1;

    private static final long[] NO_EDGES = {};

    /** Where a thread's slices grow, so that each is allocated once, at its size. */
    private static final ThreadLocal<long[]> SCRATCH = ThreadLocal.withInitial(() -> new long[1024 * STRIDE]);

    private final Band band;
    private final boolean earliestFirst;
    private final int limit;
    private final long maxRef;
    private final ObjectHeapPriorityQueue<Rest> rests = new ObjectHeapPriorityQueue<>(this::compare);
    private long[] found = NO_EDGES;
    private int count;
    private int misses;

    /** Unread edges, from the near end of a bucket on. The far end may lie in another bucket, since few are read that far. */
    private static final class Rest {
        final SortedEdges edges;
        final int bucket;
        int low;
        int high;

        /** Of its nearest edge. */
        long rank;

        Rest(SortedEdges edges, int bucket, int low, int high, long rank) {
            this.edges = edges;
            this.bucket = bucket;
            this.low = low;
            this.high = high;
            this.rank = rank;
        }
    }

    Slicer(Band band, int limit, long maxRef) {
        this.band = band;
        this.limit = Math.max(1, limit);
        this.maxRef = maxRef;
        earliestFirst = band.direction() == Direction.OUT;
    }

    static int firstBucket(Band band) {
        return SortKey.bucket(Math.max(0, band.minAmount()));
    }

    static int lastBucket(Band band) {
        return SortKey.bucket(Math.max(0, band.maxAmount()));
    }

    /** Where the reading of a bucket starts. An in-list is read downward from just below it. */
    static long nearKey(Band band, int bucket) {
        return band.direction() == Direction.OUT ? firstKey(band, bucket) : endKey(band, bucket);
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
            rests.enqueue(
                    new Rest(edges, WHOLE_PART, from, to, Math.min(rank(edges.minTime()), rank(edges.maxTime()))));
        } else {
            addBuckets(edges, from, to);
        }
    }

    Slice finish() {
        long cutRank = Long.MIN_VALUE;
        long lastRef = 0;
        while (!rests.isEmpty() && count < limit && misses < MAX_MISSES) {
            var nearest = rests.first();
            if (nearest.bucket == WHOLE_PART) {
                addBuckets(rests.dequeue().edges, nearest.low, nearest.high);
            } else {
                cutRank = nearest.rank;
                lastRef = read(nearest);
            }
        }
        boolean isInATie = !rests.isEmpty() && rests.first().rank <= cutRank;
        long remaining = 0;
        while (!rests.isEmpty()) {
            remaining += sizeOf(rests.dequeue());
        }
        long farEnd = earliestFirst ? band.maxTime() : band.minTime();
        return new Slice(
                count == 0 ? NO_EDGES : Arrays.copyOf(found, count * STRIDE),
                remaining == 0 ? Cut.past(farEnd) : new Cut(rank(cutRank), isInATie ? lastRef : Cut.ALL),
                remaining);
    }

    /** A part that is not yet taken apart may have any ref. */
    private int compare(Rest one, Rest other) {
        if (one.rank != other.rank) {
            return Long.compare(one.rank, other.rank);
        } else if (one.bucket == WHOLE_PART || other.bucket == WHOLE_PART) {
            return Integer.compare(one.bucket, other.bucket);
        }
        return Long.compare(rank(refOf(one.edges, nearIndex(one))), rank(refOf(other.edges, nearIndex(other))));
    }

    private void addMatches(SortedEdges edges, int from, int to) {
        for (int index = from; index < to; index++) {
            long amount = edges.amount(index);
            if (isInBand(amount) && edges.ref(index) <= maxRef) {
                add(edges, SortKey.bucket(amount), index, index + 1);
            }
        }
    }

    private void addBuckets(SortedEdges edges, int from, int to) {
        int last = lastBucket(band);
        for (int bucket = firstBucket(band), near = from; bucket <= last; ) {
            int start = near;
            near = edges.seek(start, to, nearKey(band, bucket));
            add(edges, bucket, earliestFirst ? near : start, earliestFirst ? to : near);
            bucket = near == to ? Integer.MAX_VALUE : Math.max(bucket + 1, edges.bucket(near));
        }
    }

    private void add(SortedEdges edges, int bucket, int low, int high) {
        var rest = new Rest(edges, bucket, low, high, 0);
        if (band.pastRef() != Band.FROM_THE_FIRST) {
            skipListed(rest);
        }
        if (lookAt(rest)) {
            rests.enqueue(rest);
        }
    }

    /** Moves past the edges of the band's nearest time that lie before the band. */
    private void skipListed(Rest rest) {
        long key = SortKey.of(rest.bucket, band.nearTime());
        int listed = 0;
        for (int most = rest.high - rest.low; listed < most; ) {
            int middle = (listed + most) >>> 1;
            int index = earliestFirst ? rest.low + middle : rest.high - 1 - middle;
            if (rest.edges.sortKey(index) == key && !band.spans(band.nearTime(), refOf(rest.edges, index))) {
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
        int index = nearIndex(nearest);
        long amount = edges.amount(index);
        long ref = edges.ref(index);
        int step = 1;
        if (isInBand(amount) && ref <= maxRef) {
            keep(edges.other(index), amount, rank(nearest.rank), ref);
            step = band.unwanted() == Band.NOBODY ? 1 : Math.max(1, unwantedAhead(nearest));
        } else if (entersZone(index) && !edges.zoneOverlaps(index, band.minAmount(), band.maxAmount())) {
            step = ZONE_EDGES;
        } else {
            misses++;
        }
        skip(nearest, step);
        if (lookAt(nearest)) {
            rests.changed();
        } else {
            rests.dequeue();
        }
        return refOf(edges, index);
    }

    /**
     * How many unwanted edges come next in a row, up to a limit. The first of them is given all the same, so that the size of a
     * slice still bounds its cost, and tells that to whoever counts work.
     */
    private int unwantedAhead(Rest rest) {
        int most = Math.min(UNWANTED_FOR_ONE, rest.high - rest.low);
        int step = earliestFirst ? 1 : -1;
        int passed = 0;
        for (int index = nearIndex(rest); passed < most && rest.edges.other(index) == band.unwanted(); index += step) {
            passed++;
        }
        return passed;
    }

    /** Notes the rank of the nearest edge, and returns whether that is in the bucket and the band's time. */
    private boolean lookAt(Rest rest) {
        if (rest.low >= rest.high) {
            return false;
        }
        long key = rest.edges.sortKey(nearIndex(rest));
        long time = SortKey.timeOf(key);
        rest.rank = rank(time);
        return SortKey.bucketOf(key) == rest.bucket && time >= band.minTime() && time <= band.maxTime();
    }

    private int sizeOf(Rest rest) {
        var edges = rest.edges;
        if (edges.isCountedWhole()) {
            return rest.high - rest.low;
        } else if (rest.bucket == WHOLE_PART) {
            int start = edges.seek(rest.low, rest.high, SortKey.of(firstBucket(band), 0));
            return edges.seek(start, rest.high, SortKey.of(lastBucket(band) + 1, 0)) - start;
        }
        return earliestFirst
                ? edges.seek(rest.low, rest.high, endKey(band, rest.bucket)) - rest.low
                : rest.high - edges.seek(rest.low, rest.high, firstKey(band, rest.bucket));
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

    private int nearIndex(Rest rest) {
        return earliestFirst ? rest.low : rest.high - 1;
    }

    private boolean entersZone(int index) {
        return index % ZONE_EDGES == (earliestFirst ? 0 : ZONE_EDGES - 1);
    }

    /** It is its own inverse. */
    private long rank(long time) {
        return earliestFirst ? time : ~time;
    }

    /** A void edge keeps its place among the others. */
    private static long refOf(SortedEdges edges, int index) {
        return edges.ref(index) & Shard.MAX_REF;
    }

    static long firstKey(Band band, int bucket) {
        return SortKey.of(bucket, Math.clamp(band.minTime(), 0, SortKey.MAX_TIME + 1));
    }

    static long endKey(Band band, int bucket) {
        return SortKey.of(bucket, Math.clamp(band.maxTime(), -1, SortKey.MAX_TIME) + 1);
    }
}
