package ringwatch.store.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import ringwatch.store.Memory;

/** Memory of the kind that holds runs. Its user keeps to a limit. */
final class NativeMemory implements Memory {
    /** Smaller blocks are reported together, since each report counts towards a collection. */
    private static final long REPORTED_BYTES = 1 << 20;

    private final FileMemory memory;
    private long unusedBytes;

    NativeMemory(FileMemory memory) {
        this.memory = memory;
    }

    @Override
    public MemorySegment allocate(long bytes) {
        try {
            return memory.allocatePastTheLimit(bytes);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public void onUnused(long bytes) {
        unusedBytes += bytes;
        if (unusedBytes >= REPORTED_BYTES) {
            memory.onDeleted(unusedBytes);
            unusedBytes = 0;
        }
    }
}
