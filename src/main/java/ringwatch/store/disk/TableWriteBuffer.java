package ringwatch.store.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import ringwatch.base.model.Keys;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Table;

/** A look-up table's facts on their way into RocksDB. Reads look here first. */
final class TableWriteBuffer extends WriteBuffer<TableWriteBuffer.Buffer> {
    static final class Buffer {
        private final @Nullable FactPages[] shards = new FactPages[Keys.MAX_SHARDS];
        private long bytes;

        void add(Fact fact) {
            var pages = shards[fact.shard()];
            if (pages == null) {
                pages = new FactPages();
                shards[fact.shard()] = pages;
            }
            pages.add(fact.key(), fact.value());
            bytes += fact.key().length + fact.value().length;
        }

        byte @Nullable [] get(int shard, byte[] key) {
            var pages = shards[shard];
            return pages == null ? null : pages.get(key);
        }
    }

    private final Table table;

    TableWriteBuffer(Database database, Table table, Sizes sizes, Executor background) {
        super(database, Family.LOOKUPS, sizes, background);
        this.table = table;
    }

    @Override
    synchronized void add(Fact fact) {
        fill(FactPages.FACT_BYTES + fact.key().length + fact.value().length).add(fact);
    }

    /** A shard's facts that have a prefix and are not below a key. A scan gets those that RocksDB may lack from here. */
    NavigableMap<byte[], byte[]> within(int shard, byte[] prefix, byte[] start) {
        if (!holdsAny()) {
            return Collections.emptyNavigableMap();
        }
        var found = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
        synchronized (this) {
            for (var pages : pagesOf(shard)) {
                pages.collect(prefix, start, found);
            }
        }
        return found;
    }

    synchronized int count(int shard) {
        return pagesOf(shard).stream().mapToInt(FactPages::size).sum();
    }

    /** The older first. */
    private List<FactPages> pagesOf(int shard) {
        var all = new ArrayList<FactPages>(2);
        for (var buffer : Arrays.asList(draining(), filling())) {
            var pages = buffer == null ? null : buffer.shards[shard];
            if (pages != null) {
                all.add(pages);
            }
        }
        return all;
    }

    @Override
    Buffer newBuffer() {
        return new Buffer();
    }

    @Override
    void write(Buffer buffer, KeyWriter out) throws RocksDBException {
        var order = new WordOrder();
        for (int shard = 0; shard < buffer.shards.length; shard++) {
            var pages = buffer.shards[shard];
            if (pages != null) {
                pages.writeTo(out, StoredKeys.stored(shard, table, FactKey.NONE), order);
            }
        }
    }

    synchronized long bytes() {
        var filling = filling();
        var draining = draining();
        return (filling == null ? 0 : filling.bytes) + (draining == null ? 0 : draining.bytes);
    }

    synchronized byte @Nullable [] get(int shard, byte[] key) {
        var filling = filling();
        var draining = draining();
        var value = filling == null ? null : filling.get(shard, key);
        return value != null || draining == null ? value : draining.get(shard, key);
    }
}
