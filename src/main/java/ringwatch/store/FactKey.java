package ringwatch.store;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Builds the keys of facts from parts that sort as their values do. */
public final class FactKey {
    public static final byte[] NONE = {};

    private FactKey() {}

    public static byte[] of(long number) {
        return of(NONE, number);
    }

    public static byte[] of(byte[] prefix, long number) {
        return ByteBuffer.allocate(prefix.length + Long.BYTES)
                .put(prefix)
                .putLong(number)
                .array();
    }

    /** The number that a key ends in. */
    public static long number(byte[] key) {
        return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
    }

    /** The lowest key above the given one. */
    public static byte[] after(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }
}
