package ringwatch.pipeline.check.mule.hubs;

import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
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

    /** About what a key takes with its first edge. */
    static final int EDGE_BYTES = 100;

    /** What a tree adds, with the first edge. A red-black one would take 400, for the paths that each keeps. */
    private static final int TREE_BYTES = 112;

    private static final int LATER_EDGE_BYTES = 32;

    private final Long2ObjectOpenHashMap<LongSortedSet> refsByKey = new Long2ObjectOpenHashMap<>();
    private final Long2LongSortedMap keysByNewestRef = new Long2LongRBTreeMap(NEWEST_FIRST);
    private long bytes;

    /** Adding an edge twice changes nothing. */
    void add(long key, long ref) {
        var refs = refsByKey.get(key);
        if (refs == null) {
            // Most keys never get a second edge, and a tree for each would double the memory.
            refs = LongSortedSets.singleton(ref, NEWEST_FIRST);
            bytes += EDGE_BYTES;
        } else if (refs.contains(ref)) {
            return;
        } else {
            keysByNewestRef.remove(refs.firstLong());
            if (refs.size() == 1) {
                refs = new LongAVLTreeSet(refs);
                bytes += TREE_BYTES;
            }
            refs.add(ref);
            bytes += LATER_EDGE_BYTES;
        }
        refsByKey.put(key, refs);
        keysByNewestRef.put(refs.firstLong(), key);
    }

    long bytes() {
        return bytes;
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
