package ringwatch.store.disk;

import static ringwatch.store.Ids.DIGEST_BYTES;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Keys;

/**
 * Ids on their way into RocksDB. A <em>place</em> is a shard and a digest. They are appended to a bucket for the shard and the
 * digest's first bits: few enough to stay in the processor's cache, and enough to search one quickly. Not safe for threads.
 */
final class IdBuffer {
    private static final int BUCKET_BITS = 5;
    private static final int REST_BITS = DIGEST_BYTES * Byte.SIZE - BUCKET_BITS;
    private static final long REST = (1L << REST_BITS) - 1;

    /** Gets a stem's positions, which it must not keep. */
    interface Stems {
        void accept(int generation, long place, LongList positions, boolean isNew) throws RocksDBException;
    }

    /** Each has two words for an id: the generation above the rest of the digest, and the position, negated if the stem was new. */
    private final @Nullable LongArrayList[] buckets = new LongArrayList[Keys.MAX_SHARDS << BUCKET_BITS];

    private final IntSortedSet generations = new IntAVLTreeSet();

    /** {@code isNew} only if the store has certainly never had the stem. */
    void add(int generation, long place, long position, boolean isNew) {
        var bucket = buckets[bucketOf(place)];
        if (bucket == null) {
            bucket = new LongArrayList();
            buckets[bucketOf(place)] = bucket;
        }
        bucket.add(wordOf(generation, place));
        bucket.add(isNew ? -position : position);
        if (generations.add(generation)) {
            Invariant.check(generation >>> (Long.SIZE - REST_BITS) == 0, "a generation is in range", generation);
        }
    }

    void find(int generation, long place, LongSet found) {
        var bucket = buckets[bucketOf(place)];
        long word = wordOf(generation, place);
        for (int i = 0; bucket != null && i < bucket.size(); i += 2) {
            if (bucket.getLong(i) == word) {
                found.add(Math.abs(bucket.getLong(i + 1)));
            }
        }
    }

    /** By shard, generation and digest. It changes nothing, so others may look for ids meanwhile. */
    void forEachInOrder(Stems stems) throws RocksDBException {
        var order = new WordOrder();
        for (int shard = 0; shard < Keys.MAX_SHARDS; shard++) {
            for (int generation : generations.toIntArray()) {
                for (int number = shard << BUCKET_BITS; number >> BUCKET_BITS == shard; number++) {
                    var bucket = buckets[number];
                    if (bucket != null) {
                        visit(generation, (long) number << REST_BITS, bucket, order, stems);
                    }
                }
            }
        }
    }

    private static void visit(int generation, long firstPlace, LongArrayList bucket, WordOrder order, Stems stems)
            throws RocksDBException {
        var rests = new long[bucket.size() / 2];
        var signed = new long[rests.length];
        int count = 0;
        for (int i = 0; i < bucket.size(); i += 2) {
            if ((int) (bucket.getLong(i) >>> REST_BITS) == generation) {
                rests[count] = bucket.getLong(i) & REST;
                signed[count++] = bucket.getLong(i + 1);
            }
        }
        order.sort(rests, signed, 0, count);
        var positions = new LongArrayList();
        boolean isNew = false;
        for (int i = 0; i < count; i++) {
            positions.add(Math.abs(signed[i]));
            isNew |= signed[i] < 0;
            if (i + 1 == count || rests[i + 1] != rests[i]) {
                stems.accept(generation, firstPlace | rests[i], positions, isNew);
                positions.clear();
                isNew = false;
            }
        }
    }

    private static int bucketOf(long place) {
        return (int) (place >>> REST_BITS);
    }

    private static long wordOf(int generation, long place) {
        return (long) generation << REST_BITS | (place & REST);
    }
}
