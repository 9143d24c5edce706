package ringwatch.node;

import ringwatch.base.config.ClusterConfig;
import ringwatch.base.loop.Coalescer;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Keys;
import ringwatch.cluster.ledger.FormatHistory;
import ringwatch.cluster.reads.Copies;
import ringwatch.node.upgrade.EarlierIndexes;
import ringwatch.pipeline.retention.Cutoffs;
import ringwatch.pipeline.sink.Mentions;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.pipeline.write.GraphWriter;
import ringwatch.pipeline.write.WriteQueue;
import ringwatch.store.edges.RunEdgeStore;

/** The writing side of a node, wired together: its stores, its writer and its checkpoints. */
final class Storage {
    private static final long LOOK_NANOS = Nanos.millis(250);

    final Checkpoint restoredFrom;
    final GraphWriter.Stores stores;
    final Copies copies = new Copies();
    final Loop writeLoop;
    final Loop upkeepLoop;
    final WriteQueue queue;

    final FreeSpace room;

    Storage(ClusterConfig config, int id, Machine machine, boolean onlyKeepsLog) {
        var disk = machine.disk();
        restoredFrom = Checkpoint.open(disk, machine.facts(), config, id);
        restoredFrom.requireOwnedBy(id);
        // The log waits for this, and loading the edges may take minutes.
        var ledger = restoredFrom.ledger();
        machine.closePortsTo(ledger.placement().left());
        machine.log().remember(ledger.term(), ledger.index(), ledger.placement().staying());
        var keys = new Keys(config.keySeed(), config.shards());
        new EarlierIndexes(
                        keys,
                        machine.facts(),
                        ledger.announcedCutoff().alerts(),
                        FormatHistory.beginningOf(Mentions.FORMAT, ledger))
                .addTo(restoredFrom.whole());
        stores = new GraphWriter.Stores(
                keys, RunEdgeStore.open(disk, keys, restoredFrom.manifest()), machine.facts(), new Cutoffs());
        writeLoop = machine.loop("write");
        upkeepLoop = machine.loop("upkeep");
        queue = new WriteQueue(writeLoop);
        room = new FreeSpace(machine, stores.edges(), onlyKeepsLog, writeLoop.nowNanos());
    }

    /** On a loop that may wait for the disk, but not for long. */
    void watchDisk(Loop loop) {
        var fitting = new Coalescer(upkeepLoop, 0, stores.edges()::fitMemory);
        loop.every(LOOK_NANOS, () -> {
            room.look(loop.nowNanos());
            if (stores.edges().needsFitting()) {
                fitting.request();
            }
            copies.setCold(stores.edges().memory().coldBytes() > stores.edges().runBytes() / 2);
        });
    }
}
