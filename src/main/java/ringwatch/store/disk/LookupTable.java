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
    /** With more of a shard's facts in the buffer, a walk through many owners would sort them for each of its pages. */
    private static final int MOST_TO_SORT = 4096;

    /** Looks in the order that a fact moves, so that none is missed. */
    @Override
    public byte @Nullable [] get(int shard, byte[] key) throws RocksDBException {
        var buffered = buffer.get(shard, key);
        return buffered != null ? buffered : stored.get(shard, key);
    }

    @Override
    public void scan(int shard, byte[] prefix, byte[] start, Visitor visitor) throws RocksDBException {
        if (prefix.length < FactPages.OWNER_BYTES && buffer.count(shard) > MOST_TO_SORT) {
            buffer.drain();
        }
        var buffered = buffer.within(shard, prefix, start);
        if (buffered.isEmpty()) {
            scanStored(shard, prefix, start, visitor);
        } else {
            var both = new Interleaving(buffered, visitor);
            scanStored(shard, prefix, start, both);
            both.finish();
        }
    }

    private void scanStored(int shard, byte[] prefix, byte[] start, Visitor visitor) throws RocksDBException {
        if (prefix.length < FactPages.OWNER_BYTES) {
            stored.scan(shard, prefix, start, visitor);
            return;
        }
        // After the look at the buffer and before the iterator is made, so that none claims a fact that it lacks.
        long version = buffer.drains() + stored.deletions().count();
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
