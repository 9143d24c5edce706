package ringwatch.store.sequences;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import ringwatch.store.Facts.Visitor;
import ringwatch.store.Table;

/**
 * Goes through one shard's table in order, a stretch of heads at a time, and gives each fact once however often it was written.
 * It holds nothing between stretches, so the visitor may do anything. For one thread.
 */
final class Scan {
    private static final Comparator<Block.Entry> BY_KEY =
            Comparator.comparing(Block.Entry::key, Arrays::compareUnsigned);

    private final ShardContents shard;
    private final Table table;
    private final byte[] prefix;
    private final byte[] start;

    /** Those of the last stretch, since a late block reaches into many. */
    private Map<Place, Block> unpacked = Map.of();

    Scan(ShardContents shard, Table table, byte[] prefix, byte[] from) {
        this.shard = shard;
        this.table = table;
        this.prefix = prefix;
        this.start = Arrays.compareUnsigned(from, prefix) > 0 ? from : prefix;
    }

    /** As far as a head, or the prefix's end. */
    void run(long highest, Visitor visitor) {
        long last = Math.min(highest, Heads.lastWith(prefix));
        for (long first = Heads.of(start); first <= last; ) {
            var entries = new ArrayList<Block.Entry>();
            long end = read(first, last, entries);
            if (!visit(entries, visitor) || end == last) {
                return;
            }
            first = end + 1;
        }
    }

    /** Gives the head at which the stretch ends. */
    private long read(long first, long last, List<Block.Entry> into) {
        while (true) {
            var stretch = shard.stretch(table, first, last);
            try {
                var blocks = new HashMap<Place, Block>();
                for (var place : stretch.places()) {
                    var known = unpacked.get(place);
                    var block = known != null ? known : place.read().unpack();
                    blocks.put(place, block);
                    block.collect(first, stretch.last(), into);
                }
                unpacked = blocks;
                into.addAll(stretch.entries());
                return stretch.last();
            } catch (Segment.Deleted _) {
                into.clear();
            }
        }
    }

    private boolean visit(List<Block.Entry> entries, Visitor visitor) {
        entries.sort(BY_KEY);
        byte[] previous = null;
        for (var entry : entries) {
            if (!Arrays.equals(entry.key(), previous)
                    && isWanted(entry.key())
                    && !visitor.visit(entry.key(), entry.value())) {
                return false;
            }
            previous = entry.key();
        }
        return true;
    }

    private boolean isWanted(byte[] key) {
        return key.length >= prefix.length
                && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)
                && Arrays.compareUnsigned(key, start) >= 0;
    }
}
