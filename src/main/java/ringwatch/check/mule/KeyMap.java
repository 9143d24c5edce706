package ringwatch.check.mule;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/** A number for each key, 0 unless set. It grows in parts, so that millions of keys never rehash at once. */
final class KeyMap {
    private static final int PART_BITS = 5;

    private final Long2IntOpenHashMap[] parts = new Long2IntOpenHashMap[1 << PART_BITS];

    KeyMap() {
        Arrays.setAll(parts, _ -> new Long2IntOpenHashMap(0));
    }

    static long pair(int high, int low) {
        return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
    }

    int get(long key) {
        return partOf(key).get(key);
    }

    /** Returns the number before. */
    int put(long key, int number) {
        return partOf(key).put(key, number);
    }

    /** Returns the number before. */
    int add(long key, int more) {
        return partOf(key).addTo(key, more);
    }

    private Long2IntOpenHashMap partOf(long key) {
        return parts[(int) (HashCommon.mix(key) >>> (Long.SIZE - PART_BITS))];
    }
}
