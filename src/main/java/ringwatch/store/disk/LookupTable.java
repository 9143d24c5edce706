package ringwatch.store.disk;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Facts.Visitor;

/** A table of {@link Family#LOOKUPS}. */
record LookupTable(TableWriteBuffer buffer, SingleFacts stored) implements StoredTable {
    /** Looks in the order that a fact moves, so that none is missed. */
    @Override
    public byte @Nullable [] get(int shard, byte[] key) throws RocksDBException {
        var buffered = buffer.get(shard, key);
        return buffered != null ? buffered : stored.get(shard, key);
    }

    @Override
    public void scan(int shard, byte[] prefix, byte[] start, Visitor visitor) throws RocksDBException {
        buffer.drain();
        stored.scan(shard, prefix, start, visitor);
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
