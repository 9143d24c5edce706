package ringwatch.store;

import java.lang.foreign.MemorySegment;

/** Memory for edges that are in no file. A block stays readable for as long as it is reachable. Any thread may allocate. */
public interface Memory {
    Memory HEAP = bytes -> MemorySegment.ofArray(new byte[Math.toIntExact(bytes)]);

    MemorySegment allocate(long bytes);

    /** Blocks of this size in all are out of use, but for reads under way. */
    default void onUnused(long bytes) {}
}
