package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node that reaches no copy of some shard can show no feed. */
class OutOfReachTest {
    private static final Shape TWELVE_NODES = new Shape(12, 0, 8, ofMillis(500), ofMinutes(10));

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
    void norIsOneThatReachesOnlyACopyWhichIsCutOffFromTheLog() {
        var cluster = SimulatedCluster.withSeed(1, TWELVE_NODES);
        var hosts = cluster.hosts;
        var copies = cluster.witness.placement().copies().stream()
                .filter(nodes -> nodes.stream().anyMatch(node -> node >= 6) && !nodes.contains(6))
                .findFirst()
                .orElseThrow();
        var stale = hosts.get(Collections.max(copies));
        var lonely = hosts.get(6);
        var current =
                copies.stream().filter(node -> node != stale.id).map(hosts::get).toList();

        cluster.faults.cutOff(List.of(stale), hosts.subList(0, 6), Faults.Way.BOTH);
        cluster.faults.cutOff(List.of(lonely), current, Faults.Way.BOTH);
        cluster.runFor(ofSeconds(3));

        assertThat(lonely.problemForClients()).contains("no copy of some shard");
        assertThat(hosts.subList(0, 6)).extracting(Host::problemForClients).containsOnly("");
        assertThat(cluster.decide(lonely, cluster.openRing(4).closingLeg()).timedOut())
                .isFalse();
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
