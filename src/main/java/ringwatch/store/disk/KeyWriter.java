package ringwatch.store.disk;

import org.rocksdb.RocksDBException;

/** Enters keys into one column family. They come in rising order, each once. The arrays are not kept. For one thread. */
interface KeyWriter extends AutoCloseable {
    void put(byte[] key, byte[] value) throws RocksDBException;

    /** Appends to the key's value. */
    void merge(byte[] key, byte[] value) throws RocksDBException;

    /** All keys are readable when this returns. */
    void finish() throws RocksDBException;

    @Override
    default void close() {}
}
