package ringwatch.store.edges;

import static ringwatch.store.edges.SortedEdges.ZONE_EDGES;

import ringwatch.store.Selection;

/** Offers a selection each amount bucket's edges in order of time, for as long as it has room for them. */
record Selector(Selection selection, long maxRef) implements Source.Parts {
    @Override
    public void accept(SortedEdges edges, int from, int to) {
        var band = selection.band();
        if (edges.minTime() > band.maxTime() || edges.maxTime() < band.minTime()) {
            return;
        } else if (to - from <= SortedEdges.SHORT_EDGES) {
            for (int index = from; index < to; index++) {
                offer(edges, index);
            }
            return;
        }
        int last = Slicer.lastBucket(band);
        for (int bucket = Slicer.firstBucket(band), high = from; bucket <= last && !selection.isComplete(); ) {
            int low = edges.seek(high, to, Slicer.firstKey(band, bucket));
            long endKey = Slicer.endKey(band, bucket);
            high = low == to || edges.sortKey(low) >= endKey ? low : edges.seek(low, to, endKey);
            read(edges, low, high);
            bucket = high == to ? Integer.MAX_VALUE : Math.max(bucket + 1, SortKey.bucketOf(edges.sortKey(high)));
        }
    }

    private void read(SortedEdges edges, int low, int high) {
        var band = selection.band();
        boolean rising = selection.readsEarliestFirst();
        int index = rising ? low : high - 1;
        while (index >= low && index < high && selection.hasRoomAt(edges.time(index))) {
            boolean skipsZone = index % ZONE_EDGES == (rising ? 0 : ZONE_EDGES - 1)
                    && !edges.zoneOverlaps(index, band.minAmount(), band.maxAmount());
            if (!skipsZone) {
                offer(edges, index);
            }
            index += (rising ? 1 : -1) * (skipsZone ? ZONE_EDGES : 1);
        }
    }

    private void offer(SortedEdges edges, int index) {
        if (edges.ref(index) <= maxRef) {
            selection.offer(edges.other(index), edges.amount(index), edges.time(index), edges.ref(index));
        }
    }
}
