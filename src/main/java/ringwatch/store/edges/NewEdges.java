package ringwatch.store.edges;

import java.util.Arrays;
import java.util.function.IntConsumer;
import ringwatch.base.model.Invariant;
import ringwatch.store.Ref;

/**
 * The edges that all shards were given between two freezes, numbered in the order of their positions. Each links to the
 * one before it in its list. The writer appends; others read only edges that {@link RecentLists} published to them.
 */
final class NewEdges {
    /** The number of no edge. It lies below every floor. */
    static final int NONE = 0;

    private static final int OTHER = 0;
    private static final int AMOUNT = 1;
    private static final int TIME = 2;
    private static final int REF = 3;

    /** The previous edge of the list, the list's length so far, and the shard. */
    private static final int LINK = 4;

    private static final int FIELDS = 5;
    private static final int NUMBER_BITS = 28;
    private static final int MAX_NUMBER = (1 << NUMBER_BITS) - 1;
    private static final int CHUNK_EDGES = 256;

    /** Lifts a ref above every position, so that readers need no test of their own for void edges. */
    private static final long VOID = 1L << 62;

    private final int floor;
    private volatile long[][] chunks;
    private int end;

    NewEdges() {
        this(new long[1][], NONE + 1, NONE + 1);
    }

    private NewEdges(long[][] chunks, int floor, int end) {
        this.chunks = chunks;
        this.floor = floor;
        this.end = end;
    }

    /** Returns the new edge's number. */
    int append(int shard, int previous, long other, long amount, long time, long ref) {
        Invariant.check(end < MAX_NUMBER, "the recent part is frozen in time", end);
        int chunkNumber = end / CHUNK_EDGES;
        if (chunkNumber == chunks.length) {
            chunks = Arrays.copyOf(chunks, 2 * chunkNumber);
        }
        var all = chunks;
        if (all[chunkNumber] == null) {
            all[chunkNumber] = new long[CHUNK_EDGES * FIELDS];
        }
        var chunk = all[chunkNumber];
        int at = end % CHUNK_EDGES * FIELDS;
        long length = previous == NONE ? 1 : length(previous) + 1L;
        chunk[at + OTHER] = other;
        chunk[at + AMOUNT] = amount;
        chunk[at + TIME] = time;
        chunk[at + REF] = ref;
        chunk[at + LINK] = (long) shard << (2 * NUMBER_BITS) | length << NUMBER_BITS | previous;
        return end++;
    }

    /** Hides the edges of a position that is not announced yet, and names the shard of each. */
    void makeVoid(long position, IntConsumer shards) {
        for (int edge = firstAbove(position - 1); edge < end && position(edge) == position; edge++) {
            if (ref(edge) < VOID) {
                chunks[edge / CHUNK_EDGES][edge % CHUNK_EDGES * FIELDS + REF] |= VOID;
                shards.accept((int) (field(edge, LINK) >>> (2 * NUMBER_BITS)));
            }
        }
    }

    /** Once nothing more is appended: the edges above a position. They are shared, and so turn void in both. */
    NewEdges above(long position) {
        int first = firstAbove(position);
        var kept = chunks.clone();
        Arrays.fill(kept, 0, first / CHUNK_EDGES, null);
        return new NewEdges(kept, first, end);
    }

    boolean hasAtOrBelow(long position) {
        return floor < end && position(floor) <= position;
    }

    boolean hasAbove(long position) {
        return floor < end && position(end - 1) > position;
    }

    /** The lowest number held. A link below it ends a list. */
    int floor() {
        return floor;
    }

    long other(int edge) {
        return field(edge, OTHER);
    }

    long amount(int edge) {
        return field(edge, AMOUNT);
    }

    long time(int edge) {
        return field(edge, TIME);
    }

    long ref(int edge) {
        return field(edge, REF);
    }

    int previous(int edge) {
        return (int) field(edge, LINK) & MAX_NUMBER;
    }

    int length(int edge) {
        return (int) (field(edge, LINK) >>> NUMBER_BITS) & MAX_NUMBER;
    }

    private long field(int edge, int field) {
        return chunks[edge / CHUNK_EDGES][edge % CHUNK_EDGES * FIELDS + field];
    }

    private long position(int edge) {
        return Ref.position(ref(edge) & ~VOID);
    }

    private int firstAbove(long position) {
        int low = floor;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (position(middle) <= position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
