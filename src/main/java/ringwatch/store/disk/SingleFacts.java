package ringwatch.store.disk;

import static ringwatch.store.disk.StoredKeys.afterAllWith;
import static ringwatch.store.disk.StoredKeys.stored;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Facts.Visitor;
import ringwatch.store.Table;

/** The part of a table that RocksDB has with a key for each fact. */
record SingleFacts(Column column, Table table, Deletions deletions) {
    byte @Nullable [] get(int shard, byte[] key) throws RocksDBException {
        return column.db().get(column.family(), stored(shard, table, key));
    }

    RangeReader read(int shard, byte[] prefix, byte[] start) {
        return new RangeReader(column, stored(shard, table, prefix), stored(shard, table, start));
    }

    void scan(int shard, byte[] prefix, byte[] start, Visitor visitor) throws RocksDBException {
        try (var facts = read(shard, prefix, start)) {
            var fact = facts.next();
            while (fact != null && visitor.visit(fact.key(), fact.value())) {
                fact = facts.next();
            }
        }
    }

    /** A key above all of a shard's, which is empty if it has none. */
    byte[] end(int shard) throws RocksDBException {
        var first = stored(shard, table, FactKey.NONE);
        try (var lower = new Slice(first);
                var upper = new Slice(afterAllWith(first));
                var options = new ReadOptions()
                        .setTotalOrderSeek(true)
                        .setIterateLowerBound(lower)
                        .setIterateUpperBound(upper);
                var facts = column.db().newIterator(column.family(), options)) {
            facts.seekToLast();
            facts.status();
            if (!facts.isValid()) {
                return FactKey.NONE;
            }
            var last = facts.key();
            return FactKey.after(Arrays.copyOfRange(last, first.length, last.length));
        }
    }

    void erase(List<Fact> gone) throws RocksDBException {
        try (var deletes = new WriteBatch()) {
            for (var fact : gone) {
                deletes.delete(column.family(), stored(fact.shard(), table, fact.key()));
            }
            column.write(deletes);
        }
    }

    void eraseBelow(int shard, byte[] end) throws RocksDBException {
        var last = stored(shard, table, end);
        deletions.erase(column, stored(shard, table, FactKey.NONE), last, last);
    }
}
