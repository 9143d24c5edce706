package ringwatch.store.sequences;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.store.Compaction;
import ringwatch.store.Damaged;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Scrub;
import ringwatch.store.Table;

/** Keeps the {@link Sequences} in files, and all other facts in a keyed store. Any call may throw {@link Damaged}. */
public class SplitFactStore implements FactStore {
    private static final int SHARDS = 1 << Byte.SIZE;

    /**
     * None is part of the stored format.
     *
     * @param blockBytes before compression. Reading one fact unpacks this much
     * @param stepBytes are appended, copied or scrubbed at once
     * @param segmentBytes a file is sealed at this size
     */
    public record Sizes(int blockBytes, int stepBytes, int segmentBytes) {
        public static final Sizes USUAL = new Sizes(6 << 10, 1 << 20, 32 << 20);
    }

    private final KeyedStore keyed;
    private final SegmentDisk disk;
    private final Sizes sizes;
    private final Appender appender;
    private final AtomicReferenceArray<ShardFiles> shards = new AtomicReferenceArray<>(SHARDS);
    private final Queue<ShardFiles> dropped = new ConcurrentLinkedQueue<>();
    private final AtomicLong lastNumber = new AtomicLong();
    private final Object flushing = new Object();

    /** Deletes the files that no note names, but only once all those that are named have proved to be there. */
    public SplitFactStore(KeyedStore keyed, SegmentDisk disk, Sizes sizes, Executor background) {
        this.keyed = keyed;
        this.disk = disk;
        this.sizes = sizes;
        this.appender = new Appender(sizes.stepBytes, background, () -> all().forEach(ShardFiles::writeFullBlocks));
        for (int shard = 0; shard < SHARDS; shard++) {
            var files = empty(shard);
            shards.set(shard, files);
            keyed.readNote(shard).ifPresent(note -> files.load(disk, note));
        }
        var named = segments().map(Segment::name).collect(toSet());
        for (var name : disk.list()) {
            Segment.numberIn(name).ifPresent(number -> {
                lastNumber.accumulateAndGet(number, Math::max);
                if (!named.contains(name)) {
                    disk.delete(name);
                }
            });
        }
    }

    @Override
    public byte @Nullable [] get(int shard, Table table, byte[] key) {
        while (Sequences.TABLES.contains(table)) {
            try {
                return shards.get(shard).contents.get(table, key);
            } catch (Segment.Deleted _) {
                // The index has no such file by now.
            }
        }
        return keyed.get(shard, table, key);
    }

    @Override
    public void scan(int shard, Table table, byte[] prefix, byte[] from, Visitor visitor) {
        if (Sequences.TABLES.contains(table)) {
            new Scan(shards.get(shard).contents, table, prefix, from).run(Heads.HIGHEST, visitor);
        } else {
            keyed.scan(shard, table, prefix, from, visitor);
        }
    }

    /** The same, but that it reads no block beyond the range. */
    @Override
    public void scanNumbers(int shard, Table table, byte[] prefix, long after, long through, Visitor visitor) {
        if (!Sequences.TABLES.contains(table)) {
            keyed.scanNumbers(shard, table, prefix, after, through, visitor);
        } else if (after < through) {
            new Scan(shards.get(shard).contents, table, prefix, FactKey.of(prefix, after + 1))
                    .run(
                            Heads.of(FactKey.of(prefix, through)),
                            (key, value) -> FactKey.number(key) <= through && visitor.visit(key, value));
        }
    }

    @Override
    public void write(List<Fact> batch) {
        var others = new ArrayList<Fact>(batch.size());
        long bytes = 0;
        for (int from = 0, to = 1; from < batch.size(); from = to++) {
            var first = batch.get(from);
            while (to < batch.size()
                    && batch.get(to).shard() == first.shard()
                    && batch.get(to).table() == first.table()) {
                to++;
            }
            if (Sequences.TABLES.contains(first.table())) {
                bytes += shards.get(first.shard()).contents.addAll(batch, from, to);
            } else {
                for (int i = from; i < to; i++) {
                    others.add(batch.get(i));
                }
            }
        }
        keyed.write(others);
        appender.onAdded(bytes);
    }

    @Override
    public void writeFetched(List<Fact> page) {
        if (!page.isEmpty() && Sequences.TABLES.contains(page.getFirst().table())) {
            var files = shards.get(page.getFirst().shard());
            files.contents.addAll(page, 0, page.size());
            appender.guard(files::writeFullBlocks);
        } else {
            keyed.writeFetched(page);
        }
    }

    @Override
    public void onFetched() {
        keyed.onFetched();
    }

    /** The files reach the disk before the notes that name them, and go only after those that do not. */
    @Override
    public void flush() {
        synchronized (flushing) {
            var deletable = new ArrayList<Segment>();
            var notes = new TreeMap<Integer, byte[]>();
            appender.guard(() -> {
                for (var files = dropped.poll(); files != null; files = dropped.poll()) {
                    deletable.addAll(files.drop());
                }
                var forces = new ArrayList<Runnable>();
                IntStream.range(0, SHARDS)
                        .forEach(shard ->
                                shards.get(shard).save(forces, deletable).ifPresent(note -> notes.put(shard, note)));
                forces.forEach(Runnable::run);
                appender.requireNoFailure();
                notes.forEach(keyed::note);
                keyed.flush();
            });
            deletable.forEach(segment -> segment.deleteFrom(disk));
        }
    }

    @Override
    public Optional<byte[]> readLabel() {
        return keyed.readLabel();
    }

    @Override
    public void label(byte[] note) {
        keyed.label(note);
    }

    /** It waits for no work on the files, which go at the next flush. */
    @Override
    public void drop(int shard) {
        keyed.drop(shard);
        var fresh = empty(shard);
        fresh.contents.hasChanged = true;
        dropped.add(shards.getAndSet(shard, fresh));
    }

    @Override
    public void compact(Compaction when) {
        keyed.compact(when);
    }

    @Override
    public boolean isCompacting() {
        return keyed.isCompacting();
    }

    @Override
    public BitSet certainlyNewIds(int[] shards, byte[][] digests) {
        return keyed.certainlyNewIds(shards, digests);
    }

    @Override
    public Scrub scrub() {
        var files = new SegmentScrub(all().map(each -> each.contents).toList(), sizes.stepBytes);
        var others = keyed.scrub();
        return () -> {
            var bytes = files.step();
            return bytes.isPresent() ? bytes : others.step();
        };
    }

    @Override
    public void erase(List<Fact> gone) {
        for (var table : Sequences.TABLES) {
            var keys = new TreeMap<Integer, List<byte[]>>();
            gone.stream()
                    .filter(fact -> fact.table() == table)
                    .forEach(fact -> keys.computeIfAbsent(fact.shard(), _ -> new ArrayList<>())
                            .add(fact.key()));
            keys.forEach(
                    (shard, ofShard) -> appender.guard(() -> shards.get(shard).erase(table, ofShard)));
        }
        keyed.erase(gone.stream()
                .filter(fact -> !Sequences.TABLES.contains(fact.table()))
                .toList());
    }

    @Override
    public void eraseBelow(int shard, Table table, byte[] end) {
        if (Sequences.TABLES.contains(table)) {
            appender.guard(() -> shards.get(shard).eraseBelow(table, end));
        } else {
            keyed.eraseBelow(shard, table, end);
        }
    }

    /** A retention is set just when the disk is nearly full, so a file's worth of room is given back before more is copied. */
    @Override
    public boolean reclaim() {
        long unusedBytes = all().mapToLong(ShardFiles::unusedBytes).sum();
        boolean[] copied = {false};
        if (unusedBytes < sizes.segmentBytes) {
            appender.guard(() -> copied[0] = all().anyMatch(ShardFiles::reclaim));
        }
        if (!copied[0] && unusedBytes > 0) {
            flush();
        }
        return copied[0] || unusedBytes > 0 || keyed.reclaim();
    }

    /** About how much of the heap the indexes of blocks take. */
    protected final long indexBytes() {
        return all().mapToLong(files -> files.contents.indexBytes()).sum();
    }

    private Stream<ShardFiles> all() {
        return IntStream.range(0, SHARDS).mapToObj(shards::get);
    }

    private Stream<Segment> segments() {
        return all().flatMap(files -> files.contents.segments().stream());
    }

    private ShardFiles empty(int shard) {
        return new ShardFiles(shard, sizes, of -> Segment.create(disk, of, lastNumber.incrementAndGet()));
    }
}
