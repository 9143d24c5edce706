package ringwatch.check.mule;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The kept answer for an account with too many edges to scan for each check: its edges by the key at their far end, and
 * those that may lead to a mule. A new edge costs one look in the filter, and a new key in the filter one look here.
 *
 * <p>It follows new edges from the start, and reads earlier ones only as searches need them. A hub's sketch may show that
 * none of those matters. Guarded by the lock of {@link Filters}.
 */
final class BusyAccount {
    /** The next page to read. */
    record Unread(EdgePage.Cursor from, long position) {}

    /** A look in a sketch is cheap beside keeping an edge. */
    private static final int LOOKS_IN_A_STEP = 4;

    long lastUsedNotice;

    private final long readAt;
    private final LongArrayList others = new LongArrayList();
    private final LongArrayList refs = new LongArrayList();

    /** Chains the edges to one key. Edges are numbered from 1 here, and 0 ends a chain. */
    private final KeyMap lastEdge = new KeyMap();

    private final IntArrayList edgeBefore = new IntArrayList();
    private final IdentityHashMap<NearKeys, Sifted> sifted = new IdentityHashMap<>(2);
    private final LongOpenHashSet picked = new LongOpenHashSet(0);
    private EdgePage.@Nullable Cursor unread = EdgePage.Cursor.START;

    BusyAccount(long readAt) {
        this.readAt = readAt;
    }

    int size() {
        return refs.size();
    }

    @Nullable
    Unread unread() {
        return unread == null ? null : new Unread(unread, readAt);
    }

    void addPage(EdgePage page) {
        for (int i = 0; i < page.refs().length; i++) {
            add(page.others()[i], page.refs()[i]);
        }
        unread = page.next();
    }

    void add(long other, long ref) {
        others.add(other);
        refs.add(ref);
        edgeBefore.add(lastEdge.put(other, refs.size()));
    }

    /** Adds an earlier edge out of turn. Returns whether it was not picked before. */
    boolean pick(long other, long ref) {
        boolean isNew = picked.add(ref);
        if (isNew) {
            add(other, ref);
        }
        return isNew;
    }

    Sifted siftedBy(NearKeys nearKeys) {
        return sifted.computeIfAbsent(nearKeys, Sifted::new);
    }

    /** Does nothing if those keys have been forgotten meanwhile. */
    void onPicked(NearKeys nearKeys, int arrivals) {
        var one = sifted.get(nearKeys);
        if (one != null) {
            one.onPicked(arrivals);
        }
    }

    void forget(NearKeys nearKeys) {
        sifted.remove(nearKeys);
    }

    /** The edges that one filter lets through: each ref with its key, newest first. */
    final class Sifted {
        private final NearKeys nearKeys;
        private final Long2LongSortedMap toMules = new Long2LongRBTreeMap(LongComparators.OPPOSITE_COMPARATOR);
        private final Long2LongSortedMap toNear = new Long2LongRBTreeMap(LongComparators.OPPOSITE_COMPARATOR);
        private int edgesSeen;
        private int arrivalsSeen;

        /** For each goal: no unread edge leads to an arrival below this number, or it has been picked. */
        private final int[] cleared = new int[Goal.values().length];

        /** Whether it lets keys through that are no arrivals, and whose unread edges have not been picked. */
        private boolean hasUnlisted;

        private boolean needsPicking;

        private Sifted(NearKeys nearKeys) {
            this.nearKeys = nearKeys;
            this.arrivalsSeen = nearKeys.arrivals().size();
            this.hasUnlisted = !nearKeys.isListed();
        }

        /** Takes up to so many steps towards having sifted all that is kept, and returns whether it has. */
        boolean catchUp(int steps) {
            var arrivals = nearKeys.arrivals();
            // Going through all edges again may be the shorter way.
            if (arrivals.size() - arrivalsSeen > size() && edgesSeen == size()) {
                arrivalsSeen = arrivals.size();
                edgesSeen = 0;
            }
            int left = steps;
            for (; edgesSeen < size() && left > 0; left--) {
                sift(edgesSeen++);
            }
            for (; arrivalsSeen < arrivals.size() && left > 0; left--) {
                int edge = lastEdge.get(arrivals.getLong(arrivalsSeen++));
                for (; edge > 0; edge = edgeBefore.getInt(edge - 1)) {
                    sift(edge - 1);
                }
            }
            return edgesSeen == size() && arrivalsSeen == arrivals.size();
        }

        /** Whether every edge that may reach the goal is kept. With the account's sketch, it takes steps to find out. */
        boolean lacksNone(Goal goal, @Nullable Hub own, int steps) {
            if (unread == null || own == null || !own.isRead()) {
                return unread == null;
            }
            var arrivals = nearKeys.arrivals();
            int at = goal.ordinal();
            boolean lacksOne = hasUnlisted;
            for (int left = LOOKS_IN_A_STEP * steps; !lacksOne && cleared[at] < arrivals.size() && left > 0; left--) {
                long key = arrivals.getLong(cleared[at]);
                lacksOne = own.mayTouch(key) && nearKeys.mayReach(key, goal);
                cleared[at] += lacksOne ? 0 : 1;
            }
            needsPicking |= lacksOne;
            return !lacksOne && cleared[at] == arrivals.size();
        }

        boolean needsPicking() {
            return needsPicking;
        }

        /** The unread edges that it let through when it had so many arrivals are kept now. */
        private void onPicked(int arrivals) {
            Arrays.setAll(cleared, goal -> Math.max(cleared[goal], arrivals));
            hasUnlisted = false;
            needsPicking = false;
        }

        /** Up to {@code limit} refs below the given one. Drops on its way those whose account has proved exempt. */
        LongArrayList leads(Goal goal, long beforeRef, int limit) {
            var leads = new LongArrayList();
            var edges = (goal == Goal.NEAR ? toNear : toMules)
                    .tailMap(beforeRef - 1)
                    .long2LongEntrySet()
                    .iterator();
            while (leads.size() < limit && edges.hasNext()) {
                var edge = edges.next();
                if (nearKeys.mayReach(edge.getLongValue(), goal)) {
                    leads.add(edge.getLongKey());
                } else {
                    edges.remove();
                }
            }
            return leads;
        }

        private void sift(int edge) {
            long other = others.getLong(edge);
            if (nearKeys.mayReach(other, Goal.NEAR)) {
                toNear.put(refs.getLong(edge), other);
                if (nearKeys.mayReach(other, Goal.MULE)) {
                    toMules.put(refs.getLong(edge), other);
                }
            }
        }
    }
}
