package ringwatch.graph.runs;

import static ringwatch.graph.Edges.Slice.STRIDE;
import static ringwatch.graph.runs.SortedEdges.ZONE_EDGES;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.graph.Direction;
import ringwatch.graph.Edges.Band;
import ringwatch.graph.Edges.Slice;

/**
 * Builds one slice from the parts of a list. A cut starts at the band's far end and moves in as edges are found. Each
 * amount bucket is in order of time, so it is read from its near end only as far as the cut.
 *
 * <p>Both directions are handled as one by a <i>rank</i> of each time, which is higher the nearer the time is.
 */
final class Slicer implements Source.Parts {
    /** After stepping over this many edges that do not match, a slice settles for fewer than its limit. */
    private static final int MAX_MISSES = 1 << 15;

    private static final int TIME = 2;
    private static final long[] NO_EDGES = {};

    /** The unread rest of one bucket. Its far end may lie in another. */
    private record Rest(SortedEdges edges, int from, int to, int bucket) {}

    private final Band band;
    private final boolean earliestFirst;
    private final int limit;
    private final long maxRef;
    private long[] found = NO_EDGES;
    private int count;
    private long cutRank;
    private long beyond;
    private int misses;

    /** The ranks of the nearest {@code limit} edges, once there are as many. */
    private @Nullable LongHeapPriorityQueue nearest;

    /** A crowd of edges that tie at the cut waits here, since a later part may move the cut past them all. */
    private @Nullable List<Rest> tied;

    Slicer(Band band, int limit, long maxRef) {
        this.band = band;
        this.limit = Math.max(1, limit);
        this.maxRef = maxRef;
        earliestFirst = band.direction() == Direction.OUT;
        cutRank = rank(farEnd());
    }

    @Override
    public void accept(SortedEdges edges, int from, int to) {
        if (to - from <= SortedEdges.SHORT_EDGES) {
            for (int i = from; i < to; i++) {
                offer(edges, i);
            }
        } else if (liesWhollyBeyondCut(edges)) {
            int start = edges.seek(from, to, SortKey.of(firstBucket(band), 0));
            beyond += edges.seek(start, to, SortKey.of(lastBucket(band) + 1, 0)) - start;
        } else if (edges.minTime() <= band.maxTime() && edges.maxTime() >= band.minTime()) {
            readBuckets(edges, from, to);
        }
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

    Slice finish() {
        if (tied != null) {
            tied.forEach(rest -> read(rest.edges(), rest.from(), rest.to(), rest.bucket(), Integer.MAX_VALUE));
        }
        int kept = 0;
        for (int at = 0; at < count * STRIDE; at += STRIDE) {
            if (rank(found[at + TIME]) >= cutRank) {
                System.arraycopy(found, at, found, kept, STRIDE);
                kept += STRIDE;
            }
        }
        long remaining = beyond + count - kept / STRIDE;
        return new Slice(
                kept == found.length ? found : Arrays.copyOf(found, kept),
                remaining == 0 ? farEnd() : rank(cutRank),
                remaining);
    }

    /** Then the edges need only be counted, and their times do not matter for that. */
    private boolean liesWhollyBeyondCut(SortedEdges edges) {
        long first = rank(edges.minTime());
        long last = rank(edges.maxTime());
        return Math.max(first, last) < cutRank && Math.min(first, last) >= rank(farEnd());
    }

    private void readBuckets(SortedEdges edges, int from, int to) {
        int last = lastBucket(band);
        for (int bucket = firstBucket(band), near = from; bucket <= last; ) {
            int start = near;
            near = edges.seek(start, to, nearKey(band, bucket));
            read(edges, earliestFirst ? near : start, earliestFirst ? to : near, bucket, limit);
            bucket = near == to ? Integer.MAX_VALUE : Math.max(bucket + 1, SortKey.bucketOf(edges.sortKey(near)));
        }
    }

    /** Reads one bucket from the near end of a stretch, until it leaves the band, passes the cut or has taken a number. */
    private void read(SortedEdges edges, int from, int to, int bucket, int most) {
        long firstKey = firstKey(band, bucket);
        long endKey = endKey(band, bucket);
        int low = from;
        int high = to;
        for (int taken = 0; low < high; ) {
            int index = earliestFirst ? low : high - 1;
            long key = edges.sortKey(index);
            long time = SortKey.timeOf(key);
            if (key < firstKey || key >= endKey) {
                return;
            } else if (rank(time) < cutRank) {
                beyond += earliestFirst ? edges.seek(low, high, endKey) - low : high - edges.seek(low, high, firstKey);
                return;
            } else if (taken == most) {
                tied = tied == null ? new ArrayList<>() : tied;
                tied.add(new Rest(edges, low, high, bucket));
                return;
            }
            int step = 1;
            if (offer(edges, index)) {
                taken++;
            } else if (entersZone(index) && !edges.zoneOverlaps(index, band.minAmount(), band.maxAmount())) {
                step = ZONE_EDGES;
            } else if (++misses == MAX_MISSES) {
                misses = 0;
                cutRank = rank(time);
            }
            low += earliestFirst ? step : 0;
            high -= earliestFirst ? 0 : step;
        }
    }

    private boolean entersZone(int index) {
        return index % ZONE_EDGES == (earliestFirst ? 0 : ZONE_EDGES - 1);
    }

    private static long firstKey(Band band, int bucket) {
        return SortKey.of(bucket, Math.clamp(band.minTime(), 0, SortKey.MAX_TIME + 1));
    }

    private static long endKey(Band band, int bucket) {
        return SortKey.of(bucket, Math.clamp(band.maxTime(), -1, SortKey.MAX_TIME) + 1);
    }

    /** Returns whether the edge is in the band. */
    private boolean offer(SortedEdges edges, int index) {
        long amount = edges.amount(index);
        if (amount < band.minAmount() || amount > band.maxAmount()) {
            return false;
        }
        long time = edges.time(index);
        long ref = edges.ref(index);
        if (time < band.minTime() || time > band.maxTime() || ref > maxRef) {
            return false;
        }
        if (rank(time) < cutRank) {
            beyond++;
        } else {
            keep(edges.other(index), amount, time, ref);
        }
        return true;
    }

    private void keep(long other, long amount, long time, long ref) {
        int at = count++ * STRIDE;
        if (at == found.length) {
            found = Arrays.copyOf(found, Math.max(STRIDE, 4 * at));
        }
        found[at] = other;
        found[at + 1] = amount;
        found[at + TIME] = time;
        found[at + 3] = ref;
        if (count >= limit) {
            moveCutIn(rank(time));
        }
    }

    private void moveCutIn(long newRank) {
        if (nearest == null) {
            var ranks = new long[count];
            Arrays.setAll(ranks, edge -> rank(found[edge * STRIDE + TIME]));
            nearest = new LongHeapPriorityQueue(ranks);
        } else if (newRank > nearest.firstLong()) {
            nearest.dequeueLong();
            nearest.enqueue(newRank);
        }
        cutRank = Math.max(cutRank, nearest.firstLong());
    }

    private long farEnd() {
        return earliestFirst ? band.maxTime() : band.minTime();
    }

    /** It is its own inverse. */
    private long rank(long time) {
        return earliestFirst ? ~time : time;
    }
}
