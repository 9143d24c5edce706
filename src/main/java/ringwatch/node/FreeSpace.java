package ringwatch.node;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import ringwatch.base.files.Volume;
import ringwatch.pipeline.ingest.Headroom;
import ringwatch.serve.metrics.Forecast;
import ringwatch.serve.metrics.Outlook;
import ringwatch.store.EdgeStore;

/** How much more a node's volumes and memory can take before it must refuse, and how long that will last. One thread looks, and any may ask. */
final class FreeSpace {
    /** A merge writes one shard's run before its old ones go. On 32 nodes this part of the edges is about two shards. */
    private static final int MERGE_RESERVE_DIVISOR = 12;

    /** Each has its own forecast, since the one with the least room need not be the first to fill. */
    private record Watched(Volume volume, LongSupplier reserveBytes, Forecast forecast) {
        Watched(Volume volume, LongSupplier reserveBytes, long nowNanos) {
            this(volume, reserveBytes, new Forecast(nowNanos, volume.freeBytes() - reserveBytes.getAsLong()));
        }

        /** Returns what is free, with the reserve. */
        long look(long nowNanos) {
            long free = volume.freeBytes();
            forecast.note(nowNanos, free - reserveBytes.getAsLong());
            return free;
        }
    }

    private final Machine machine;
    private final EdgeStore edges;
    private final List<Watched> volumes = new ArrayList<>();
    private final Forecast memory;
    private volatile long freeDiskBytes;

    FreeSpace(Machine machine, EdgeStore edges, long nowNanos) {
        this.machine = machine;
        this.edges = edges;
        volumes.add(new Watched(
                machine.disk()::freeBytes,
                () -> Volume.RESERVE_BYTES + edges.runBytes() / MERGE_RESERVE_DIVISOR,
                nowNanos));
        machine.otherVolumes().forEach(other -> volumes.add(new Watched(other, () -> Volume.RESERVE_BYTES, nowNanos)));
        memory = new Forecast(nowNanos, lookAtMemory());
        look(nowNanos);
    }

    /** It may wait for the disk, but not for long. */
    void look(long nowNanos) {
        long least = Long.MAX_VALUE;
        for (var volume : volumes) {
            least = Math.min(least, volume.look(nowNanos));
        }
        freeDiskBytes = least;
        memory.note(nowNanos, lookAtMemory());
    }

    /** On the volume that has the least. */
    long freeDiskBytes() {
        return freeDiskBytes;
    }

    /** Empty while there is room. */
    String shortage() {
        if (volumes.stream().anyMatch(volume -> volume.forecast.freeBytes() <= 0)) {
            return Headroom.DISKS_FULL;
        }
        return memory.freeBytes() <= 0 ? "Memory is nearly full of edges" : "";
    }

    Outlook outlook() {
        double diskHours = volumes.stream()
                .mapToDouble(volume -> volume.forecast.hoursLeft())
                .min()
                .orElseThrow();
        return new Outlook(Math.max(0, memory.freeBytes()), diskHours, memory.hoursLeft());
    }

    private long lookAtMemory() {
        return machine.edgeMemoryBytes() - edges.runBytes();
    }
}
