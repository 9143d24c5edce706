package ringwatch.store.edges;

import it.unimi.dsi.fastutil.Arrays;
import it.unimi.dsi.fastutil.Swapper;
import it.unimi.dsi.fastutil.ints.IntComparator;
import ringwatch.store.Direction;

/** A copy of some of a {@link Pile}'s edges, in the order of a run. */
final class SortedPile extends SortedEdges {
    private static final int ACCOUNT = 0;

    /** The {@link SortKey}, under one more bit for the direction. */
    private static final int KEY = 1;

    private static final int REF = 2;
    private static final int OTHER = 3;
    private static final int AMOUNT = 4;
    private static final int FIELDS = 5;
    private static final long INCOMING = 1L << 62;

    /** How many edges there are, and between which accounts. */
    static final class Census {
        private int edges;
        private long lowest = -1;
        private long highest;

        void add(long account) {
            edges++;
            lowest = Long.compareUnsigned(account, lowest) < 0 ? account : lowest;
            highest = Long.compareUnsigned(account, highest) > 0 ? account : highest;
        }

        boolean isEmpty() {
            return edges == 0;
        }
    }

    /** Keys are hashes, so a counting sort by their top bits leaves few edges to compare. Each edge is counted, and then placed. */
    static final class Builder implements IntComparator, Swapper {
        private final long[] cells;
        private final long lowest;
        private final int shift;

        /** Each bucket's count stands at the next index, then its start at its own, and in the end its end. */
        private final int[] ends;

        Builder(Census census) {
            cells = new long[Math.multiplyExact(census.edges, FIELDS)];
            lowest = census.lowest;
            long span = census.isEmpty() ? 0 : census.highest - lowest;
            int bucketBits = Integer.SIZE - Integer.numberOfLeadingZeros(census.edges);
            shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(span) - bucketBits);
            ends = new int[(int) (span >>> shift) + 2];
        }

        void count(long account) {
            ends[bucketOf(account) + 1]++;
        }

        void endCounting() {
            for (int bucket = 1; bucket < ends.length; bucket++) {
                ends[bucket] += ends[bucket - 1];
            }
        }

        void place(long account, Direction direction, NewEdges arrivals, int edge) {
            int at = ends[bucketOf(account)]++ * FIELDS;
            long amount = arrivals.amount(edge);
            cells[at + ACCOUNT] = account;
            cells[at + KEY] = SortKey.ofEdge(amount, arrivals.time(edge)) | (direction == Direction.IN ? INCOMING : 0);
            cells[at + REF] = arrivals.ref(edge);
            cells[at + OTHER] = arrivals.other(edge);
            cells[at + AMOUNT] = amount;
        }

        SortedPile build(EdgeBounds around) {
            for (int bucket = 0, from = 0; bucket < ends.length; from = ends[bucket++]) {
                if (ends[bucket] - from > 1) {
                    Arrays.quickSort(from, ends[bucket], this, this);
                }
            }
            return new SortedPile(cells, around);
        }

        @Override
        public int compare(int one, int other) {
            int a = one * FIELDS;
            int b = other * FIELDS;
            if (cells[a + ACCOUNT] != cells[b + ACCOUNT]) {
                return Long.compareUnsigned(cells[a + ACCOUNT], cells[b + ACCOUNT]);
            }
            // A void edge keeps its place among the others.
            return cells[a + KEY] != cells[b + KEY]
                    ? Long.compare(cells[a + KEY], cells[b + KEY])
                    : Long.compare(cells[a + REF] & Shard.MAX_REF, cells[b + REF] & Shard.MAX_REF);
        }

        @Override
        public void swap(int one, int other) {
            for (int field = 0; field < FIELDS; field++) {
                long kept = cells[one * FIELDS + field];
                cells[one * FIELDS + field] = cells[other * FIELDS + field];
                cells[other * FIELDS + field] = kept;
            }
        }

        private int bucketOf(long account) {
            return (int) ((account - lowest) >>> shift);
        }
    }

    private final long[] cells;
    private final EdgeBounds around;

    private SortedPile(long[] cells, EdgeBounds around) {
        this.cells = cells;
        this.around = around;
    }

    Source.Accounts accounts() {
        return new Ascending();
    }

    @Override
    long other(int index) {
        return cells[index * FIELDS + OTHER];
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
        return cells[index * FIELDS + REF];
    }

    @Override
    long sortKey(int index) {
        return cells[index * FIELDS + KEY] & ~INCOMING;
    }

    @Override
    long firstKeyOf(int zone) {
        return sortKey(zone * ZONE_EDGES);
    }

    @Override
    long minTime() {
        return around.minTime();
    }

    @Override
    long maxTime() {
        return around.maxTime();
    }

    /** It lives for one read, so it has no notes of its zones. */
    @Override
    boolean zoneOverlaps(int index, long minAmount, long maxAmount) {
        int first = index / ZONE_EDGES * ZONE_EDGES;
        for (int i = first; i < zoneEnd(first, cells.length / FIELDS); i++) {
            if (amount(i) >= minAmount && amount(i) <= maxAmount) {
                return true;
            }
        }
        return false;
    }

    private final class Ascending implements Source.Accounts {
        private final int size = cells.length / FIELDS;
        private int outStart;
        private int inStart;
        private int end;

        Ascending() {
            advance();
        }

        @Override
        public boolean exhausted() {
            return outStart == size;
        }

        @Override
        public long account() {
            return cells[outStart * FIELDS + ACCOUNT];
        }

        @Override
        public void parts(Direction direction, Source.Parts parts) {
            int from = direction == Direction.OUT ? outStart : inStart;
            int to = direction == Direction.OUT ? inStart : end;
            if (from < to) {
                parts.accept(SortedPile.this, from, to);
            }
        }

        @Override
        public void advance() {
            outStart = end;
            inStart = end;
            for (; end < size && cells[end * FIELDS + ACCOUNT] == account(); end++) {
                inStart += cells[end * FIELDS + KEY] < INCOMING ? 1 : 0;
            }
        }
    }
}
