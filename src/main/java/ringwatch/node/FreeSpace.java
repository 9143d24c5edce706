package ringwatch.node;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import ringwatch.base.files.Volume;
import ringwatch.base.loop.Nanos;
import ringwatch.pipeline.ingest.Headroom;
import ringwatch.serve.metrics.Forecast;
import ringwatch.serve.metrics.Outlook;
import ringwatch.store.EdgeStore;

/** How much more a node's volumes and memory can take before it must refuse, and how long that will last. One thread looks, and any may ask. */
final class FreeSpace {
    /** A merge writes one shard's run before its old ones go. On 32 nodes this part of the edges is about two shards. */
    private static final int MERGE_RESERVE_DIVISOR = 12;

    /** Further copies leave this part of the most room that the node has had, so that taking them makes it refuse nothing. */
    private static final int MARGIN_DIVISOR = 10;

    /** The log comes first there. */
    private static final int LOG_ONLY_MARGIN_DIVISOR = 2;

    /** A copy that is called off gives its room back, and must not be begun again at once. */
    private static final int CHECKPOINTS_BEFORE_NEXT_TRY = 10;

    /** More than any cluster has. */
    private static final int MANY_SHARDS = 1000;

    /** Weighing the facts asks for the size of each of thousands of files. */
    private static final long WEIGHING_NANOS = Nanos.seconds(3);

    /** Each has its own forecast, since the one with the least room need not be the first to fill. */
    private static final class Watched {
        final Volume volume;
        private final LongSupplier reserveBytes;
        private final Forecast forecast;

        /** Above the reserve. */
        volatile long roomBytes;

        Watched(Volume volume, LongSupplier reserveBytes, long nowNanos) {
            this.volume = volume;
            this.reserveBytes = reserveBytes;
            forecast = new Forecast(nowNanos, reserveBytes.getAsLong() - volume.freeBytes());
        }

        /** Returns what is free, with the reserve. */
        long look(long nowNanos, boolean isBulk) {
            long free = volume.freeBytes();
            roomBytes = free - reserveBytes.getAsLong();
            forecast.note(nowNanos, -roomBytes, isBulk);
            return free;
        }

        double hoursLeft() {
            return forecast.hoursToFill(roomBytes);
        }
    }

    final Inflow inflow;

    private final Machine machine;
    private final EdgeStore edges;
    /** That of the edges comes first. */
    private final List<Watched> volumes = new ArrayList<>();

    // These follow only what grows with the data. The rest of a node's memory comes and goes, and is no pace.
    private final Forecast wholeEdges;
    private final Forecast coldEdges;

    private final long[] mostRoomBytes;
    private final long[] factBytes;
    private final int marginDivisor;
    private long factIndexBytes;
    private volatile long freeDiskBytes;
    private volatile long memoryUntilCold;
    private volatile long memoryUntilFull;
    private volatile boolean isTight;
    private volatile boolean takesCopies;
    private volatile boolean pausesCopies;
    private volatile boolean stoppedAFetch;

    /** By how many times its present size the graph could grow here, and leave the margins. */
    private volatile double roomToGrow;

    private long nextTryNanos;
    private long nextWeighingNanos;

    FreeSpace(Machine machine, EdgeStore edges, boolean onlyKeepsLog, long nowNanos) {
        marginDivisor = onlyKeepsLog ? LOG_ONLY_MARGIN_DIVISOR : MARGIN_DIVISOR;
        nextTryNanos = nowNanos;
        this.machine = machine;
        this.edges = edges;
        volumes.add(new Watched(
                machine.edgesVolume(),
                () -> Volume.RESERVE_BYTES + edges.runBytes() / MERGE_RESERVE_DIVISOR,
                nowNanos));
        machine.otherVolumes().forEach(other -> volumes.add(new Watched(other, () -> Volume.RESERVE_BYTES, nowNanos)));
        mostRoomBytes = new long[volumes.size()];
        factBytes = new long[volumes.size()];
        nextWeighingNanos = nowNanos;
        inflow = new Inflow(nowNanos);
        wholeEdges = new Forecast(nowNanos, edges.runBytes() + machine.factIndexBytes());
        coldEdges = new Forecast(nowNanos, edges.leastMemoryBytes() + machine.factIndexBytes());
        look(nowNanos);
    }

    /** It may wait for the disk, but not for long. */
    void look(long nowNanos) {
        boolean isBulk = inflow.wasBulk(nowNanos);
        long least = Long.MAX_VALUE;
        for (var volume : volumes) {
            least = Math.min(least, volume.look(nowNanos, isBulk));
        }
        freeDiskBytes = least;
        if (nowNanos - nextWeighingNanos >= 0) {
            Arrays.setAll(factBytes, i -> machine.factBytesOn(volumes.get(i).volume));
            factIndexBytes = machine.factIndexBytes();
            nextWeighingNanos = nowNanos + WEIGHING_NANOS;
        }
        lookAtMemory(nowNanos, isBulk);
        lookAtMargins(nowNanos);
    }

    private void lookAtMemory(long nowNanos, boolean isBulk) {
        long all = machine.edgeMemoryBytes();
        long whole = edges.runBytes();
        long least = edges.leastMemoryBytes();
        memoryUntilCold = all - whole;
        memoryUntilFull = all - least;
        wholeEdges.note(nowNanos, whole + factIndexBytes, isBulk);
        coldEdges.note(nowNanos, least + factIndexBytes, isBulk);
    }

    private void lookAtMargins(long nowNanos) {
        long spareMemory = memoryAboveMargin();
        boolean lacksMargins = aboveMargin(machine.lastingEdgeMemoryBytes()) < 0;
        double growth = ratio(spareMemory, edges.leastMemoryBytes());
        for (int i = 0; i < volumes.size(); i++) {
            long room = volumes.get(i).roomBytes;
            mostRoomBytes[i] = Math.max(mostRoomBytes[i], room);
            long margin = Math.max(Volume.RESERVE_BYTES, mostRoomBytes[i] / marginDivisor);
            long usedBytes = (i == 0 ? edges.runBytes() : 0) + factBytes[i];
            long leastMargin = mostRoomBytes[i] / MARGIN_DIVISOR;
            boolean mayUseMargin = room < margin && isWorthATrim(room, margin);
            growth = Math.min(growth, ratio(room - (mayUseMargin ? leastMargin : margin), usedBytes));
            lacksMargins = lacksMargins || room <= leastMargin || (room < margin && !mayUseMargin);
        }
        if (stoppedAFetch) {
            stoppedAFetch = false;
            nextTryNanos = nowNanos
                    + CHECKPOINTS_BEFORE_NEXT_TRY * machine.checkpointEvery().toNanos();
        }
        isTight = lacksMargins || spareMemory < 0;
        roomToGrow = growth;
        takesCopies = !isTight && nowNanos - nextTryNanos >= 0;
        pausesCopies = !lacksMargins && !takesCopies;
    }

    /** A lost copy pins the log. The trim that follows its rebuild would give the margin back, or at least double the room. */
    private boolean isWorthATrim(long room, long margin) {
        return machine.log().storedBytes() >= Math.min(margin - room, room);
    }

    private static double ratio(long roomBytes, long usedBytes) {
        return usedBytes == 0 ? MANY_SHARDS : (double) roomBytes / usedBytes;
    }

    /** Judged by the size of those that it holds. While it has its margins it tries at least one. */
    int spareShards(int held) {
        return takesCopies ? (int) Math.clamp(Math.max(1, held) * roomToGrow, 1, MANY_SHARDS) : 0;
    }

    boolean pausesCopies() {
        return pausesCopies;
    }

    /**
     * Asked before each page of a fetch, and before its edges take memory. A node that has been whole fetches only what it can spare the room for. One that needs
     * the shards in order to get ready goes on into the reserve, and if it began with nothing, to the end.
     */
    boolean stopsFetch(long memoryBytes, boolean hasBeenWhole, boolean beganEmpty) {
        inflow.onUpheaval();
        if (hasBeenWhole && (isTight || (memoryBytes > 0 && memoryBytes > memoryAboveMargin()))) {
            stoppedAFetch = true;
            return true;
        }
        return !beganEmpty && freeDiskBytes < Volume.RESERVE_BYTES / 2;
    }

    /** On the volume that has the least. */
    long freeDiskBytes() {
        return freeDiskBytes;
    }

    /** Empty while there is room. */
    String shortage() {
        if (volumes.stream().anyMatch(volume -> volume.roomBytes <= 0)) {
            return Headroom.DISKS_FULL;
        }
        return memoryUntilFull <= 0 ? "Memory is nearly full of edges" : "";
    }

    Outlook outlook() {
        double diskHours =
                volumes.stream().mapToDouble(Watched::hoursLeft).min().orElseThrow();
        return new Outlook(
                Math.max(0, memoryUntilCold),
                Math.max(0, memoryUntilFull),
                diskHours,
                wholeEdges.hoursToFill(memoryUntilCold),
                coldEdges.hoursToFill(memoryUntilFull));
    }

    private long memoryAboveMargin() {
        return aboveMargin(machine.edgeMemoryBytes());
    }

    private long aboveMargin(long memoryBytes) {
        return memoryBytes - edges.leastMemoryBytes() - memoryBytes / marginDivisor;
    }
}
