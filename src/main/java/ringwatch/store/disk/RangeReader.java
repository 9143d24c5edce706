package ringwatch.store.disk;

import static ringwatch.store.disk.StoredKeys.HEADER_BYTES;
import static ringwatch.store.disk.StoredKeys.afterAllWith;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import ringwatch.store.DiskWaits;

/** Goes through RocksDB's keys with a prefix, in order. For one thread. */
final class RangeReader implements AutoCloseable {
    /** The key lacks its shard and table. */
    record Entry(byte[] key, byte[] value) {}

    private final Slice end;
    private final ReadOptions options;
    private final RocksIterator iterator;
    private byte @Nullable [] start;

    RangeReader(Column column, byte[] storedPrefix, byte[] storedStart) {
        end = new Slice(afterAllWith(storedPrefix));
        options = new ReadOptions()
                .setIterateUpperBound(end)
                // A walk through a whole table would push out all that the checks read.
                .setFillCache(storedPrefix.length > HEADER_BYTES)
                .setTotalOrderSeek(storedPrefix.length < RocksSettings.FILTERED_PREFIX_BYTES)
                .setReadTier(DiskWaits.areRefused() ? ReadTier.BLOCK_CACHE_TIER : ReadTier.READ_ALL_TIER);
        iterator = column.db().newIterator(column.family(), options);
        start = storedStart;
    }

    /** Null at the end, after which it must not be called again. */
    @Nullable
    Entry next() throws RocksDBException {
        if (start != null) {
            iterator.seek(start);
            start = null;
        } else {
            iterator.next();
        }
        if (!iterator.isValid()) {
            iterator.status();
            return null;
        }
        var key = iterator.key();
        return new Entry(Arrays.copyOfRange(key, HEADER_BYTES, key.length), iterator.value());
    }

    @Override
    public void close() {
        iterator.close();
        options.close();
        end.close();
    }
}
