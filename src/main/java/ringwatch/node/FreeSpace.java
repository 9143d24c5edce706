package ringwatch.node;

import ringwatch.pipeline.ingest.Headroom;
import ringwatch.serve.metrics.Forecast;
import ringwatch.serve.metrics.Outlook;
import ringwatch.store.EdgeStore;

/** How much more a node's disk and memory can take before it must refuse, and how long that will last. One thread looks, and any may ask. */
final class FreeSpace {
    /** For the log, the facts' compactions and what is under way when refusing begins. */
    private static final long DISK_RESERVE_BYTES = 256 << 20;

    /** A merge writes one shard's run before its old ones go. On 32 nodes this part of the edges is about two shards. */
    private static final int MERGE_RESERVE_DIVISOR = 12;

    private final Machine machine;
    private final EdgeStore edges;
    private final Forecast disk;
    private final Forecast memory;
    private volatile long freeDiskBytes;

    FreeSpace(Machine machine, EdgeStore edges, long nowNanos) {
        this.machine = machine;
        this.edges = edges;
        disk = new Forecast(nowNanos, lookAtDisk());
        memory = new Forecast(nowNanos, lookAtMemory());
    }

    /** It may wait for the disk, but not for long. */
    void look(long nowNanos) {
        disk.note(nowNanos, lookAtDisk());
        memory.note(nowNanos, lookAtMemory());
    }

    long freeDiskBytes() {
        return freeDiskBytes;
    }

    /** Empty while there is room. */
    String shortage() {
        if (disk.freeBytes() <= 0) {
            return Headroom.DISKS_FULL;
        }
        return memory.freeBytes() <= 0 ? "Memory is nearly full of edges" : "";
    }

    Outlook outlook() {
        return new Outlook(Math.max(0, memory.freeBytes()), disk.hoursLeft(), memory.hoursLeft());
    }

    private long lookAtDisk() {
        long free = machine.disk().freeBytes();
        freeDiskBytes = free;
        return free - DISK_RESERVE_BYTES - edges.runBytes() / MERGE_RESERVE_DIVISOR;
    }

    private long lookAtMemory() {
        return machine.edgeMemoryBytes() - edges.runBytes();
    }
}
