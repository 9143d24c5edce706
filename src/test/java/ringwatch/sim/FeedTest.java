package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.cluster.ledger.BatchId;
import ringwatch.cluster.ledger.Proposal;

/** How the log reaches the nodes that have no seat in it. */
class FeedTest {
    private static final int READER = 6;

    @Test
    void anEntryAfterAPauseIsSentToANodeOnce() {
        var cluster = SimulatedCluster.withSeed(9, new Shape(7, 0, 8, ofMillis(500), Duration.ofMinutes(10)));
        var rows = history(cluster);
        int bytes = Proposal.CODEC.encode(new Proposal.Batch(new BatchId(1, 1), null, rows)).length;
        cluster.runFor(ofMillis(300));

        assertThat(bytesToReader(cluster, 0, rows)).isBetween(bytes / 2L, bytes * 3L / 2);
        cluster.healAndCheck();
    }

    @Test
    void aFeederOfManyCompressesLongEntriesOnceTheReaderHasSaidThatItMay() {
        var cluster = SimulatedCluster.withSeed(9, new Shape(25, 5, 1, Duration.ofSeconds(5), Duration.ofMinutes(10)));
        cluster.runFor(Duration.ofSeconds(2));

        long plainBytes = bytesToReader(cluster, 0, history(cluster));
        long laterBytes = bytesToReader(cluster, 1, history(cluster));

        assertThat(laterBytes).isLessThan(plainBytes * 3 / 4);
        cluster.healAndCheck();
    }

    /** Ten milliseconds is too little to count as a silence or a lag, and would be paid on each of a decision's three trips. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aNodeLeavesAFeederThatIsSlow(long seed) {
        var cluster = SimulatedCluster.withSeed(seed, new Shape(9, 5, 8, ofMillis(500), Duration.ofMinutes(10)));
        var reader = cluster.hosts.get(READER);
        var followers = cluster.followers().subList(0, 4);
        cluster.flood(2000, Duration.ofSeconds(4));
        cluster.runFor(ofMillis(1500));

        cluster.faults.slowNetwork(followers.get(READER % followers.size()), Nanos.millis(10));
        cluster.runFor(Duration.ofSeconds(1));

        var tookNanos = new ArrayList<Long>();
        for (int i = 0; i < 21; i++) {
            long start = cluster.scheduler.now();
            cluster.decide(reader, cluster.world.harmless());
            tookNanos.add(cluster.scheduler.now() - start);
        }
        assertThat(tookNanos.stream().sorted().toList().get(10)).isLessThan(Nanos.millis(30));
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void afterAnElectionTheFollowersShareTheNodesAndTheLeaderIsSpared(long seed) {
        var cluster = SimulatedCluster.withSeed(seed, new Shape(21, 5, 8, ofMillis(500), Duration.ofMinutes(10)));
        var members = new ArrayList<>(cluster.hosts.subList(0, 5));
        members.forEach(member -> cluster.faults.lagInLog(member, Nanos.millis(8)));
        cluster.flood(1000, Duration.ofSeconds(2));
        cluster.runFor(ofMillis(500));
        var old = cluster.leader();
        cluster.faults.kill(old);
        cluster.runUntil("another leads", () -> !cluster.leader().equals(old));
        members.remove(old);

        var sent = new HashMap<Host, Long>();
        members.forEach(member -> sent.put(member, cluster.network.framesSentBy(member.id)));
        cluster.runFor(Duration.ofSeconds(1));
        sent.replaceAll((member, before) -> cluster.network.framesSentBy(member.id) - before);

        long all = sent.values().stream().mapToLong(Long::longValue).sum();
        assertThat(sent.remove(cluster.leader())).isLessThan(all / 6);
        assertThat(sent.values()).allMatch(frames -> frames < all / 2);
        cluster.healAndCheck();
    }

    private static List<Event> history(SimulatedCluster cluster) {
        return Stream.generate(cluster.world::harmless)
                .<Event>map(Event.History::new)
                .limit(2000)
                .toList();
    }

    private static long bytesToReader(SimulatedCluster cluster, int chunk, List<Event> rows) {
        long before = cluster.network.bytesSentTo(READER);
        cluster.clients.save(cluster.leader(), new Chunk("history", chunk), rows);
        cluster.runUntil("it is imported", cluster.clients::areIdle);
        cluster.runFor(ofMillis(50));
        return cluster.network.bytesSentTo(READER) - before;
    }
}
