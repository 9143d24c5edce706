package ringwatch.store.disk;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import ringwatch.store.DiskWaits;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Facts.Visitor;

/**
 * A table of {@link Family#LOOKUPS}.
 *
 * @param inMemory for scans that go no further than RocksDB's own cache
 */
record LookupTable(TableWriteBuffer buffer, SingleFacts stored, IdleIterators inMemory, IdleIterators onDisk)
        implements StoredTable {
    /** Looks in the order that a fact moves, so that none is missed. */
    @Override
    public byte @Nullable [] get(int shard, byte[] key) throws RocksDBException {
        var buffered = buffer.get(shard, key);
        return buffered != null ? buffered : stored.get(shard, key);
    }

    @Override
    public void scan(int shard, byte[] prefix, byte[] start, Visitor visitor) throws RocksDBException {
        // Read first, so that an iterator never claims a fact that it lacks.
        long version = buffer.added() + stored.deletions().count();
        buffer.drain();
        if (StoredKeys.HEADER_BYTES + prefix.length < RocksSettings.FILTERED_PREFIX_BYTES) {
            stored.scan(shard, prefix, start, visitor);
            return;
        }
        try (var facts = RangeReader.reusing(
                DiskWaits.areRefused() ? inMemory : onDisk,
                version,
                StoredKeys.stored(shard, stored.table(), prefix),
                StoredKeys.stored(shard, stored.table(), start))) {
            facts.visit(visitor);
        }
    }

    @Override
    public void erase(List<Fact> gone) throws RocksDBException {
        buffer.drain();
        stored.erase(gone);
    }

    @Override
    public void eraseBelow(int shard, byte[] end) throws RocksDBException {
        buffer.drain();
        stored.eraseBelow(shard, end);
    }
}
