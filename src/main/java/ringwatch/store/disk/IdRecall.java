package ringwatch.store.disk;

import static ringwatch.store.disk.StoredKeys.stored;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/**
 * Reads the ids of earlier starts into the filter, on a third of a core. It waits until look-ups have shown that there is traffic
 * to gain from it, which also keeps it out of the way of the start. Until then the filter takes no memory.
 */
final class IdRecall {
    private static final Logger LOG = LoggerFactory.getLogger(IdRecall.class);
    private static final int IDS_PER_LOOKUP = 256;

    /** The store cannot close during a step, and the writer waits for a batch. */
    private static final int STEP_IDS = 16_384;

    private static final int BATCH_IDS = 128;

    private final Database database;
    private final Column column;
    private final long filterBytes;
    private long lookupsLeft;

    IdRecall(Database database, long filterBytes) {
        this.filterBytes = filterBytes;
        this.database = database;
        this.column = database.column(Family.IDS);
        lookupsLeft = database.call(() -> database.db.getLongProperty(column.family(), "rocksdb.estimate-num-keys"))
                / IDS_PER_LOOKUP;
    }

    /** Under the index's lock. */
    void onUnfiltered(IdIndex index) {
        if (lookupsLeft-- == 0) {
            Thread.ofPlatform().name("recall").daemon().start(() -> DutyCycle.keep(() -> true, () -> run(index)));
        }
    }

    private void run(IdIndex index) {
        try {
            index.beginFilter(new SeenIds(filterBytes));
            database.step(index::drain);
            for (int shard = 0; shard < 1 << Byte.SIZE; shard++) {
                for (var from = FactKey.NONE; from != null; ) {
                    from = step(index, shard, from);
                }
            }
            index.onSeenAll();
        } catch (RuntimeException e) {
            // Look-ups go on without the filter. If it was damage, they or the scrub meet it too.
            LOG.debug("The filter of ids stays unfinished", e);
        }
    }

    private byte @Nullable [] step(IdIndex index, int shard, byte[] from) {
        return database.<byte @Nullable []>call(() -> read(index, shard, from));
    }

    /** Gives the key to go on from, or null at the shard's end. */
    private byte @Nullable [] read(IdIndex index, int shard, byte[] from) throws RocksDBException {
        var places = new LongArrayList(BATCH_IDS);
        try (var ids =
                new RangeReader(column, stored(shard, Table.IDS, FactKey.NONE), stored(shard, Table.IDS, from))) {
            var key = ids.nextKey();
            for (int count = 0; key != null && count < STEP_IDS; count++, key = ids.nextKey()) {
                places.add(IdIndex.placeOf(shard, key));
                if (places.size() == BATCH_IDS) {
                    index.see(places);
                    places.clear();
                    DutyCycle.breathe();
                }
            }
            index.see(places);
            return key;
        }
    }
}
