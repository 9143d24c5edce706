package ringwatch.store.edges;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Reference;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import ringwatch.store.Damaged;
import ringwatch.store.DiskWaits;
import ringwatch.store.FileBytes;
import ringwatch.store.WouldWait;

/**
 * Bytes that are read only from a verified copy in the process's own memory, which the disk can no longer change. Either that
 * is made once, or each stretch is copied and verified as it is needed. For any thread.
 */
final class CheckedBytes implements Words {
    static final int BLOCK_BITS = 16;
    static final int BLOCK_BYTES = 1 << BLOCK_BITS;

    /** A checksum reaches one word into the next block, so a word is covered by the block in which it starts. */
    static final int COVERED_BYTES = BLOCK_BYTES + Long.BYTES;

    static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** For a reader that goes through a file in order. A larger copy could take a region of the heap to itself. */
    private static final int STREAM_BITS = 18;

    private static final int KEPT_COPIES = 7;

    /**
     * Each read of an ordinary segment fetches its class, its bounds and its scope first. The JIT knows all those of this one, so a
     * read need only be within {@link #wordStarts}.
     */
    @SuppressWarnings("restricted")
    private static final MemorySegment ALL_MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    /** The first {@code size} bytes of a file, and the checksums of their blocks. */
    record Origin(String name, FileBytes file, long size, int[] checksums) {
        /** Verifies the blocks that start in a stretch, from a copy that begins there and reaches one word further. */
        void verify(long offset, long length, MemorySegment copy) {
            for (long at = 0; at < Math.min(length, copy.byteSize()); at += BLOCK_BYTES) {
                var covered = copy.asSlice(at, Math.min(COVERED_BYTES, copy.byteSize() - at));
                if (Checksummed.checksum(covered.asByteBuffer()) != checksums[(int) ((offset + at) >>> BLOCK_BITS)]) {
                    throw wrongChecksum(offset + at);
                }
            }
        }

        Damaged wrongChecksum(long offset) {
            return new Damaged("Wrong checksum in " + name + " at byte " + offset);
        }
    }

    private record Copy(long start, MemorySegment bytes) {}

    private final Origin origin;

    /** From {@link #start} to the end. Empty if they are read from the file. */
    private final MemorySegment bytes;

    private final long start;

    /** Of {@link #bytes} if they lie outside the heap, and else 0. Such memory is freed only once it is unreachable. */
    private final long address;

    private final long wordStarts;

    /** Only if they are read from the file. Shared without a lock: at worst two threads copy the same stretch. */
    private final @Nullable Copy @Nullable [] copies;

    private final int copyBits;

    private CheckedBytes(Origin origin, MemorySegment bytes, int copyBits) {
        this.origin = origin;
        this.bytes = bytes;
        this.copyBits = copyBits;
        address = bytes.isNative() ? bytes.address() : 0;
        wordStarts = bytes.byteSize() - Long.BYTES + 1;
        start = origin.size - bytes.byteSize();
        copies = copyBits == 0 ? null : new Copy[KEPT_COPIES];
    }

    static CheckedBytes of(Origin origin) {
        if (origin.file instanceof FileBytes.InMemory(var all)) {
            var bytes = all.asSlice(0, origin.size);
            origin.verify(0, origin.size, bytes);
            return new CheckedBytes(origin, bytes, 0);
        }
        return new CheckedBytes(origin, MemorySegment.NULL, BLOCK_BITS);
    }

    /** The same file, for one reader that goes through it in order. */
    CheckedBytes stream() {
        return new CheckedBytes(origin, MemorySegment.NULL, STREAM_BITS);
    }

    /** Only the last bytes, as many as fill this room. */
    CheckedBytes endIn(MemorySegment room) {
        copy(origin.size - room.byteSize(), room);
        return new CheckedBytes(origin, room, 0);
    }

    Origin origin() {
        return origin;
    }

    boolean isInMemory() {
        return copies == null;
    }

    @Override
    public long word(long offset) {
        if (address == 0) {
            return copies == null ? bytes.get(WORD, offset - start) : wordOfFile(offset);
        }
        try {
            return ALL_MEMORY.get(WORD, address + Objects.checkIndex(offset - start, wordStarts));
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    /** Of use only to bring it into the processor's cache. An offset past the end counts as the last. */
    long peek(long offset) {
        return copies == null ? word(Math.min(offset, start + wordStarts - 1)) : 0;
    }

    /** Fills the room from the file. */
    void copy(long offset, MemorySegment room) {
        for (long done = 0; done < room.byteSize(); ) {
            var copy = copyAt(offset + done);
            long from = offset + done - copy.start;
            long length = Math.min(room.byteSize() - done, copy.bytes.byteSize() - from);
            MemorySegment.copy(copy.bytes, from, room, done, length);
            done += length;
        }
    }

    private long wordOfFile(long offset) {
        var copy = copyAt(offset);
        return copy.bytes.get(WORD, offset - copy.start);
    }

    private Copy copyAt(long offset) {
        var kept = Objects.requireNonNull(copies);
        int slot = (int) (offset >>> copyBits) % KEPT_COPIES;
        long first = offset >>> copyBits << copyBits;
        var copy = kept[slot];
        if (copy == null || copy.start != first) {
            copy = read(first);
            kept[slot] = copy;
        }
        return copy;
    }

    private Copy read(long first) {
        if (DiskWaits.areRefused()) {
            throw new WouldWait();
        }
        long length = 1L << copyBits;
        var read = origin.file.read(first, (int) Math.min(length + Long.BYTES, origin.size - first));
        origin.verify(first, length, read);
        return new Copy(first, read);
    }
}
