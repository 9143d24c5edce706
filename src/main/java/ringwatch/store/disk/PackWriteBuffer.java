package ringwatch.store.disk;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Table;

/**
 * One table's facts on their way into RocksDB as {@linkplain Pack packs}. A pack's key is its highest head and a number
 * that no other pack with that head has. So packs never replace each other, however a replay groups the same facts, and a
 * shard's files do not overlap.
 */
final class PackWriteBuffer extends WriteBuffer<PackWriteBuffer.Buffer> {
    /** What a fact takes in a pack beside its value, roughly. */
    private static final int FACT_BYTES = 4;

    static final class Buffer {
        private final List<Pack> packs = new ArrayList<>();
        private final @Nullable Pack[] openOfShard = new Pack[1 << Byte.SIZE];

        void add(Fact fact) {
            long head = Pack.headOf(fact.key());
            var open = openOfShard[fact.shard()];
            if (open == null || !open.takes(head)) {
                open = new Pack(fact.shard(), Pack.windowOf(head));
                openOfShard[fact.shard()] = open;
                packs.add(open);
            }
            open.add(fact.key(), fact.value());
        }

        byte @Nullable [] get(int shard, byte[] key) {
            for (var pack : packs) {
                var value = pack.shard == shard ? pack.find(key) : null;
                if (value != null) {
                    return value;
                }
            }
            return null;
        }
    }

    private final Column column;
    private final Table table;

    PackWriteBuffer(Column column, Table table, int limitBytes, Executor background) {
        super(limitBytes, background);
        this.column = column;
        this.table = table;
    }

    @Override
    synchronized void add(Fact fact) {
        fill(FACT_BYTES + fact.value().length).add(fact);
    }

    synchronized byte @Nullable [] get(int shard, byte[] key) {
        var filling = filling();
        var draining = draining();
        var value = filling == null ? null : filling.get(shard, key);
        return value != null || draining == null ? value : draining.get(shard, key);
    }

    @Override
    Buffer newBuffer() {
        return new Buffer();
    }

    /** Each put raises RocksDB's sequence number, and after a crash that is still above those of all that was kept. */
    @Override
    void store(Buffer buffer) throws RocksDBException {
        long unique = column.db().getLatestSequenceNumber();
        var out = new SliceWriter(column);
        for (var pack : buffer.packs) {
            var key = FactKey.of(FactKey.of(pack.highestHead()), unique++);
            out.put(StoredKeys.stored(pack.shard, table, key), pack.bytes());
        }
        out.flush();
    }
}
