package ringwatch.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import ringwatch.base.model.Since;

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

    /**
     * A place in a list. An out-list runs from its earliest edge and an in-list from its latest, and refs order the edges
     * of one time in the same way. A payroll run can give millions of edges one time, so a place may lie among them.
     *
     * @param ref that of the last edge before the place, or {@link #ALL} if it lies past every edge of its time
     */
    record Cut(long time, long ref) {
        public static final long ALL = 0;

        public static Cut past(long time) {
            return new Cut(time, ALL);
        }

        /** Whether an edge lies before this place. */
        public boolean isPast(Direction direction, long edgeTime, long edgeRef) {
            if (edgeTime != time) {
                return direction == Direction.OUT ? edgeTime < time : edgeTime > time;
            }
            return ref == ALL || (direction == Direction.OUT ? edgeRef <= ref : edgeRef >= ref);
        }
    }

    /**
     * The edges of one list whose amount and time lie in these ranges, ends included.
     *
     * @param pastRef unless it is {@link #FROM_THE_FIRST}, the edges of the nearest time are left out through this ref
     * @param unwanted unless it is {@link #NOBODY}, a slice may leave out any of the edges with this key at their far end
     * @param forgottenThrough the edges at or below this position are left out. Erasing them takes many minutes
     */
    record Band(
            long account,
            Direction direction,
            long minAmount,
            long maxAmount,
            long minTime,
            long maxTime,
            long pastRef,
            long unwanted,
            @Since(7) long forgottenThrough) {
        /** So the ref of any cut serves as that of the band beyond it. */
        public static final long FROM_THE_FIRST = Cut.ALL;

        public static final long NOBODY = 0;

        public Band(long account, Direction direction, long minAmount, long maxAmount, long minTime, long maxTime) {
            this(account, direction, minAmount, maxAmount, minTime, maxTime, FROM_THE_FIRST);
        }

        public Band(
                long account,
                Direction direction,
                long minAmount,
                long maxAmount,
                long minTime,
                long maxTime,
                long pastRef) {
            this(account, direction, minAmount, maxAmount, minTime, maxTime, pastRef, NOBODY, 0);
        }

        public Band without(long farEnd) {
            return new Band(
                    account, direction, minAmount, maxAmount, minTime, maxTime, pastRef, farEnd, forgottenThrough);
        }

        public Band above(long position) {
            return position <= forgottenThrough
                    ? this
                    : new Band(account, direction, minAmount, maxAmount, minTime, maxTime, pastRef, unwanted, position);
        }

        /** The lowest that an edge in it can have. */
        public long minRef() {
            return forgottenThrough == 0 ? 0 : Ref.of(forgottenThrough + 1, 0);
        }

        public long nearTime() {
            return direction == Direction.OUT ? minTime : maxTime;
        }

        /** Whether an edge lies in it, whatever its amount and age. */
        public boolean spans(long time, long ref) {
            return time >= minTime
                    && time <= maxTime
                    && (pastRef == FROM_THE_FIRST || !new Cut(nearTime(), pastRef).isPast(direction, time, ref));
        }

        /** What is left of it beyond a place in it. */
        public Band beyond(Cut cut) {
            int step = cut.ref == Cut.ALL ? 1 : 0;
            long from = direction == Direction.OUT ? cut.time + step : minTime;
            long to = direction == Direction.OUT ? maxTime : cut.time - step;
            return new Band(account, direction, minAmount, maxAmount, from, to, cut.ref, unwanted, forgottenThrough);
        }
    }

    /**
     * A band's nearest edges: the earliest of an out-list, the latest of an in-list.
     *
     * @param edges four longs each, as a {@link Visitor} gets them, the nearest first
     * @param cut every edge of the band from its near end to this place is here, but for unwanted ones, and no other
     * @param remaining about how many lie beyond the cut. It is 0 only if no wanted one does
     */
    record Slice(long[] edges, Cut cut, long remaining) {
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
            return kept.size() == edges.length ? this : new Slice(kept.toLongArray(), cut, remaining);
        }
    }

    /** Gives at most {@code limit} edges, and always moves the cut on. It costs what it gives, whatever the list's size. */
    Slice slice(Band band, int limit, long position);

    /** Fills a selection, and returns its edges. A store reads little more than those, whatever the list's size. */
    default List<Edge> select(Selection selection, long position) {
        scan(selection.band().account(), selection.band().direction(), position, (other, amount, time, ref) -> {
            selection.offer(other, amount, time, ref);
            return !selection.isComplete();
        });
        return selection.edges();
    }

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
