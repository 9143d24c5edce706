package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.node.upgrade.Respelling;
import ringwatch.pipeline.write.Checkpoint;

/** A node whose search for old names does not end, since no other node lists the shards that it lacks. */
class UpgradeCheckpointsTest {
    private final SimulatedCluster hub = SimulatedCluster.withSeed(1, new Shape(5, 0, 8, ofMillis(500), ofMinutes(10)));
    private final Host late = hub.followers().getFirst();

    @Test
    void whatItReplaysLeavesItsHeap() {
        var start = hub.faults.kill(late);
        hub.keepBusyFor(ofSeconds(1));
        long missed = hub.log.lastIndex();

        search(start);

        assertThat(checkpoint().ledger().index()).isGreaterThanOrEqualTo(missed);
        assertThat(checkpoint().whole()).isEqualTo(hub.witness.placement().shardsOf(late.id));
    }

    @Test
    void aShardThatItFetchedCannotPassForItsOwnAfterACrash() {
        hub.keepBusyFor(ofSeconds(1));
        hub.awaitTrim();
        var start = hub.faults.emptyDisk(late);

        search(start);

        assertThat(checkpoint().ledger().index()).isPositive();
        assertThat(checkpoint().wholeShards()).isEmpty();
    }

    private void search(Runnable start) {
        Respelling.prepare(late.config, late.drive.disk);
        start.run();
        hub.runFor(ofSeconds(10));
        assertThat(late.isReady()).isFalse();
    }

    private Checkpoint checkpoint() {
        return Checkpoint.readOrFirst(late.drive.disk, late.config, late.id);
    }
}
