package ringwatch.store.edges;

import static ringwatch.store.edges.CheckedBytes.BLOCK_BYTES;
import static ringwatch.store.edges.CheckedBytes.COVERED_BYTES;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;

/** Writes what {@link CheckedBytes} reads, a block at a time. */
final class CheckedOutput {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final Consumer<MemorySegment> out;
    private final byte[] buffer = new byte[COVERED_BYTES + Long.BYTES];
    private final IntArrayList checksums = new IntArrayList();
    private int buffered;
    private long flushed;

    CheckedOutput(Consumer<MemorySegment> out) {
        this.out = out;
    }

    long offset() {
        return flushed + buffered;
    }

    void write(long word) {
        write(word, Long.BYTES);
    }

    /** Writes the low bytes of a word. */
    void write(long word, int bytes) {
        WORD.set(buffer, buffered, word);
        buffered += bytes;
        if (buffered >= COVERED_BYTES) {
            flushBlock();
        }
    }

    /** Writes out the rest, and gives the checksum of every block. */
    int[] finish() {
        while (buffered > 0) {
            flushBlock();
        }
        return checksums.toIntArray();
    }

    private void flushBlock() {
        checksums.add(Checksummed.checksum(ByteBuffer.wrap(buffer, 0, Math.min(buffered, COVERED_BYTES))));
        int length = Math.min(buffered, BLOCK_BYTES);
        out.accept(MemorySegment.ofArray(buffer).asSlice(0, length));
        flushed += length;
        buffered -= length;
        System.arraycopy(buffer, length, buffer, 0, buffered);
    }
}
