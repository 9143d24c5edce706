package ringwatch.check.mule;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.function.LongPredicate;
import ringwatch.graph.Direction;
import ringwatch.graph.Edges;

/**
 * The keys at the far ends of a hub's edges, or those of them that hash to one of several parts. Each part takes a scan
 * of all edges, which is still far quicker than paging through them in order.
 */
record KeyPart(int parts, int part, long[] keys) {
    static KeyPart read(Edges edges, long hub, int parts, int part, long position) {
        var keys = new LongArrayList();
        for (var direction : Direction.values()) {
            edges.scan(hub, direction, position, (other, _, _, _) -> {
                if (partOf(other, parts) == part) {
                    keys.add(other);
                }
                return true;
            });
        }
        return new KeyPart(parts, part, keys.toLongArray());
    }

    boolean isLast() {
        return part == parts - 1;
    }

    /** Takes milliseconds, so it is made without the filters' lock. It never changes. */
    LongPredicate index() {
        var set = new LongOpenHashSet(keys);
        int of = parts;
        int own = part;
        return key -> partOf(key, of) == own && set.contains(key);
    }

    private static long partOf(long key, int parts) {
        return Math.unsignedMultiplyHigh(HashCommon.mix(key), parts);
    }
}
