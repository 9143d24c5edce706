package ringwatch.store.edges;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import ringwatch.store.Damaged;
import ringwatch.store.FileBytes;

/**
 * Bytes that are read only from a verified copy in the process's own memory, which the disk can no longer change. That is
 * the whole file, unless it did not fit: then each block is copied and verified as it is needed. For any thread.
 */
final class CheckedBytes {
    static final int BLOCK_BITS = 16;
    static final int BLOCK_BYTES = 1 << BLOCK_BITS;
    /** A checksum reaches one word into the next block, so a word is covered by the block in which it starts. */
    static final int COVERED_BYTES = BLOCK_BYTES + Long.BYTES;

    static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private static final int CACHED_BLOCKS = 7;

    private record Copy(int block, MemorySegment bytes) {}

    private final String name;
    private final FileBytes file;
    private final long size;
    /** Empty unless the file is in memory. */
    private final MemorySegment bytes;

    private final int[] checksums;
    /** Only for a file that is not in memory. Shared without a lock: at worst two threads copy the same block. */
    private final @Nullable Copy @Nullable [] cache;

    /** The first {@code size} bytes of a file. */
    CheckedBytes(String name, FileBytes file, long size, int[] checksums) {
        this.name = name;
        this.file = file;
        this.size = size;
        this.checksums = checksums;
        if (file instanceof FileBytes.InMemory(var all)) {
            bytes = all.asSlice(0, size);
            cache = null;
            verify(0, size, bytes);
        } else {
            bytes = MemorySegment.NULL;
            cache = new Copy[CACHED_BLOCKS];
        }
    }

    long size() {
        return size;
    }

    long word(long offset) {
        return cache == null
                ? bytes.get(WORD, offset)
                : copyOf((int) (offset >>> BLOCK_BITS), cache).get(WORD, offset & (BLOCK_BYTES - 1));
    }

    /** Not verified, so of use only to bring it into the processor's cache. An offset past the end counts as the last. */
    byte peek(long offset) {
        return cache == null ? bytes.get(ValueLayout.JAVA_BYTE, Math.min(offset, size - 1)) : 0;
    }

    /** Verifies the blocks that start in a stretch, from a copy that begins there and reaches one word further. */
    void verify(long offset, long length, MemorySegment copy) {
        for (long at = 0; at < Math.min(length, copy.byteSize()); at += BLOCK_BYTES) {
            if (Checksummed.checksum(covered(copy, at).asByteBuffer())
                    != checksums[(int) ((offset + at) >>> BLOCK_BITS)]) {
                throw new Damaged("Wrong checksum in " + name + " at byte " + (offset + at));
            }
        }
    }

    private MemorySegment copyOf(int block, @Nullable Copy[] copies) {
        var copy = copies[block % CACHED_BLOCKS];
        if (copy == null || copy.block != block) {
            long offset = (long) block << BLOCK_BITS;
            copy = new Copy(block, file.read(offset, (int) Math.min(COVERED_BYTES, size - offset)));
            verify(offset, BLOCK_BYTES, copy.bytes);
            copies[block % CACHED_BLOCKS] = copy;
        }
        return copy.bytes;
    }

    private static MemorySegment covered(MemorySegment all, long offset) {
        return all.asSlice(offset, Math.min(COVERED_BYTES, all.byteSize() - offset));
    }
}
