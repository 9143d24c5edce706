package ringwatch.store.disk;

import static ringwatch.store.disk.StoredKeys.HEADER_BYTES;
import static ringwatch.store.disk.StoredKeys.afterAllWith;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import ringwatch.store.DiskWaits;
import ringwatch.store.Facts.Visitor;

/** Goes through RocksDB's keys with a prefix, in order. For one thread. */
final class RangeReader implements AutoCloseable {
    /** The key lacks its shard and table. */
    private record Entry(byte[] key, byte[] value) {}

    private final RocksIterator iterator;
    private final byte[] prefix;

    /** It is told whether the iterator may be used again. */
    private final Consumer<Boolean> onClose;

    private byte @Nullable [] start;
    private boolean isSound = true;

    private RangeReader(RocksIterator iterator, byte[] storedPrefix, byte[] storedStart, Consumer<Boolean> onClose) {
        this.iterator = iterator;
        this.prefix = storedPrefix;
        this.start = storedStart;
        this.onClose = onClose;
    }

    static RangeReader open(Column column, byte[] storedPrefix, byte[] storedStart) {
        var end = new Slice(afterAllWith(storedPrefix));
        var options = new ReadOptions()
                .setIterateUpperBound(end)
                // A walk through a whole table would push out all that the checks read.
                .setFillCache(storedPrefix.length > HEADER_BYTES)
                .setTotalOrderSeek(storedPrefix.length < RocksSettings.FILTERED_PREFIX_BYTES)
                .setReadTier(DiskWaits.areRefused() ? ReadTier.BLOCK_CACHE_TIER : ReadTier.READ_ALL_TIER);
        var iterator = column.db().newIterator(column.family(), options);
        return new RangeReader(iterator, storedPrefix, storedStart, _ -> {
            iterator.close();
            options.close();
            end.close();
        });
    }

    /** For a prefix that is long enough for the filters, which then bounds the iterator. */
    static RangeReader reusing(IdleIterators idle, long version, byte[] storedPrefix, byte[] storedStart) {
        var iterator = idle.take(version);
        return new RangeReader(iterator, storedPrefix, storedStart, isSound -> {
            if (isSound) {
                idle.giveBack(iterator, version);
            } else {
                iterator.close();
            }
        });
    }

    /** Until the visitor has had enough. */
    void visit(Visitor visitor) throws RocksDBException {
        var fact = next();
        while (fact != null && visitor.visit(fact.key(), fact.value())) {
            fact = next();
        }
    }

    /** Null at the end, after which it must not be called again. */
    @Nullable
    private Entry next() throws RocksDBException {
        if (start != null) {
            iterator.seek(start);
            start = null;
        } else {
            iterator.next();
        }
        if (!iterator.isValid()) {
            isSound = false;
            iterator.status();
            isSound = true;
            return null;
        }
        var key = iterator.key();
        boolean hasPrefix =
                key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
        return hasPrefix ? new Entry(Arrays.copyOfRange(key, HEADER_BYTES, key.length), iterator.value()) : null;
    }

    @Override
    public void close() {
        onClose.accept(isSound);
    }
}
