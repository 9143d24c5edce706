package ringwatch.store.disk;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksIterator;

/**
 * One table's iterators between short scans. Making one opens each of level 0's two dozen files, which takes longer than the scan. It
 * shows the store as it was then, so it serves again only while the table has the same <i>version</i>. Any thread may call.
 */
final class IdleIterators {
    private record Idle(RocksIterator iterator, long version) {}

    private final Column column;
    private final ReadOptions options;

    /** No more than were ever in use at once. */
    private final Deque<Idle> idle = new ConcurrentLinkedDeque<>();

    IdleIterators(Column column, ReadOptions options) {
        this.column = column;
        this.options = options;
    }

    /** All of that version must be in RocksDB. */
    RocksIterator take(long version) {
        for (var next = idle.poll(); next != null; next = idle.poll()) {
            if (next.version == version) {
                return next.iterator;
            }
            next.iterator.close();
        }
        return column.db().newIterator(column.family(), options);
    }

    void giveBack(RocksIterator iterator, long version) {
        idle.push(new Idle(iterator, version));
    }

    /** They keep the memtables and files of their day from being freed. */
    void closeAll() {
        for (var next = idle.poll(); next != null; next = idle.poll()) {
            next.iterator.close();
        }
    }
}
