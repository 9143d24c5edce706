package ringwatch.base.wire;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Kryo's numbers of varying length, a word at a time. Kryo branches on each byte, and the lengths of amounts, times and keys are too
 * mixed for a processor to guess. A byte holds seven bits, the lowest first, and its top bit says that another follows. A ninth holds eight.
 */
public final class VarLongs {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long MORE = 0x8080_8080_8080_8080L;
    private static final int MOST_BYTES = 9;
    private static final int BITS_IN_A_WORD = 56;

    private VarLongs() {}

    /** As {@code out.writeVarLong(value, true)}. It may change the bytes just after the new position. */
    public static void write(Output out, long value) {
        byte[] bytes = out.getBuffer();
        int at = out.position();
        if (bytes.length - at < MOST_BYTES) {
            out.writeVarLong(value, true);
            return;
        }
        int fullBytes = Math.min(Long.BYTES, (Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) / 7);
        long more = MORE & ~(-1L << (4 * fullBytes) << (4 * fullBytes));
        WORD.set(bytes, at, Long.expand(value, ~MORE) | more);
        bytes[at + Long.BYTES] = (byte) (value >>> BITS_IN_A_WORD);
        out.setPosition(at + fullBytes + 1);
    }

    /** As {@code in.readVarLong(true)}. */
    public static long read(Input in) {
        int at = in.position();
        if (in.limit() - at < MOST_BYTES) {
            return in.readVarLong(true);
        }
        byte[] bytes = in.getBuffer();
        long word = (long) WORD.get(bytes, at);
        long ends = ~word & MORE;
        in.setPosition(at + Long.numberOfTrailingZeros(ends) / Byte.SIZE + 1);
        long ninth = (long) bytes[at + Long.BYTES] << BITS_IN_A_WORD;
        return Long.compress(word & (ends ^ (ends - 1)), ~MORE) | (ends == 0 ? ninth : 0);
    }

    /** As {@code out.writeVarLong(value, false)}, which is short for small numbers of either sign. */
    public static void writeSigned(Output out, long value) {
        write(out, value << 1 ^ value >> (Long.SIZE - 1));
    }

    public static long readSigned(Input in) {
        long folded = read(in);
        return folded >>> 1 ^ -(folded & 1);
    }
}
