package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A node that reaches no copy of some shard can show no feed. */
class OutOfReachTest {
    @Test
    void aNodeThatReachesOnlyTheLeaderIsNotReadyWhileTheOthersAre() {
        var cluster = SimulatedCluster.withSeed(1);
        var lonely = cluster.hosts.get((cluster.leader().id + 1) % 5);
        var others = cluster.followers().stream()
                .filter(host -> !host.equals(lonely))
                .toList();

        cluster.faults.cutOff(List.of(lonely), others, Faults.Way.BOTH);
        cluster.runFor(ofSeconds(1));

        assertThat(lonely.problemForClients()).contains("no copy of some shard");
        assertThat(others).extracting(Host::problemForClients).containsOnly("");
        cluster.healAndCheck();
    }

    @Test
    void allStayReadyIfNoNodeReachesTheShard() {
        var cluster = SimulatedCluster.withSeed(1, LeadTest.FIVE_FOR_THE_LOG_AND_THREE);

        cluster.hosts.subList(5, 8).forEach(cluster.faults::kill);
        cluster.runFor(ofSeconds(1));

        assertThat(cluster.hosts.subList(0, 5))
                .extracting(Host::problemForClients)
                .containsOnly("");
    }
}
