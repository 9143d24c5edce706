package ringwatch.store.disk;

import java.util.Arrays;
import java.util.List;
import org.rocksdb.RocksDBException;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Facts.Visitor;
import ringwatch.store.Ids;

/** The table of {@link Family#IDS}, whose keys in RocksDB are the stems. */
record IdTable(IdIndex buffer, SingleFacts stems) implements StoredTable {
    @Override
    public byte[] get(int shard, byte[] key) {
        throw new IllegalStateException("Ids are scanned");
    }

    @Override
    public void scan(int shard, byte[] prefix, byte[] start, Visitor visitor) throws RocksDBException {
        Visitor onward = (key, value) -> Arrays.compareUnsigned(key, start) < 0 || visitor.visit(key, value);
        if (prefix.length == Ids.STEM_BYTES) {
            buffer.find(shard, prefix, onward);
        } else {
            buffer.drain();
            var first = Arrays.copyOf(start, Math.min(start.length, Ids.STEM_BYTES));
            stems.scan(shard, prefix, first, IdIndex.unpacking(onward));
        }
    }

    @Override
    public void erase(List<Fact> gone) {
        throw new IllegalStateException("Ids are not erased one by one");
    }

    @Override
    public void eraseBelow(int shard, byte[] end) throws RocksDBException {
        buffer.drain();
        stems.eraseBelow(shard, end);
    }
}
