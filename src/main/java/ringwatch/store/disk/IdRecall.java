package ringwatch.store.disk;

import static ringwatch.store.disk.StoredKeys.HEADER_BYTES;
import static ringwatch.store.disk.StoredKeys.firstOf;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import ringwatch.base.model.Keys;
import ringwatch.store.Ids;

/**
 * Reads the ids of earlier starts into {@link SeenIds}, shard by shard, while the store is in use. Each step looks at the store
 * anew, so no file is held in between. That misses nothing: an id of an earlier start stays under its key until it is deleted, and
 * any other entered the filter when it was added. For one thread.
 */
final class IdRecall {
    private static final int IDS_PER_STEP = 8192;

    private final Column column;
    private final IdIndex ids;
    private final LongArrayList places = new LongArrayList(IDS_PER_STEP);
    private byte[] next = firstOf(0);

    IdRecall(Column column, IdIndex ids) {
        this.column = column;
        this.ids = ids;
    }

    /** Returns whether any shard is left. A step that throws counts for nothing. */
    boolean step() throws RocksDBException {
        if (ids.knownShards() == Keys.MAX_SHARDS) {
            return false;
        }
        places.clear();
        try (var options = new ReadOptions().setFillCache(false);
                var keys = column.db().newIterator(column.family(), options)) {
            var key = new byte[HEADER_BYTES + Ids.STEM_BYTES];
            for (keys.seek(next); places.size() < IDS_PER_STEP && keys.isValid(); keys.next()) {
                keys.key(key);
                places.add(IdIndex.placeOfStored(key));
            }
            keys.status();
            if (!keys.isValid()) {
                ids.recall(places, Keys.MAX_SHARDS);
                return false;
            }
            next = keys.key();
            ids.recall(places, Byte.toUnsignedInt(next[0]));
            return true;
        }
    }
}
