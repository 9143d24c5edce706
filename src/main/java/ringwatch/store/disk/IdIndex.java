package ringwatch.store.disk;

import static ringwatch.store.Ids.DIGEST_BYTES;
import static ringwatch.store.Ids.STEM_BYTES;
import static ringwatch.store.disk.StoredKeys.HEADER_BYTES;

import com.esotericsoftware.kryo.io.Input;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import ringwatch.base.model.Invariant;
import ringwatch.base.wire.Codec;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Facts.Visitor;
import ringwatch.store.Table;

/**
 * The facts of {@link Table#IDS}, each a stem and a position. RocksDB has the stem as the key and appends the positions
 * to its value, so that finding them all is one {@code get}, which Bloom filters mostly answer. A stem that is certainly new is
 * put instead, since a compaction takes much longer over something to append.
 */
final class IdIndex extends WriteBuffer<IdIndex.Buffer> {
    private static final Codec<Long> POSITION = Codec.of(Long.class);
    private static final long NONE = 0;

    /** An id that does not fit a buffer's main table takes this many times the memory. */
    private static final int OTHER_WEIGHT = 16;

    /** A place is a shard and a digest. */
    private record Stem(int generation, long place) {}

    static final class Buffer {
        /** For the generation that came first, the first position of each place. Negated where the stem is certainly new. */
        private final Long2LongOpenHashMap positions;

        /** Stored after those, so that no put overwrites them. */
        private final Map<Stem, LongSet> others = new HashMap<>();

        private int generation;

        Buffer(int capacity) {
            positions = new Long2LongOpenHashMap(capacity);
        }

        /** Returns whether it went into the main table. */
        boolean add(int ofGeneration, long place, long position, boolean isNew) {
            generation = positions.isEmpty() ? ofGeneration : generation;
            if (generation == ofGeneration) {
                long other = positions.putIfAbsent(place, isNew ? -position : position);
                if (other == NONE || Math.abs(other) == position) {
                    return true;
                }
            }
            others.computeIfAbsent(new Stem(ofGeneration, place), _ -> new LongArraySet())
                    .add(position);
            return false;
        }

        void find(int ofGeneration, long place, LongSet found) {
            long position = generation == ofGeneration ? Math.abs(positions.get(place)) : NONE;
            if (position != NONE) {
                found.add(position);
            }
            if (!others.isEmpty()) {
                found.addAll(others.getOrDefault(new Stem(ofGeneration, place), LongSets.EMPTY_SET));
            }
        }
    }

    private final Column column;

    /** Guarded by the write buffer's lock. */
    private final @Nullable SeenIds seen;

    /** Likewise. */
    private final MissedIds missed = new MissedIds();

    IdIndex(Column column, @Nullable SeenIds seen, int limit, Executor background) {
        super(limit, background);
        this.column = column;
        this.seen = seen;
    }

    @Override
    synchronized void add(Fact fact) {
        Invariant.check(fact.key().length == STEM_BYTES + Long.BYTES, "an id's fact is a stem and a position");
        int generation = ByteBuffer.wrap(fact.key()).getInt();
        long place = placeOf(fact.shard(), fact.key());
        long position = FactKey.number(fact.key());
        boolean wasMissed = missed.onAdded(generation, place);
        boolean isNew = (seen != null && seen.add(place)) || wasMissed;
        if (!fill(1).add(generation, place, position, isNew)) {
            var _ = fill(OTHER_WEIGHT);
        }
    }

    /** Visits the facts of one stem, buffered or stored. */
    void find(int shard, byte[] stem, Visitor visitor) throws RocksDBException {
        int generation = ByteBuffer.wrap(stem).getInt();
        long place = placeOf(shard, stem);
        var positions = new LongArraySet();
        long added;
        // In the order that a fact moves, so that none is missed.
        synchronized (this) {
            if (seen != null && !seen.mayHave(place)) {
                return;
            }
            addBuffered(filling(), generation, place, positions);
            addBuffered(draining(), generation, place, positions);
            added = missed.added();
        }
        var stored = column.get(storedKey(generation, place));
        if (stored != null || !positions.isEmpty()) {
            visit(stem, stored == null ? FactKey.NONE : stored, positions, visitor);
        } else {
            synchronized (this) {
                missed.onMissed(generation, place, added);
            }
        }
    }

    /** Turns a visitor of facts into one of RocksDB's keys, less their header, and values. */
    static Visitor unpacking(Visitor visitor) {
        return (stem, stored) -> {
            var in = new Input(stored);
            long first = POSITION.read(in);
            return in.end()
                    ? visitor.visit(FactKey.of(stem, first), FactKey.NONE)
                    : visit(stem, stored, new LongArraySet(), visitor);
        };
    }

    @Override
    Buffer newBuffer() {
        return new Buffer(limit + limit / 4);
    }

    @Override
    void store(Buffer buffer) throws RocksDBException {
        var places = new long[buffer.positions.size()];
        var positions = new long[places.length];
        int count = 0;
        for (var entries = buffer.positions.long2LongEntrySet().fastIterator(); entries.hasNext(); count++) {
            var entry = entries.next();
            places[count] = entry.getLongKey();
            positions[count] = entry.getLongValue();
        }
        LongArrays.radixSort(places, positions);
        var out = new SliceWriter(column);
        for (int i = 0; i < count; i++) {
            var key = storedKey(buffer.generation, places[i]);
            if (positions[i] < 0) {
                out.put(key, POSITION.encode(-positions[i]));
            } else {
                out.merge(key, POSITION.encode(positions[i]));
            }
        }
        for (var other : buffer.others.entrySet()) {
            for (long position : other.getValue().toLongArray()) {
                out.merge(storedKey(other.getKey().generation, other.getKey().place), POSITION.encode(position));
            }
        }
        out.flush();
    }

    /** A replay appends a position a second time. */
    private static boolean visit(byte[] stem, byte[] stored, LongSet positions, Visitor visitor) {
        for (var in = new Input(stored); !in.end(); ) {
            positions.add((long) POSITION.read(in));
        }
        return Arrays.stream(positions.toLongArray())
                .sorted()
                .allMatch(position -> visitor.visit(FactKey.of(stem, position), FactKey.NONE));
    }

    private static void addBuffered(@Nullable Buffer buffer, int generation, long place, LongSet positions) {
        if (buffer != null) {
            buffer.find(generation, place, positions);
        }
    }

    private static long placeOf(int shard, byte[] key) {
        long place = shard;
        for (int i = Integer.BYTES; i < STEM_BYTES; i++) {
            place = place << Byte.SIZE | Byte.toUnsignedInt(key[i]);
        }
        return place;
    }

    private static byte[] storedKey(int generation, long place) {
        var key = ByteBuffer.allocate(HEADER_BYTES + STEM_BYTES)
                .put((byte) (place >>> (DIGEST_BYTES * Byte.SIZE)))
                .put((byte) Table.IDS.ordinal())
                .putInt(generation);
        for (int i = DIGEST_BYTES - 1; i >= 0; i--) {
            key.put((byte) (place >>> (i * Byte.SIZE)));
        }
        return key.array();
    }
}
