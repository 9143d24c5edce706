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
    /** Up to this size, reading a whole part is cheaper than searching it. */
    private static final int SMALL_PART = 24;

    /** After stepping over this many edges that do not match, a slice settles for fewer than its limit. */
    private static final int MAX_MISSES = 1 << 15;

    private static final int TIME = 2;
    private static final long[] NO_EDGES = {};

    /** The unread rest of one bucket's edges in the band's time. */
    private record Rest(SortedEdges edges, int from, int to) {}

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
        if (to - from <= SMALL_PART) {
            for (int i = from; i < to; i++) {
                offer(edges, i);
            }
        } else if (edges.minTime() <= band.maxTime() && edges.maxTime() >= band.minTime()) {
            int start = edges.seek(from, to, SortKey.of(SortKey.bucket(Math.max(0, band.minAmount())), 0));
            int end = edges.seek(start, to, SortKey.of(SortKey.bucket(Math.max(0, band.maxAmount())) + 1, 0));
            if (liesWhollyBeyondCut(edges)) {
                beyond += end - start;
            } else {
                readBuckets(edges, start, end);
            }
        }
    }

    Slice finish() {
        if (tied != null) {
            tied.forEach(rest -> read(rest.edges(), rest.from(), rest.to(), Integer.MAX_VALUE));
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
        long minTime = Math.max(band.minTime(), 0);
        long endTime = Math.min(band.maxTime(), SortKey.MAX_TIME) + 1;
        for (int start = from; start < to; ) {
            int bucket = SortKey.bucketOf(edges.sortKey(start));
            int end = edges.seek(start, to, SortKey.of(bucket + 1, 0));
            int first = edges.seek(start, end, SortKey.of(bucket, minTime));
            read(edges, first, edges.seek(first, end, SortKey.of(bucket, endTime)), limit);
            start = end;
        }
    }

    /** Reads edges that are in order of time from the near end, until it passes the cut or has taken a number. */
    private void read(SortedEdges edges, int from, int to, int most) {
        int low = from;
        int high = to;
        for (int taken = 0; low < high; ) {
            int index = earliestFirst ? low : high - 1;
            long time = edges.time(index);
            if (rank(time) < cutRank) {
                beyond += high - low;
                return;
            } else if (taken == most) {
                tied = tied == null ? new ArrayList<>() : tied;
                tied.add(new Rest(edges, low, high));
                return;
            }
            int step = 1;
            if (offer(edges, index)) {
                taken++;
            } else if (high - low > ZONE_EDGES && !edges.zoneOverlaps(index, band.minAmount(), band.maxAmount())) {
                step = earliestFirst ? ZONE_EDGES - index % ZONE_EDGES : index % ZONE_EDGES + 1;
            } else if (++misses == MAX_MISSES) {
                misses = 0;
                cutRank = rank(time);
            }
            low += earliestFirst ? step : 0;
            high -= earliestFirst ? 0 : step;
        }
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
