package ringwatch.node;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.List;
import ringwatch.base.files.Volume;
import ringwatch.base.loop.Loop;
import ringwatch.base.memory.HeapAccount;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Transport;
import ringwatch.pipeline.check.lists.CacheLimits;
import ringwatch.pipeline.write.ShardPages;
import ringwatch.store.Disk;
import ringwatch.store.FactStore;

/** All that a node needs from the world. Production gives threads, sockets and files; the simulator gives fakes. */
public interface Machine {
    /**
     * A new loop. The writer's is named {@code write}. {@code front} and {@code check-sockets} may share the threads on which the
     * transport reads and writes their frames.
     */
    Loop loop(String name);

    /** How many loops should run checks that have a deadline. */
    int checkLoops();

    /** How many reads for checks may wait for the disk at once. */
    default int diskLoops() {
        return 1;
    }

    Transport transport();

    ReplicatedLog log();

    Disk disk();

    FactStore facts();

    default Volume edgesVolume() {
        return disk()::freeBytes;
    }

    /** Where the facts and the log lie, which need not be where the edges do. */
    List<Volume> otherVolumes();

    /** What the facts take on one of the volumes. It may wait for the disk. */
    default long factBytesOn(Volume volume) {
        return 0;
    }

    /** The wall clock, which may jump. It only dates things. */
    long wallMicros();

    /** A number that no other start of any node gets. */
    long incarnation();

    /** Adds what its threads and sockets cost to the node's metrics. */
    default void showCosts(PrometheusRegistry registry) {}

    default Pace pace() {
        return Pace.PROMPT;
    }

    /** From so many transfers a second for each node on, there is a {@link Rush}. */
    default int rushRate() {
        return Integer.MAX_VALUE;
    }

    /** How much of the log may wait in memory for the writer. */
    default long maxBacklogBytes() {
        return 32 << 20;
    }

    /** How many entries the log may keep for archives that are behind. */
    default long entriesForArchives() {
        return 10_000_000;
    }

    /** How much heap the newest edges may take before a checkpoint is due. */
    default long recentBytesToSeal() {
        return 96 << 20;
    }

    /** Whether history goes in parcels. They cost each node its cached lists and dead ends, which only a large import with the cluster to itself can afford. */
    default boolean wantsParcels(boolean isLargeImportAlone) {
        return isLargeImportAlone;
    }

    default ShardPages.Size pageSize() {
        return ShardPages.Size.USUAL;
    }

    /** The same one at each call. */
    HeapAccount heap();

    default boolean isHeapNearlyFull() {
        return false;
    }

    /** From any thread: whether files that were set aside must go before any more is fetched. */
    default boolean awaitsRoom() {
        return false;
    }

    /** The memory that this node's edge files may fill. It changes with what else is resident. */
    default long edgeMemoryBytes() {
        return disk().memoryBytes();
    }

    /** The same, if other programs gave back what they took lately. */
    default long lastingEdgeMemoryBytes() {
        return edgeMemoryBytes();
    }

    /** The memory of the facts' filters and indexes. As it grows, {@link #edgeMemoryBytes} shrinks. */
    default long factIndexBytes() {
        return 0;
    }

    default CacheLimits cacheLimits() {
        return CacheLimits.DEFAULT;
    }

    /** False while the JVM is still so cold that checks would time out. */
    default boolean isWarm() {
        return true;
    }

    /** The usual time between checkpoints, which must be the same on all nodes. It bounds the log's length, and so the time that a restart takes. */
    default Duration checkpointEvery() {
        return Duration.ofSeconds(30);
    }

    /** Closes both of the ports between nodes to those that have left. */
    default void closePortsTo(List<Integer> left) {
        transport().shutOut(left);
        log().shutOut(left);
    }
}
