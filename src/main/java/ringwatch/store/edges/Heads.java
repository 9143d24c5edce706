package ringwatch.store.edges;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import ringwatch.store.Direction;

/** The newest edge of each list, in a hash table that one thread writes while others read it with no lock. */
final class Heads {
    private static final VarHandle CELL = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int FIRST_CELLS = 16;

    /** Pairs of an account and its two heads. The heads are written last, and are zero in a free pair. */
    private volatile long[] cells = new long[FIRST_CELLS];

    private int accounts;

    /** Gives {@link NewEdges#NONE} for a list with no edge. */
    int get(long account, Direction direction) {
        var table = cells;
        for (int at = home(table, account); ; at = next(table, at)) {
            long heads = (long) CELL.getAcquire(table, at + 1);
            if (heads == 0 || table[at] == account) {
                return (int) (heads >>> shift(direction));
            }
        }
    }

    /** The cell that {@link #get} reads first. */
    long peek(long account) {
        var table = cells;
        return table[home(table, account)];
    }

    /** Publishes the edge, and all that was written before. */
    void set(long account, Direction direction, int edge) {
        var table = cells;
        int at = placeFor(table, account);
        long before = table[at + 1];
        table[at] = account;
        long kept = before & (0xFFFF_FFFFL << shift(direction.opposite()));
        CELL.setRelease(table, at + 1, kept | (long) edge << shift(direction));
        // At most five eighths of the pairs are in use, since most reads look for an account that is not here.
        if (before == 0 && ++accounts > table.length / 16 * 5) {
            cells = doubled(table);
        }
    }

    /** In no set order: the accounts from a key on that have an edge numbered {@code floor} or higher. */
    long[] accounts(long from, int floor) {
        var table = cells;
        var found = new long[table.length / 2];
        int count = 0;
        for (int at = 0; at < table.length; at += 2) {
            long heads = (long) CELL.getAcquire(table, at + 1);
            if (Math.max((int) heads, (int) (heads >>> Integer.SIZE)) >= floor
                    && Long.compareUnsigned(table[at], from) >= 0) {
                found[count++] = table[at];
            }
        }
        return Arrays.copyOf(found, count);
    }

    private static long[] doubled(long[] table) {
        var larger = new long[2 * table.length];
        for (int from = 0; from < table.length; from += 2) {
            if (table[from + 1] != 0) {
                int to = placeFor(larger, table[from]);
                larger[to] = table[from];
                larger[to + 1] = table[from + 1];
            }
        }
        return larger;
    }

    private static int placeFor(long[] table, long account) {
        int at = home(table, account);
        while (table[at + 1] != 0 && table[at] != account) {
            at = next(table, at);
        }
        return at;
    }

    private static int home(long[] table, long account) {
        return (int) HashCommon.murmurHash3(account) & (table.length - 2);
    }

    private static int next(long[] table, int at) {
        return (at + 2) & (table.length - 2);
    }

    private static int shift(Direction direction) {
        return direction == Direction.OUT ? 0 : Integer.SIZE;
    }
}
