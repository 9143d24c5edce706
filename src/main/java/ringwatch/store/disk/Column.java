package ringwatch.store.disk;

import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import ringwatch.store.DiskWaits;

/**
 * One column family of an open store.
 *
 * @param inMemory for reads that go no further than RocksDB's own cache
 */
record Column(RocksDB db, ColumnFamilyHandle family, WriteOptions unlogged, ReadOptions inMemory) {
    byte @Nullable [] get(byte[] key) throws RocksDBException {
        return DiskWaits.areRefused() ? db.get(family, inMemory, key) : db.get(family, key);
    }

    void write(WriteBatch batch) throws RocksDBException {
        db.write(unlogged, batch);
    }
}
