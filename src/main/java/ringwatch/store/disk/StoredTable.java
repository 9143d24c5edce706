package ringwatch.store.disk;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Facts.Visitor;

/** One table in one of the layouts that RocksDB has them in. The calls are those of the fact store, from any thread. */
interface StoredTable {
    /** Where its new facts wait. */
    WriteBuffer<?> buffer();

    byte @Nullable [] get(int shard, byte[] key) throws RocksDBException;

    /** The start is not below the prefix. */
    void scan(int shard, byte[] prefix, byte[] start, Visitor visitor) throws RocksDBException;

    void erase(List<Fact> gone) throws RocksDBException;

    void eraseBelow(int shard, byte[] end) throws RocksDBException;
}
