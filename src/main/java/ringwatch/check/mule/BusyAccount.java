package ringwatch.check.mule;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparators;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The kept answer for an account with too many edges to scan for each check: its edges by the key at their far end, and
 * those that may lead to a mule. A new edge costs one look in the filter, and a new key in the filter one look here.
 * Guarded by the lock of {@link Filters}.
 */
final class BusyAccount {
    /** The next page to read. */
    record Unread(EdgePage.Cursor from, long position) {}

    long lastUsedNotice;

    private final long readAt;
    private final LongArrayList others = new LongArrayList();
    private final LongArrayList refs = new LongArrayList();

    /** Chains the edges to one key. Edges are numbered from 1 here, and 0 ends a chain. */
    private final KeyMap lastEdge = new KeyMap();

    private final IntArrayList edgeBefore = new IntArrayList();
    private final IdentityHashMap<NearKeys, Sifted> sifted = new IdentityHashMap<>(2);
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

    Sifted siftedBy(NearKeys nearKeys) {
        return sifted.computeIfAbsent(nearKeys, Sifted::new);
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
        private int bulksSeen;

        private Sifted(NearKeys nearKeys) {
            this.nearKeys = nearKeys;
            this.arrivalsSeen = nearKeys.arrivals().size();
        }

        /** Takes up to so many steps towards knowing all, and returns whether it does. */
        boolean catchUp(int steps) {
            var arrivals = nearKeys.arrivals();
            // Going through all edges again may be the shorter way.
            if (bulksSeen < nearKeys.bulks() || (arrivals.size() - arrivalsSeen > size() && edgesSeen == size())) {
                bulksSeen = nearKeys.bulks();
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
            return unread == null && edgesSeen == size() && arrivalsSeen == arrivals.size();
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
