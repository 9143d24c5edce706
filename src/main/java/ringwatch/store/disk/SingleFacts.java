package ringwatch.store.disk;

import static ringwatch.store.disk.StoredKeys.stored;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Facts.Visitor;
import ringwatch.store.Table;

/** A table as RocksDB has it, without what is still in its write buffer. */
record SingleFacts(Column column, Table table, Deletions deletions) {
    byte @Nullable [] get(int shard, byte[] key) throws RocksDBException {
        return column.get(stored(shard, table, key));
    }

    void scan(int shard, byte[] prefix, byte[] start, Visitor visitor) throws RocksDBException {
        try (var facts = RangeReader.open(column, stored(shard, table, prefix), stored(shard, table, start))) {
            facts.visit(visitor);
        }
    }

    void erase(List<Fact> gone) throws RocksDBException {
        try (var deletes = new WriteBatch()) {
            for (var fact : gone) {
                deletes.delete(column.family(), stored(fact.shard(), table, fact.key()));
            }
            column.write(deletes);
            deletions.onDeleted();
        }
    }

    void eraseBelow(int shard, byte[] end) throws RocksDBException {
        deletions.erase(column, stored(shard, table, FactKey.NONE), stored(shard, table, end));
    }
}
