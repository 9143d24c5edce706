package ringwatch.node;

import ringwatch.cluster.Copies;
import ringwatch.config.ClusterConfig;
import ringwatch.graph.runs.RunEdgeStore;
import ringwatch.loop.Loop;
import ringwatch.loop.Nanos;
import ringwatch.metrics.Forecast;
import ringwatch.metrics.Outlook;
import ringwatch.model.Keys;
import ringwatch.retention.Cutoffs;
import ringwatch.write.Checkpoint;
import ringwatch.write.GraphWriter;
import ringwatch.write.WriteQueue;

/** The writing side of a node, wired together: its stores, its writer and its checkpoints. */
final class Storage {
    private static final long DISK_LOOK_NANOS = Nanos.millis(250);
    private static final long MEMORY_LOOK_NANOS = Nanos.seconds(10);

    final Checkpoint restoredFrom;
    final GraphWriter.Stores stores;
    final Copies copies = new Copies();
    final Loop writeLoop;
    final Loop upkeepLoop;
    final WriteQueue queue;

    private final Machine machine;
    private final Forecast diskRoom;
    private final Forecast memoryRoom;

    Storage(ClusterConfig config, int id, Machine machine) {
        this.machine = machine;
        var disk = machine.disk();
        restoredFrom = Checkpoint.readOrFirst(disk, config, id);
        var keys = new Keys(config.keySeed(), config.shards());
        stores = new GraphWriter.Stores(
                keys, RunEdgeStore.open(disk, keys, restoredFrom.manifest()), machine.facts(), new Cutoffs());
        writeLoop = machine.loop("write");
        upkeepLoop = machine.loop("upkeep");
        queue = new WriteQueue(writeLoop);
        diskRoom = new Forecast(writeLoop.nowNanos(), disk.freeBytes());
        memoryRoom = new Forecast(writeLoop.nowNanos(), machine.freeMemoryBytes());
    }

    /** On a loop that may wait for the disk, but not for long. */
    void watchDisk(Loop loop) {
        loop.every(
                DISK_LOOK_NANOS,
                () -> diskRoom.note(loop.nowNanos(), machine.disk().freeBytes()));
        upkeepLoop.every(MEMORY_LOOK_NANOS, () -> memoryRoom.note(upkeepLoop.nowNanos(), machine.freeMemoryBytes()));
    }

    long freeDiskBytes() {
        return diskRoom.freeBytes();
    }

    Outlook outlook() {
        return new Outlook(memoryRoom.freeBytes(), diskRoom.hoursLeft(), memoryRoom.hoursLeft());
    }
}
