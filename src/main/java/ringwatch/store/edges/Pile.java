package ringwatch.store.edges;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import ringwatch.store.Direction;
import ringwatch.store.Edges.Band;

/**
 * Edges of a large import, which are only heaped up until they are sealed. Adding one misses no cache, and sealing sorts them all
 * at once. The price is that a read passes over all of them, so a pile is sealed as soon as checks could meet it.
 */
final class Pile implements Recent {
    /** An edge among the arrivals, and its two words here. */
    private static final int BYTES_PER_EDGE = 56;

    private static final int CHUNK_EDGES = 512;
    private static final int FETCHED_EDGES = 128;

    private final int shard;
    private final NewEdges arrivals;
    private final EdgeBounds.Builder bounds = new EdgeBounds.Builder();

    /** Published after all else of an edge. */
    private final AtomicInteger size = new AtomicInteger();

    /** For each edge its account, and then its number among the arrivals, negated if it comes in. */
    private volatile long[][] chunks = new long[1][];

    @SuppressWarnings("unused") // Or the compiler would drop the loads.
    private long fetched;

    Pile(int shard, NewEdges arrivals) {
        this.shard = shard;
        this.arrivals = arrivals;
    }

    @Override
    public void add(long account, Direction direction, long other, long amount, long time, long ref) {
        int edge = arrivals.append(shard, NewEdges.NONE, other, amount, time, ref);
        bounds.include(amount, time, ref);
        note(account, direction == Direction.OUT ? edge : -edge);
    }

    @Override
    public Pile above(long position) {
        var kept = new Pile(shard, arrivals.above(position));
        int end = size.get();
        int first = end;
        while (first > 0 && Math.abs(numberAt(chunks, first - 1)) >= kept.arrivals.floor()) {
            first--;
        }
        for (int i = first; i < end; i++) {
            int edge = Math.abs(numberAt(chunks, i));
            kept.bounds.include(arrivals.amount(edge), arrivals.time(edge), arrivals.ref(edge) & Shard.MAX_REF);
            kept.note(accountAt(chunks, i), numberAt(chunks, i));
        }
        return kept;
    }

    @Override
    public boolean isAmong(NewEdges some) {
        return arrivals == some;
    }

    @Override
    public long bytes() {
        return (long) size.get() * BYTES_PER_EDGE;
    }

    @Override
    public long peekHeads(long account) {
        return 0;
    }

    @Override
    public int length(long account, Direction direction) {
        return 0;
    }

    @Override
    public void find(long account, Direction direction, Parts parts) {
        var list = sort(account, account);
        var lists = list.accounts();
        if (!lists.exhausted()) {
            lists.parts(direction, parts);
        }
    }

    @Override
    public Accounts accountsFrom(long account) {
        return sort(account, -1).accounts();
    }

    @Override
    public boolean reaches(Band band, long maxRef) {
        return bounds.reaches(band, maxRef);
    }

    @Override
    public EdgeBounds bounds() {
        return bounds.build();
    }

    /** The edges of the accounts from one key through another, compared without sign. */
    private SortedPile sort(long first, long last) {
        int end = size.get();
        var all = chunks;
        var found = new SortedPile.Census();
        for (int i = 0; i < end; i++) {
            if (isBetween(accountAt(all, i), first, last)) {
                found.add(accountAt(all, i));
            }
        }
        var sorted = new SortedPile.Builder(found);
        for (int i = 0; i < end && !found.isEmpty(); i++) {
            if (isBetween(accountAt(all, i), first, last)) {
                sorted.count(accountAt(all, i));
            }
        }
        sorted.endCounting();
        for (int i = 0; i < end && !found.isEmpty(); i++) {
            if (first != last && i % FETCHED_EDGES == 0) {
                fetch(all, i, Math.min(end, i + FETCHED_EDGES));
            }
            if (isBetween(accountAt(all, i), first, last)) {
                int number = numberAt(all, i);
                sorted.place(accountAt(all, i), number > 0 ? Direction.OUT : Direction.IN, arrivals, Math.abs(number));
            }
        }
        return sorted.build(bounds.build());
    }

    /** A shard's edges lie far apart among the arrivals. These loads overlap, where those of placing would follow each other. */
    private void fetch(long[][] all, int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            int edge = Math.abs(numberAt(all, i));
            sum += arrivals.other(edge) + arrivals.ref(edge);
        }
        fetched = sum;
    }

    private void note(long account, int number) {
        int index = size.getPlain();
        int chunk = index / CHUNK_EDGES;
        if (chunk == chunks.length) {
            chunks = Arrays.copyOf(chunks, 2 * chunk);
        }
        var all = chunks;
        if (all[chunk] == null) {
            all[chunk] = new long[2 * CHUNK_EDGES];
        }
        all[chunk][index % CHUNK_EDGES * 2] = account;
        all[chunk][index % CHUNK_EDGES * 2 + 1] = number;
        size.setRelease(index + 1);
    }

    private static boolean isBetween(long account, long first, long last) {
        return Long.compareUnsigned(account - first, last - first) <= 0;
    }

    private static long accountAt(long[][] chunks, int index) {
        return chunks[index / CHUNK_EDGES][index % CHUNK_EDGES * 2];
    }

    private static int numberAt(long[][] chunks, int index) {
        return (int) chunks[index / CHUNK_EDGES][index % CHUNK_EDGES * 2 + 1];
    }
}
