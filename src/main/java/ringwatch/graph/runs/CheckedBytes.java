package ringwatch.graph.runs;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import ringwatch.graph.Damaged;

/** Bytes whose blocks are each verified when first read, so that opening a file costs nothing. For any thread. */
final class CheckedBytes {
    static final int BLOCK_BITS = 16;
    static final int BLOCK_BYTES = 1 << BLOCK_BITS;

    /** A checksum reaches one word into the next block, so a word is covered by the block in which it starts. */
    static final int COVERED_BYTES = BLOCK_BYTES + Long.BYTES;

    static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final String name;
    private final MemorySegment bytes;
    private final int[] checksums;

    /** Shared without a lock: at worst two threads verify the same block. */
    private final boolean[] verified;

    CheckedBytes(String name, MemorySegment bytes, int[] checksums) {
        this.name = name;
        this.bytes = bytes;
        this.checksums = checksums;
        this.verified = new boolean[checksums.length];
    }

    long size() {
        return bytes.byteSize();
    }

    long word(long offset) {
        int block = (int) (offset >>> BLOCK_BITS);
        if (!verified[block]) {
            verify(block);
        }
        return bytes.get(WORD, offset);
    }

    /** Not verified, so of use only to bring it into the processor's cache. An offset past the end counts as the last. */
    byte peek(long offset) {
        return bytes.get(ValueLayout.JAVA_BYTE, Math.min(offset, bytes.byteSize() - 1));
    }

    /** The same bytes, with no block taken as verified. */
    CheckedBytes afresh() {
        return new CheckedBytes(name, bytes, checksums);
    }

    /** Verifies the blocks that start in a stretch, from a copy that begins there and reaches one word further. */
    void verify(long offset, int length, MemorySegment copy) {
        for (long at = 0; at < Math.min(length, copy.byteSize()); at += BLOCK_BYTES) {
            verify((int) ((offset + at) >>> BLOCK_BITS), copy.asSlice(at));
        }
    }

    private void verify(int block) {
        verify(block, bytes.asSlice((long) block << BLOCK_BITS));
        verified[block] = true;
    }

    private void verify(int block, MemorySegment fromItsStart) {
        var covered = fromItsStart.asSlice(0, Math.min(COVERED_BYTES, fromItsStart.byteSize()));
        if (Envelope.checksum(covered.asByteBuffer()) != checksums[block]) {
            throw new Damaged("Wrong checksum in " + name + " at byte " + ((long) block << BLOCK_BITS));
        }
    }
}
