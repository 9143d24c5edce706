package ringwatch.store.edges;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;
import ringwatch.store.Disk;
import ringwatch.store.FileBytes;
import ringwatch.store.Scrub;

/** Verifies the runs that were in use when it began, as long as they stay so. Owned by the slow thread. */
final class RunScrub implements Scrub {
    static final int STEP_BYTES = 1 << 20;

    private final Disk disk;
    private final ShardStates shards;

    /** Only names, so that a run that is merged away can leave memory. */
    private final Queue<String> names;

    private long offset;

    private record PastTheCache(Disk disk, String name, long size) implements FileBytes {
        @Override
        public MemorySegment read(long offset, int length) {
            return disk.readUncached(name, offset, length);
        }
    }

    RunScrub(Disk disk, ShardStates shards) {
        this.disk = disk;
        this.shards = shards;
        this.names = new ArrayDeque<>(shards.runs().map(Run::name).toList());
    }

    @Override
    public OptionalLong step() {
        if (names.isEmpty()) {
            return OptionalLong.empty();
        }
        var run = shards.runs()
                .filter(one -> one.name().equals(names.element()))
                .findAny()
                .orElse(null);
        if (run == null || offset >= run.byteSize()) {
            names.remove();
            offset = 0;
            return OptionalLong.of(0);
        }
        int length = verifyStep(disk, run, offset);
        offset += STEP_BYTES;
        return OptionalLong.of(length);
    }

    /** Reads from the device, and gives how many bytes. */
    static int verifyStep(Disk disk, Run run, long offset) {
        int length = (int) Math.min(STEP_BYTES + Long.BYTES, run.byteSize() - offset);
        run.verify(offset, STEP_BYTES, disk.readUncached(run.name(), offset, length));
        if (offset + STEP_BYTES >= run.byteSize()) {
            var _ = Run.footerOf(run.name(), new PastTheCache(disk, run.name(), run.fileBytes()));
        }
        return length;
    }
}
