package ringwatch.store.edges;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A sorted index of some recent edges of one list, on top of the blocks of its older ones. Blocks of like size merge
 * (the logarithmic method of Bentley and Saxe), so a list has few, and edges may come in any order of time.
 */
final class EdgeBlock extends SortedEdges {
    /** Bounds the time that one merge takes from the writer. */
    private static final int MAX_EDGES = 1 << 16;

    private static final int KEY = 0;
    private static final int AMOUNT = 1;
    private static final int NUMBER = 2;
    private static final int FIELDS = 3;
    private static final long[] NO_ZONES = {};

    private final NewEdges arrivals;
    private final long[] cells;
    private final long[] zones;
    private final int newest;
    private final long minTime;
    private final long maxTime;
    private final @Nullable EdgeBlock older;

    private EdgeBlock(NewEdges arrivals, long[] cells, int newest, @Nullable EdgeBlock older) {
        this.arrivals = arrivals;
        this.cells = cells;
        this.newest = newest;
        this.older = older;
        zones = size() < ZONE_EDGES ? NO_ZONES : zonesOf(cells);
        long min = Long.MAX_VALUE;
        long max = 0;
        for (int at = 0; at < cells.length; at += FIELDS) {
            min = Math.min(min, SortKey.timeOf(cells[at + KEY]));
            max = Math.max(max, SortKey.timeOf(cells[at + KEY]));
        }
        minTime = min;
        maxTime = max;
    }

    /** Sorts the few edges of a list, from {@code newest} back, that its blocks lack. Gives the top block. */
    static @Nullable EdgeBlock stack(NewEdges arrivals, int newest, @Nullable EdgeBlock older) {
        int floor = older == null ? arrivals.floor() : older.newest + 1;
        int count = 0;
        for (int edge = newest; edge >= floor; edge = arrivals.previous(edge)) {
            count++;
        }
        if (count == 0) {
            return older;
        }
        var cells = new long[count * FIELDS];
        for (int edge = newest, filled = 0; edge >= floor; edge = arrivals.previous(edge), filled += FIELDS) {
            long amount = arrivals.amount(edge);
            long key = SortKey.ofEdge(amount, arrivals.time(edge));
            int at = filled;
            for (; at > 0 && cells[at - FIELDS + KEY] >= key; at -= FIELDS) {
                copy(cells, at - FIELDS, cells, at);
            }
            cells[at + KEY] = key;
            cells[at + AMOUNT] = amount;
            cells[at + NUMBER] = edge;
        }
        return new EdgeBlock(arrivals, cells, newest, older);
    }

    /** Merges this block into those under it, for as long as they are no larger. */
    EdgeBlock settled() {
        var merged = cells;
        var under = older;
        while (under != null && under.cells.length <= merged.length && under.size() < MAX_EDGES) {
            merged = merge(under.cells, merged);
            under = under.older;
        }
        return new EdgeBlock(arrivals, merged, newest, under);
    }

    /** This stack with only the edges that {@code kept} holds. */
    @Nullable
    EdgeBlock within(NewEdges kept) {
        if (newest < kept.floor()) {
            return null;
        }
        var left = new long[cells.length];
        int filled = 0;
        for (int at = 0; at < cells.length; at += FIELDS) {
            if (cells[at + NUMBER] >= kept.floor()) {
                copy(cells, at, left, filled);
                filled += FIELDS;
            }
        }
        return new EdgeBlock(kept, Arrays.copyOf(left, filled), newest, older == null ? null : older.within(kept));
    }

    @Nullable
    EdgeBlock older() {
        return older;
    }

    int size() {
        return cells.length / FIELDS;
    }

    @Override
    long other(int index) {
        return arrivals.other((int) cells[index * FIELDS + NUMBER]);
    }

    @Override
    long amount(int index) {
        return cells[index * FIELDS + AMOUNT];
    }

    @Override
    long time(int index) {
        return SortKey.timeOf(sortKey(index));
    }

    @Override
    long ref(int index) {
        return arrivals.ref((int) cells[index * FIELDS + NUMBER]);
    }

    @Override
    long sortKey(int index) {
        return cells[index * FIELDS + KEY];
    }

    @Override
    long firstKeyOf(int zone) {
        return sortKey(zone * ZONE_EDGES);
    }

    @Override
    long minTime() {
        return minTime;
    }

    @Override
    long maxTime() {
        return maxTime;
    }

    @Override
    boolean zoneOverlaps(int index, long minAmount, long maxAmount) {
        int zone = index / ZONE_EDGES * 2;
        return zone >= zones.length || (zones[zone] <= maxAmount && zones[zone + 1] >= minAmount);
    }

    /** Only whole zones are noted. */
    private static long[] zonesOf(long[] cells) {
        var zones = new long[cells.length / FIELDS / ZONE_EDGES * 2];
        for (int zone = 0, at = AMOUNT; zone < zones.length; zone += 2) {
            zones[zone] = Long.MAX_VALUE;
            for (int i = 0; i < ZONE_EDGES; i++, at += FIELDS) {
                zones[zone] = Math.min(zones[zone], cells[at]);
                zones[zone + 1] = Math.max(zones[zone + 1], cells[at]);
            }
        }
        return zones;
    }

    /** Of equal keys the older goes first, which is the order of positions. */
    private static long[] merge(long[] older, long[] newer) {
        var merged = new long[older.length + newer.length];
        for (int left = 0, right = 0; left + right < merged.length; ) {
            if (right == newer.length || (left < older.length && older[left + KEY] <= newer[right + KEY])) {
                copy(older, left, merged, left + right);
                left += FIELDS;
            } else {
                copy(newer, right, merged, left + right);
                right += FIELDS;
            }
        }
        return merged;
    }

    private static void copy(long[] source, int from, long[] target, int to) {
        target[to + KEY] = source[from + KEY];
        target[to + AMOUNT] = source[from + AMOUNT];
        target[to + NUMBER] = source[from + NUMBER];
    }
}
