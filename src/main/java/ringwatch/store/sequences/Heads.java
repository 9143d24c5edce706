package ringwatch.store.sequences;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A key's <em>head</em> is its first eight bytes, usually a position or a number in a feed. It is held with its top bit flipped,
 * so that heads compare as their keys do.
 */
final class Heads {
    static final long LOWEST = Long.MIN_VALUE;
    static final long HIGHEST = Long.MAX_VALUE;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private Heads() {}

    /** A shorter key counts as filled up with zeros, which keeps the order. */
    static long of(byte[] key) {
        return (long) LONG.get(key.length < Long.BYTES ? Arrays.copyOf(key, Long.BYTES) : key, 0) ^ LOWEST;
    }

    /** The highest head of any key with the prefix. */
    static long lastWith(byte[] prefix) {
        return prefix.length >= Long.BYTES ? of(prefix) : of(prefix) ^ (-1L >>> (prefix.length * Byte.SIZE));
    }

    /** A key of at least eight bytes, of which the rest are zeros. */
    static byte[] keyWith(long head, int length) {
        var key = new byte[length];
        LONG.set(key, 0, head ^ LOWEST);
        return key;
    }
}
