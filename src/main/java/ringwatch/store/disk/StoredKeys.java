package ringwatch.store.disk;

import java.util.Arrays;
import ringwatch.store.Table;

/** A fact's key as RocksDB has it: a byte for its shard, one for its table, and then its own. */
final class StoredKeys {
    static final int HEADER_BYTES = 2;

    private StoredKeys() {}

    static byte[] stored(int shard, Table table, byte[] key) {
        var stored = new byte[HEADER_BYTES + key.length];
        stored[0] = (byte) shard;
        stored[1] = (byte) table.ordinal();
        System.arraycopy(key, 0, stored, HEADER_BYTES, key.length);
        return stored;
    }

    static byte[] firstOf(int shard) {
        return new byte[] {(byte) shard};
    }

    /** Above every key of the shard, since no table has this number. */
    static byte[] lastOf(int shard) {
        return new byte[] {(byte) shard, -1};
    }

    /** The table's byte is never the highest, so there always is such a key. */
    static byte[] afterAllWith(byte[] storedPrefix) {
        int length = storedPrefix.length;
        while (storedPrefix[length - 1] == -1) {
            length--;
        }
        var after = Arrays.copyOf(storedPrefix, length);
        after[length - 1]++;
        return after;
    }
}
