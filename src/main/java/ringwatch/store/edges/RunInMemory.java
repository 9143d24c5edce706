package ringwatch.store.edges;

import java.lang.foreign.MemorySegment;
import java.util.List;
import ringwatch.store.FileBytes;
import ringwatch.store.Memory;

/** Writes one list as a run that has no file, in steps. */
final class RunInMemory {
    /** More than the directory, the filter and the footer of one list take, but for the checksums. */
    private static final int TRAILER_BYTES = 1024;

    private final Merge merge;
    private final MemorySegment block;
    private final RunWriter writer;
    private long filled;

    /** The merge gives one list from these sources, which hold no more than so many edges. */
    RunInMemory(Merge merge, List<Source> sources, long edges, Memory memory) {
        var room = Source.boundsOf(sources);
        this.merge = merge;
        // A byte for each edge covers the zones and the checksums.
        block = memory.allocate(new EntryLayout(room).offset(Math.toIntExact(edges)) + edges + TRAILER_BYTES);
        writer = new RunWriter(this::append, room);
    }

    static Run copyOf(byte[] run, Memory memory) {
        return open(memory.allocate(run.length).copyFrom(MemorySegment.ofArray(run)));
    }

    long bytes() {
        return block.byteSize();
    }

    /** Returns whether any edge is left. */
    boolean write(int maxEdges) {
        return writer.copy(merge, maxEdges);
    }

    Run finish() {
        writer.finish();
        return open(block.asSlice(0, filled));
    }

    private void append(MemorySegment bytes) {
        MemorySegment.copy(bytes, 0, block, filled, bytes.byteSize());
        filled += bytes.byteSize();
    }

    private static Run open(MemorySegment bytes) {
        return Run.open("a cached list", new FileBytes.InMemory(bytes));
    }
}
