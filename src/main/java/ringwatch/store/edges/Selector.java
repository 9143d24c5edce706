package ringwatch.store.edges;

import static ringwatch.store.edges.SortedEdges.ZONE_EDGES;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import ringwatch.store.Edge;
import ringwatch.store.Selection;

/**
 * Offers a selection each amount bucket's edges in order of time, for as long as it has room for them. It takes the parts of a list in
 * that order too, so that a full selection leaves the others unread.
 */
final class Selector implements Source.Parts {
    private static final Comparator<Part> EARLIEST_FIRST = Comparator.comparingLong(part -> part.edges.minTime());
    private static final Comparator<Part> LATEST_FIRST = Comparator.comparingLong(part -> -part.edges.maxTime());

    private record Part(SortedEdges edges, int from, int to) {}

    private final Selection selection;
    private final long maxRef;
    private final boolean rising;
    private final List<Part> longParts = new ArrayList<>(0);

    private Selector(Selection selection, long maxRef) {
        this.selection = selection;
        this.maxRef = maxRef;
        rising = selection.readsEarliestFirst();
    }

    static List<Edge> select(Shard shard, Selection selection, long maxRef) {
        var selector = new Selector(selection, maxRef);
        shard.find(selection.band(), maxRef, selector);
        selector.longParts.sort(selector.rising ? EARLIEST_FIRST : LATEST_FIRST);
        selector.longParts.forEach(selector::readBuckets);
        return selection.edges();
    }

    @Override
    public void accept(SortedEdges edges, int from, int to) {
        var band = selection.band();
        if (edges.minTime() > band.maxTime() || edges.maxTime() < band.minTime()) {
            return;
        } else if (to - from > SortedEdges.SHORT_EDGES) {
            longParts.add(new Part(edges, from, to));
            return;
        }
        for (int index = from; index < to; index++) {
            offer(edges, index);
        }
    }

    private void readBuckets(Part part) {
        var band = selection.band();
        long nearTime = rising ? part.edges.minTime() : part.edges.maxTime();
        var buckets = new Buckets(part.edges, part.from, part.to, band, rising);
        while (selection.hasRoomAt(nearTime) && buckets.advance()) {
            int first = rising ? buckets.place() : buckets.place() - 1;
            read(part, first, SortKey.firstKey(band, buckets.bucket()), SortKey.endKey(band, buckets.bucket()));
        }
    }

    private void read(Part part, int first, long firstKey, long endKey) {
        var band = selection.band();
        var edges = part.edges;
        for (int index = first; index >= part.from && index < part.to; ) {
            long key = edges.sortKey(index);
            if (key < firstKey || key >= endKey || !selection.hasRoomAt(SortKey.timeOf(key))) {
                return;
            }
            int step = rising ? 1 : -1;
            int misses = index % ZONE_EDGES == (rising ? 0 : ZONE_EDGES - 1) ? edges.missesFrom(index, step, band) : 0;
            if (misses == 0) {
                offer(edges, index);
            }
            index += step * Math.max(1, misses);
        }
    }

    private void offer(SortedEdges edges, int index) {
        var band = selection.band();
        long amount = edges.amount(index);
        // A recent edge's ref lies elsewhere, so it is read last.
        if (amount >= band.minAmount() && amount <= band.maxAmount() && edges.ref(index) <= maxRef) {
            selection.offer(edges.other(index), amount, edges.time(index), edges.ref(index));
        }
    }
}
