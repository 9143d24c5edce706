package ringwatch.pipeline.check.mule.hubs;

import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparator;
import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import it.unimi.dsi.fastutil.longs.LongSortedSets;
import java.util.Objects;
import java.util.function.LongPredicate;

/** Edges by the key at their far end, so that a key which leads nowhere costs one step, however many edges it has. */
final class EdgesByKey {
    private static final LongComparator NEWEST_FIRST = LongComparators.OPPOSITE_COMPARATOR;

    /** About what an edge takes if its key has no other, which is the most. */
    static final int EDGE_BYTES = 100;

    private final Long2ObjectOpenHashMap<LongSortedSet> refsByKey = new Long2ObjectOpenHashMap<>();
    private final Long2LongSortedMap keysByNewestRef = new Long2LongRBTreeMap(NEWEST_FIRST);

    /** Returns whether the edge is new. Adding one twice changes nothing. */
    boolean add(long key, long ref) {
        var refs = refsByKey.get(key);
        if (refs == null) {
            // Most keys never get a second edge, and a tree for each would double the memory.
            refs = LongSortedSets.singleton(ref, NEWEST_FIRST);
        } else if (refs.contains(ref)) {
            return false;
        } else {
            keysByNewestRef.remove(refs.firstLong());
            refs = refs.size() == 1 ? new LongRBTreeSet(refs) : refs;
            refs.add(ref);
        }
        refsByKey.put(key, refs);
        keysByNewestRef.put(refs.firstLong(), key);
        return true;
    }

    /** The newest refs that the probe wants, among the keys that lead somewhere. */
    LongArrayList newest(Probe probe, LongPredicate leads) {
        var best = new LongRBTreeSet(NEWEST_FIRST);
        for (var entry : keysByNewestRef.long2LongEntrySet()) {
            if (probe.isForgotten(entry.getLongKey()) || !isAmong(best, entry.getLongKey(), probe)) {
                break;
            }
            var refs = Objects.requireNonNull(refsByKey.get(entry.getLongValue()));
            if (refs.lastLong() < probe.beforeRef() && leads.test(entry.getLongValue())) {
                offer(refs.tailSet(probe.beforeRef() - 1), best, probe);
            }
        }
        return new LongArrayList(best);
    }

    private static void offer(LongSortedSet refs, LongSortedSet best, Probe probe) {
        for (long ref : refs) {
            if (!probe.wants(ref) || !isAmong(best, ref, probe)) {
                return;
            }
            best.add(ref);
            if (best.size() > probe.maxLeads()) {
                best.remove(best.lastLong());
            }
        }
    }

    private static boolean isAmong(LongSortedSet best, long ref, Probe probe) {
        return best.size() < probe.maxLeads() || ref > best.lastLong();
    }
}
