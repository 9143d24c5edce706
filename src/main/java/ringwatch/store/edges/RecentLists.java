package ringwatch.store.edges;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import ringwatch.store.Direction;
import ringwatch.store.Edges.Band;

/**
 * One shard's lists among some {@link NewEdges}. A short list is only a chain of links. A longer one also has {@link
 * EdgeBlock}s for all but its newest few edges. One thread adds while any read.
 */
final class RecentLists implements Recent {
    private static final int CHAIN_EDGES = 16;

    /** An edge among the arrivals, and its usual share of the heads and the blocks. */
    private static final int BYTES_PER_EDGE = 72;

    private record ListKey(long account, Direction direction) {}

    private final int shard;
    private final NewEdges arrivals;
    private final Heads heads = new Heads();
    private final Map<ListKey, EdgeBlock> blocks = new ConcurrentHashMap<>();
    private final EdgeBounds.Builder bounds = new EdgeBounds.Builder();
    private final AtomicLong edges = new AtomicLong();

    RecentLists(int shard, NewEdges arrivals) {
        this.shard = shard;
        this.arrivals = arrivals;
    }

    @Override
    public void add(long account, Direction direction, long other, long amount, long time, long ref) {
        int edge = arrivals.append(shard, heads.get(account, direction), other, amount, time, ref);
        bounds.include(amount, time, ref);
        heads.set(account, direction, edge);
        edges.setRelease(edges.getPlain() + 1);
        if (arrivals.length(edge) % CHAIN_EDGES == 0) {
            blocks.compute(new ListKey(account, direction), (_, older) -> {
                var top = EdgeBlock.stack(arrivals, edge, older);
                return top == null ? null : top.settled();
            });
        }
    }

    @Override
    public RecentLists above(long position) {
        var kept = new RecentLists(shard, arrivals.above(position));
        if (arrivals.hasAbove(position)) {
            for (long account : heads.accounts(0, kept.arrivals.floor())) {
                kept.takeOver(this, account, Direction.OUT);
                kept.takeOver(this, account, Direction.IN);
            }
        }
        return kept;
    }

    @Override
    public boolean isAmong(NewEdges some) {
        return arrivals == some;
    }

    @Override
    public long bytes() {
        return edges.get() * BYTES_PER_EDGE;
    }

    @Override
    public long peekHeads(long account) {
        return heads.peek(account);
    }

    /** The length of a list, with the edges that have since been sealed. It is kept with the newest edge. */
    @Override
    public int length(long account, Direction direction) {
        return lengthAt(heads.get(account, direction));
    }

    @Override
    public void find(long account, Direction direction, Parts parts) {
        int newest = heads.get(account, direction);
        partsOf(account, direction, newest, lengthAt(newest), parts);
    }

    @Override
    public Accounts accountsFrom(long account) {
        return new Ascending(heads.accounts(account, arrivals.floor()));
    }

    @Override
    public boolean reaches(Band band, long maxRef) {
        return bounds.reaches(band, maxRef);
    }

    @Override
    public EdgeBounds bounds() {
        return bounds.build();
    }

    private int lengthAt(int newest) {
        return newest == NewEdges.NONE ? 0 : arrivals.length(newest);
    }

    /** The blocks may be newer than the head or lag behind it. Either way the chain gives just what they lack. */
    private void partsOf(long account, Direction direction, int newest, int length, Parts parts) {
        var indexed = length < CHAIN_EDGES ? null : blocks.get(new ListKey(account, direction));
        for (var block = EdgeBlock.stack(arrivals, newest, indexed); block != null; block = block.older()) {
            parts.accept(block, 0, block.size());
        }
    }

    private void takeOver(RecentLists whole, long account, Direction direction) {
        int newest = whole.heads.get(account, direction);
        if (newest < arrivals.floor()) {
            return;
        }
        heads.set(account, direction, newest);
        var key = new ListKey(account, direction);
        var indexed = whole.blocks.get(key);
        if (indexed != null) {
            blocks.compute(key, (_, _) -> indexed.within(arrivals));
        }
        for (int edge = newest; edge >= arrivals.floor(); edge = arrivals.previous(edge)) {
            bounds.include(arrivals.amount(edge), arrivals.time(edge), arrivals.ref(edge) & Shard.MAX_REF);
            edges.incrementAndGet();
        }
    }

    /** Looks up a batch of accounts at a time, so that the cache misses overlap. */
    private final class Ascending implements Accounts {
        private static final int BATCH = 32;

        private final long[] sorted;
        private final long[] batch = new long[BATCH];
        private final int[] newest = new int[2 * BATCH];
        private final int[] lengths = new int[2 * BATCH];
        private int taken;
        private int size;
        private int current;

        Ascending(long[] accounts) {
            // With the top bit flipped, the order with sign is that of the keys without.
            Arrays.setAll(accounts, i -> accounts[i] ^ Long.MIN_VALUE);
            LongArrays.radixSort(accounts);
            sorted = accounts;
            refill();
        }

        @Override
        public boolean exhausted() {
            return size == 0;
        }

        @Override
        public long account() {
            return batch[current];
        }

        @Override
        public void parts(Direction direction, Parts parts) {
            int list = 2 * current + direction.ordinal();
            partsOf(account(), direction, newest[list], lengths[list], parts);
        }

        @Override
        public void advance() {
            if (++current == size) {
                refill();
            }
        }

        private void refill() {
            current = 0;
            size = Math.min(BATCH, sorted.length - taken);
            for (int i = 0; i < size; i++) {
                batch[i] = sorted[taken++] ^ Long.MIN_VALUE;
            }
            for (int list = 0; list < 2 * size; list++) {
                newest[list] = heads.get(batch[list / 2], list % 2 == 0 ? Direction.OUT : Direction.IN);
            }
            for (int list = 0; list < 2 * size; list++) {
                lengths[list] = lengthAt(newest[list]);
            }
        }
    }
}
