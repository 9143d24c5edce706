package ringwatch.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * Reads the edges of this node's shards, from any thread and with no lock. Accounts are keys. A read names a position,
 * which must be announced, and sees nothing above it.
 */
public interface Edges {
    /** Gets one edge: the account at its far end, and its transfer's amount, time and {@link Ref}. */
    interface Visitor {
        /** Returns whether to go on. */
        boolean visit(long other, long amountMinor, long timeMicros, long ref);
    }

    /** A scan in no set order, for one thread at a time. */
    interface Pass {
        /** Visits about so many more edges, whatever the visitor returns. Returns whether any may be left. */
        boolean advance(int edges, Visitor visitor);
    }

    /** The edges of one list whose amount and time lie in these ranges, ends included. */
    record Band(long account, Direction direction, long minAmount, long maxAmount, long minTime, long maxTime) {}

    /**
     * A band's nearest edges: the earliest of an out-list, the latest of an in-list.
     *
     * @param edges four longs each, as a {@link Visitor} gets them, the nearest first
     * @param cutTime every edge of the band from its near end through this time is here, and no other
     * @param remaining about how many lie beyond the cut. It is 0 only if none does
     */
    record Slice(long[] edges, long cutTime, long remaining) {
        public static final int STRIDE = 4;

        /** The same cut, without the edges at or below a position. */
        public Slice above(long position) {
            if (position == 0) {
                return this;
            }
            var kept = new LongArrayList(edges.length);
            for (int at = 0; at < edges.length; at += STRIDE) {
                if (Ref.position(edges[at + STRIDE - 1]) > position) {
                    kept.addElements(kept.size(), edges, at, STRIDE);
                }
            }
            return kept.size() == edges.length ? this : new Slice(kept.toLongArray(), cutTime, remaining);
        }
    }

    /** Gives about {@code limit} edges, and always moves the cut on. It costs what it gives, whatever the list's size. */
    Slice slice(Band band, int limit, long position);

    /** Says that these bands are about to be sliced. It changes nothing but speed. */
    default void prefetch(List<Band> bands) {}

    /** Visits a whole list in no set order. Returns false if the visitor stopped it. */
    boolean scan(long account, Direction direction, long position, Visitor visitor);

    /** At least the length of a list at any announced position. Cheap. */
    long degree(long account, Direction direction);

    /** Begins a scan of both of an account's lists that goes in steps. It keeps their runs in memory while it is reachable. */
    default Pass open(long account, long position) {
        return (_, visitor) -> {
            scan(account, Direction.IN, position, visitor);
            scan(account, Direction.OUT, position, visitor);
            return false;
        };
    }
}
