package ringwatch.store.disk;

import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One column family of an open store.
 *
 * @param filteredPrefixBytes its filters serve scans of a prefix of this length or more
 */
record Column(RocksDB db, ColumnFamilyHandle family, WriteOptions unlogged, int filteredPrefixBytes) {
    void write(WriteBatch batch) throws RocksDBException {
        db.write(unlogged, batch);
    }
}
