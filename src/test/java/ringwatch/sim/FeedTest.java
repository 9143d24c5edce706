package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.ledger.BatchId;
import ringwatch.ledger.Proposal;
import ringwatch.model.Chunk;
import ringwatch.model.Event;

/** How the log reaches the nodes that have no seat in it. */
class FeedTest {
    private static final int READER = 6;

    private final SimulatedCluster cluster =
            SimulatedCluster.withSeed(9, new Shape(7, 0, 8, ofMillis(500), Duration.ofMinutes(10)));

    @Test
    void anEntryAfterAPauseIsSentToANodeOnce() {
        var rows = Stream.generate(cluster.world::harmless)
                .<Event>map(Event.History::new)
                .limit(2000)
                .toList();
        int bytes = Proposal.CODEC.encode(new Proposal.Batch(new BatchId(1, 1), null, rows)).length;
        cluster.runFor(ofMillis(300));
        long before = cluster.network.bytesSentTo(READER);

        cluster.clients.save(cluster.leader(), new Chunk("history", 0), rows);
        cluster.runUntil("it is imported", cluster.clients::areIdle);
        cluster.runFor(ofMillis(50));

        assertThat(cluster.network.bytesSentTo(READER) - before).isBetween(bytes / 2L, bytes * 3L / 2);
        cluster.healAndCheck();
    }
}
