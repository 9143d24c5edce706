package ringwatch.store;

import java.lang.foreign.MemorySegment;
import java.util.function.Supplier;

/** A finished file's bytes, for any thread. They stay readable after it is deleted, for as long as this is reachable. */
public interface FileBytes {
    /** A private copy of the whole file. */
    record InMemory(MemorySegment all) implements FileBytes {
        @Override
        public long size() {
            return all.byteSize();
        }

        @Override
        public MemorySegment read(long offset, int length) {
            return all.asSlice(offset, length);
        }
    }

    long size();

    /** A part, which the disk can no longer change. Throws {@link Damaged} if the disk does not give it. */
    MemorySegment read(long offset, int length);

    /**
     * The same in two steps. The device works on all the reads that a thread has begun before it asks for the first result.
     *
     * @param onRequest runs unless the read joins one that was begun before
     */
    default Supplier<MemorySegment> begin(long offset, int length, Runnable onRequest) {
        onRequest.run();
        return () -> read(offset, length);
    }

    /** For its only user, who need not wait for the garbage collector. */
    default void close() {}
}
