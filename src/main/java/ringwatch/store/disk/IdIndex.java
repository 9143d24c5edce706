package ringwatch.store.disk;

import static ringwatch.store.Ids.DIGEST_BYTES;
import static ringwatch.store.Ids.STEM_BYTES;
import static ringwatch.store.disk.StoredKeys.HEADER_BYTES;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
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
final class IdIndex extends WriteBuffer<IdBuffer> {
    private static final Codec<Long> POSITION = Codec.of(Long.class);
    private static final int ID_BYTES = 2 * Long.BYTES;

    private final Column column;

    /** Guarded by the write buffer's lock. */
    private final SeenIds seen;

    /** Likewise. */
    private final MissedIds missed = new MissedIds();

    IdIndex(Database database, SeenIds seen, Sizes sizes, Executor background) {
        super(database, Family.IDS, sizes, background);
        this.column = database.column(Family.IDS);
        this.seen = seen;
    }

    /** See {@link ringwatch.store.FactStore#certainlyNewIds}. */
    synchronized BitSet certainlyNew(int[] shards, byte[][] digests) {
        var places = new long[shards.length];
        Arrays.setAll(places, i -> placeOf(shards[i], digests[i], 0));
        return seen.lacking(places);
    }

    /** Takes stored ids into the filter. */
    synchronized void recall(LongList places) {
        places.forEach(seen::add);
    }

    /** Takes the ids among the facts. */
    synchronized void addAll(List<Fact> facts) {
        for (var fact : facts) {
            if (fact.table() == Table.IDS) {
                add(fact);
            }
        }
    }

    @Override
    synchronized void add(Fact fact) {
        Invariant.check(fact.key().length == STEM_BYTES + Long.BYTES, "an id's fact is a stem and a position");
        int generation = ByteBuffer.wrap(fact.key()).getInt();
        long place = placeOf(fact.shard(), fact.key());
        long position = FactKey.number(fact.key());
        boolean wasMissed = missed.onAdded(generation, place);
        boolean isNew = seen.add(place) || wasMissed;
        fill(ID_BYTES).add(generation, place, position, isNew);
    }

    /** Visits the facts of one stem, buffered or stored. */
    void find(int shard, byte[] stem, Visitor visitor) throws RocksDBException {
        int generation = ByteBuffer.wrap(stem).getInt();
        long place = placeOf(shard, stem);
        var positions = new LongArraySet();
        long added;
        // In the order that a fact moves, so that none is missed.
        synchronized (this) {
            if (!seen.mayHave(place)) {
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
    IdBuffer newBuffer() {
        return new IdBuffer();
    }

    @Override
    void write(IdBuffer buffer, KeyWriter out) throws RocksDBException {
        var value = new Output(Long.BYTES, -1);
        buffer.forEachInOrder((generation, place, positions, isNew) -> {
            value.reset();
            for (int i = 0; i < positions.size(); i++) {
                POSITION.write(value, positions.getLong(i));
            }
            if (isNew) {
                out.put(storedKey(generation, place), value.toBytes());
            } else {
                out.merge(storedKey(generation, place), value.toBytes());
            }
        });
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

    private static void addBuffered(@Nullable IdBuffer buffer, int generation, long place, LongSet positions) {
        if (buffer != null) {
            buffer.find(generation, place, positions);
        }
    }

    private static int shardOf(long place) {
        return (int) (place >>> (DIGEST_BYTES * Byte.SIZE));
    }

    static long placeOfStored(byte[] storedKey) {
        return placeOf(Byte.toUnsignedInt(storedKey[0]), storedKey, HEADER_BYTES + Integer.BYTES);
    }

    private static long placeOf(int shard, byte[] key) {
        return placeOf(shard, key, Integer.BYTES);
    }

    private static long placeOf(int shard, byte[] bytes, int digestOffset) {
        long place = shard;
        for (int i = 0; i < DIGEST_BYTES; i++) {
            place = place << Byte.SIZE | Byte.toUnsignedInt(bytes[digestOffset + i]);
        }
        return place;
    }

    private static byte[] storedKey(int generation, long place) {
        var key = ByteBuffer.allocate(HEADER_BYTES + STEM_BYTES)
                .put((byte) shardOf(place))
                .put((byte) Table.IDS.ordinal())
                .putInt(generation);
        for (int i = DIGEST_BYTES - 1; i >= 0; i--) {
            key.put((byte) (place >>> (i * Byte.SIZE)));
        }
        return key.array();
    }
}
