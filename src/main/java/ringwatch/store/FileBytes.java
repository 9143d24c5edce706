package ringwatch.store;

import java.lang.foreign.MemorySegment;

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
}
