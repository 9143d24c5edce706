package ringwatch.store.sequences;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Table;

/**
 * What readers see of one shard's sequences. This object's lock guards it all, with the segments' indexes, and is never held
 * while the disk works. Any thread may call.
 */
final class ShardContents {
    /** A late block may span many others, and seldom has what is wanted. */
    private static final Comparator<Place> NARROWEST_FIRST =
            (one, other) -> Long.compareUnsigned(one.highest() - one.lowest(), other.highest() - other.lowest());

    /** All of a table's facts from some head through {@code last} are among the entries, or in the blocks at the places. */
    record Stretch(long last, List<Block.Entry> entries, List<Place> places) {}

    final LooseBlocks loose;

    /** The oldest first. Only the last may be unsealed. */
    final List<Segment> segments = new ArrayList<>();

    /** Since the shard's note was last written. */
    boolean hasChanged;

    ShardContents(int blockBytes) {
        loose = new LooseBlocks(blockBytes);
    }

    /** Takes a range of the facts, and gives about their bytes. */
    synchronized long addAll(List<Fact> facts, int from, int to) {
        long bytes = 0;
        for (int i = from; i < to; i++) {
            var fact = facts.get(i);
            loose.add(fact.table(), fact.key(), fact.value());
            bytes += Block.FACT_BYTES + fact.value().length;
        }
        hasChanged = true;
        return bytes;
    }

    /** Throws {@link Segment.Deleted} if it must be asked again. */
    byte @Nullable [] get(Table table, byte[] key) {
        long head = Heads.of(key);
        List<Place> places;
        synchronized (this) {
            var value = loose.find(table, head, key);
            if (value != null) {
                return value;
            }
            places = places(table, head, head, 1);
        }
        places.sort(NARROWEST_FIRST);
        for (var place : places) {
            var value = place.read().unpack().find(head, key);
            if (value != null) {
                return value;
            }
        }
        return null;
    }

    /** The first part of a range of heads. It ends with the block that ends first, so it needs at most one of each chain. */
    synchronized Stretch stretch(Table table, long first, long last) {
        var places = places(table, first, last, 1);
        var blocks = loose.of(table);
        long nearest = last;
        for (var place : places) {
            nearest = Math.min(nearest, place.highest());
        }
        for (var block : blocks) {
            nearest = block.highest() < first ? nearest : Math.min(nearest, block.highest());
        }
        long end = nearest;
        places.removeIf(place -> place.lowest() > end);
        var entries = new ArrayList<Block.Entry>();
        blocks.forEach(block -> block.collect(first, end, entries));
        return new Stretch(end, entries, places);
    }

    /** As {@link BlockIndex#find}, in all files. */
    synchronized List<Place> places(Table table, long first, long last, int mostInChain) {
        var places = new ArrayList<Place>(2);
        for (var segment : segments) {
            segment.index.find(table, first, last, mostInChain, block -> places.add(segment.place(block)));
        }
        return places;
    }

    synchronized long indexBytes() {
        return segments.stream().mapToLong(segment -> segment.index.size()).sum() * BlockIndex.BYTES_PER_BLOCK;
    }

    synchronized List<Segment> segments() {
        return List.copyOf(segments);
    }

    synchronized List<Place> liveFrom(Segment segment, int block, int bytes) {
        return segment.liveFrom(block, bytes);
    }
}
