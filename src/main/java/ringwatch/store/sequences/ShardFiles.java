package ringwatch.store.sequences;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import ringwatch.base.wire.Codec;
import ringwatch.store.Table;
import ringwatch.store.edges.Checksummed;

/**
 * Changes one shard's files. Any thread may call, and this object's lock makes them take turns. Readers and the writer never take
 * it: each change goes to disk first, and then into the {@link ShardContents} in one step.
 */
final class ShardFiles {
    private static final Codec<Note> NOTE = Codec.of(Note.class);

    /** A file is copied without its dead blocks once they are this part of it. */
    private static final int BYTES_PER_DEAD_BYTE = 8;

    /**
     * All that a start needs. The blocks that are not full are here, so a file has few small ones however little each checkpoint
     * brings, and the index stays small.
     */
    private record Note(List<Segment.Saved> segments, List<Loose> loose) {}

    private record Loose(Table table, byte[] block) {}

    final ShardContents contents;
    private final int shard;
    private final SplitFactStore.Sizes sizes;
    private final IntFunction<Segment> newSegment;

    /** Out of use, and perhaps named by the note on disk. */
    private final List<Segment> unused = new ArrayList<>();

    private boolean isDropped;

    ShardFiles(int shard, SplitFactStore.Sizes sizes, IntFunction<Segment> newSegment) {
        this.contents = new ShardContents(sizes.blockBytes());
        this.shard = shard;
        this.sizes = sizes;
        this.newSegment = newSegment;
    }

    /** Before any other call. */
    void load(SegmentDisk disk, byte[] bytes) {
        var note = Checksummed.open(NOTE, bytes, "the note of the files of shard " + shard);
        for (var saved : note.segments) {
            var segment = Segment.open(disk, shard, saved);
            contents.segments.add(segment);
            Sequences.TABLES.forEach(table -> contents.loose.raiseFloor(table, segment.index.highestOf(table)));
        }
        for (var loose : note.loose) {
            var entries = new ArrayList<Block.Entry>();
            Block.decode(loose.table, loose.block).collect(Heads.LOWEST, Heads.HIGHEST, entries);
            entries.forEach(entry -> contents.loose.add(loose.table, entry.key(), entry.value()));
        }
    }

    synchronized void writeFullBlocks() {
        List<Block> full;
        synchronized (contents) {
            full = contents.loose.full();
        }
        change(full.stream().map(PackedBlock::of).toList(), List.of(), full.size());
    }

    /**
     * The note for all that was added before the call, unless the last one still holds.
     *
     * @param forces gets what must run before the note is written
     * @param deletable gets the files that may go once it is durable
     */
    synchronized Optional<byte[]> save(List<Runnable> forces, List<Segment> deletable) {
        writeFullBlocks();
        var loose = new ArrayList<Loose>();
        synchronized (contents) {
            if (!contents.hasChanged) {
                return Optional.empty();
            }
            contents.hasChanged = false;
            for (var table : Sequences.TABLES) {
                contents.loose.of(table).forEach(block -> loose.add(new Loose(table, block.encode())));
            }
        }
        deletable.addAll(unused);
        unused.clear();
        var saved = contents.segments().stream().map(each -> each.save(forces)).toList();
        return Optional.of(Checksummed.seal(NOTE, new Note(saved, loose)));
    }

    synchronized void eraseBelow(Table table, byte[] end) {
        long head = Heads.of(end);
        var places = contents.places(table, Heads.LOWEST, head, Integer.MAX_VALUE);
        var below = places.stream().filter(place -> place.highest() < head).toList();
        change(List.of(), below, 0);
        places.removeIf(place -> place.highest() < head);
        erase(table, places, key -> Arrays.compareUnsigned(key, end) < 0);
    }

    synchronized void erase(Table table, List<byte[]> keys) {
        var gone = new TreeSet<byte[]>(Arrays::compareUnsigned);
        gone.addAll(keys);
        var places = new LinkedHashSet<Place>();
        gone.forEach(key -> places.addAll(contents.places(table, Heads.of(key), Heads.of(key), 1)));
        erase(table, List.copyOf(places), gone::contains);
    }

    /** Copies a part of a file that is dead enough to the end of the newest. Returns whether there was one. */
    synchronized boolean reclaim() {
        for (var segment : contents.segments()) {
            if (!isDropped && (long) segment.index.deadBytes() * BYTES_PER_DEAD_BYTE >= segment.index.bytes()) {
                if (!segment.isSealed()) {
                    seal(segment);
                }
                var places = segment.liveFrom(0, sizes.stepBytes());
                int offset = places.getFirst().offset();
                var part = segment.read(offset, places.getLast().end() - offset);
                change(places.stream().map(place -> place.in(part, offset)).toList(), places, 0);
                return true;
            }
        }
        return false;
    }

    /** Of the files that the next note lets go. */
    synchronized long unusedBytes() {
        return unused.stream().mapToLong(segment -> segment.index.bytes()).sum();
    }

    /** Gives up all its files, and makes no more. */
    synchronized List<Segment> drop() {
        isDropped = true;
        synchronized (contents) {
            unused.addAll(contents.segments);
            contents.segments.clear();
        }
        return unused;
    }

    /** What a block has left is written as a new one. */
    private void erase(Table table, List<Place> places, Predicate<byte[]> isGone) {
        var rests = new ArrayList<PackedBlock>();
        var dead = new ArrayList<Place>();
        for (var place : places) {
            var block = place.read().unpack();
            var rest = block.without(isGone);
            if (!rest.equals(block)) {
                dead.add(place);
                if (!rest.isEmpty()) {
                    rests.add(PackedBlock.of(rest));
                }
            }
        }
        change(rests, dead, 0);
        synchronized (contents) {
            contents.loose.remove(table, isGone);
            contents.hasChanged = true;
        }
    }

    /** Appends blocks in place of dead ones, and of so many full ones. */
    private void change(List<PackedBlock> blocks, List<Place> dead, int full) {
        if (isDropped || (blocks.isEmpty() && dead.isEmpty())) {
            return;
        }
        var target = blocks.isEmpty() ? null : unsealed();
        if (target != null) {
            target.write(blocks);
        }
        synchronized (contents) {
            if (target != null) {
                if (target.index.size() == 0) {
                    contents.segments.add(target);
                }
                target.enter(blocks);
            }
            dead.forEach(place -> place.segment().index.kill(place.block()));
            contents.loose.onWritten(full);
            contents.segments.stream().filter(ShardFiles::isDead).forEach(unused::add);
            contents.segments.removeIf(ShardFiles::isDead);
            contents.hasChanged = true;
        }
        if (target != null && target.index.bytes() >= sizes.segmentBytes()) {
            seal(target);
        }
    }

    private Segment unsealed() {
        var segments = contents.segments();
        return segments.isEmpty() || segments.getLast().isSealed() ? newSegment.apply(shard) : segments.getLast();
    }

    private void seal(Segment segment) {
        segment.seal();
        synchronized (contents) {
            segment.index.trim();
            contents.hasChanged = true;
        }
    }

    private static boolean isDead(Segment segment) {
        return segment.index.deadBytes() == segment.index.bytes();
    }
}
