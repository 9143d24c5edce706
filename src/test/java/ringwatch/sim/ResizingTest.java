package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.cluster.placement.Resize;

class ResizingTest {
    private static final Shape FIVE = new Shape(5, 0, 20, ofMillis(500), Duration.ofMinutes(10));

    @Test
    void aNewNodeGetsItsShareAndNoOtherCopyMoves() {
        var cluster = SimulatedCluster.withSeed(1, FIVE.withLatecomers(1));
        var ring = cluster.openRing(5);
        var before = cluster.witness.placement();
        var operator = new Operator(cluster);
        cluster.flood(400, ofSeconds(6));

        operator.addLatecomers();
        cluster.runUntil(
                "it has shards",
                () -> operator.isSatisfied()
                        && !cluster.witness.placement().shardsOf(5).isEmpty());
        cluster.save(List.of(ring.closingLeg()));
        cluster.healAndCheck();

        var after = cluster.witness.placement();
        assertThat(after.holders())
                .hasSize(6)
                .allMatch(node -> after.shardsOf(node).cardinality() == 10);
        assertThat(before.holders())
                .allMatch(node -> after.shardsOf(node).stream().allMatch(before.shardsOf(node)::get));
        assertThat(cluster.rows()).noneMatch(Row::timedOut);
        assertThat(cluster.alertsFor(ring.closingLeg())).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void nodesThatJoinTogetherEndWithEvenShares(int newcomers) {
        var cluster = SimulatedCluster.withSeed(
                1, new Shape(5, 0, 60, ofMillis(500), Duration.ofMinutes(10)).withLatecomers(newcomers));
        var late = cluster.hosts.getLast();
        var operator = new Operator(cluster);
        cluster.faults.kill(cluster.hosts.getFirst());
        operator.addLatecomers();
        cluster.runUntil("all are members", operator::isSatisfied);

        cluster.healAndCheck();
        cluster.runUntil(
                "the shards have moved",
                () -> operator.isSatisfied()
                        && !cluster.witness.placement().shardsOf(late.id).isEmpty());
        cluster.runFor(ofSeconds(5));

        var after = cluster.witness.placement();
        var shares = after.holders().stream()
                .mapToInt(node -> after.shardsOf(node).cardinality())
                .summaryStatistics();
        assertThat(shares.getMax() - shares.getMin()).isLessThanOrEqualTo(1);
    }

    @Test
    void aRemovalEndsWhileAnotherMemberIsDead() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(6, 0, 20, ofMillis(500), ofSeconds(5)));
        var operator = new Operator(cluster);
        cluster.faults.kill(cluster.hosts.getFirst());

        operator.remove(5);

        cluster.runUntil("it has left", operator::isSatisfied);
        assertThat(cluster.witness.placement().members()).hasSize(5);
        cluster.healAndCheck();
    }

    @Test
    void noNodeSaysThatASeatHasMovedBeforeTheLogHasMovedIt() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(7, 0, 20, ofMillis(500), Duration.ofMinutes(10)));
        var operator = new Operator(cluster);
        cluster.log.holdsSeats = true;
        operator.remove(0);
        cluster.runUntil(
                "the spare is named", () -> cluster.witness.placement().seats().contains(6));
        cluster.runFor(ofSeconds(5));

        assertThat(operator.isSatisfied()).isFalse();
        assertThat(cluster.hosts).allMatch(host -> seatedBy(host, cluster).equals(Set.of(0, 1, 2, 3, 4, 5)));

        cluster.log.holdsSeats = false;
        cluster.runUntil("it has left", operator::isSatisfied);
        assertThat(seatedBy(cluster.hosts.getLast(), cluster)).containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6);
    }

    private static Set<Integer> seatedBy(Host host, SimulatedCluster cluster) {
        var answers = new ArrayList<Set<Integer>>();
        host.call(
                node -> CompletableFuture.completedFuture(node.controls().seated()),
                answer -> answers.add(answer.orElseThrow()));
        cluster.runUntil("it has answered", () -> !answers.isEmpty());
        return answers.getFirst();
    }

    @Test
    void theLeaderLeavesAndNoMoreCopiesMoveThanEvenSharesNeed() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(6, 0, 20, ofMillis(500), Duration.ofMinutes(10)));
        var before = cluster.witness.placement();
        int leader = cluster.leader().id;
        var operator = new Operator(cluster);
        cluster.keepBusyFor(ofSeconds(6));

        operator.remove(leader);
        cluster.runUntil("it has left", operator::isSatisfied);

        assertThat(cluster.log.seats()).doesNotContain(leader);
        cluster.healAndCheck();
        var after = cluster.witness.placement();
        assertThat(after.holders())
                .hasSize(5)
                .allMatch(node -> after.shardsOf(node).cardinality() == 12);
        // Two nodes have all ten of the leader's shards already, and so must each take two from the other three.
        assertThat(before.holders())
                .filteredOn(node -> node != leader && before.shardsOf(node).equals(before.shardsOf(leader)))
                .hasSize(2);
        assertThat(after.holders().stream()
                        .flatMapToInt(node -> after.shardsOf(node).stream()
                                .filter(shard -> !before.shardsOf(node).get(shard))))
                .hasSize(14);
        assertThat(new Resize.Remove(5).objection(after, Set.of()))
                .get()
                .asString()
                .contains("Five nodes must stay");
        assertThat(new Resize.Add(before.members().get(leader)).objection(after, Set.of()))
                .get()
                .asString()
                .contains("never used again");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void removingTheLeaderTimesNothingOut(long seed) {
        var cluster = SimulatedCluster.withSeed(seed, new Shape(6, 0, 20, ofMillis(500), Duration.ofMinutes(10)));
        var operator = new Operator(cluster);
        var sent = cluster.flood(400, ofSeconds(8));
        cluster.runFor(ofSeconds(3));

        operator.remove(cluster.leader().id);
        cluster.runUntil("it has left", operator::isSatisfied);
        cluster.healAndCheck();

        assertThat(cluster.rows()).noneMatch(Row::timedOut);
        assertThat(sent.size() - cluster.rows().size())
                .as("refusals last 150 ms at most")
                .isBetween(0, 60);
    }

    /** A flood ends the calm, so these transfers come one by one, and {@link CalmIsPrompt} judges the drain. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aCalmClusterRefusesOnlyBrieflyWhileItsLeaderLeaves(long seed) {
        var cluster = SimulatedCluster.withSeed(seed, new Shape(6, 0, 20, ofMillis(500), Duration.ofMinutes(10)));
        var operator = new Operator(cluster);
        var leader = cluster.leader();
        var follower = cluster.hosts.get((leader.id + 1) % 6);
        cluster.runFor(ofSeconds(6));
        cluster.runUntilCalm();

        operator.remove(leader.id);
        int sent = 1_000;
        for (int i = 0; i < sent; i++) {
            cluster.clients.submitOnce(follower, List.of(cluster.world.harmless()), _ -> {});
            cluster.runFor(ofMillis(2));
        }
        assertThat(cluster.leader()).isNotEqualTo(leader);
        cluster.healAndCheck();

        assertThat(cluster.rows()).hasSizeBetween(sent - 75, sent).noneMatch(Row::timedOut);
    }

    @Test
    void anEmptyNodeFindsAClusterThatHasNoneOfItsFirstNodesLeft() {
        var cluster = SimulatedCluster.withSeed(1, FIVE.withLatecomers(5));
        var ring = cluster.openRing(4);
        var operator = new Operator(cluster);
        operator.addLatecomers();
        IntStream.range(0, 5).forEach(operator::remove);
        cluster.runUntil("all five have left", operator::isSatisfied);
        cluster.awaitTrim();
        cluster.hosts.subList(0, 5).forEach(cluster.faults::kill);

        var emptied = cluster.hosts.getLast();
        cluster.faults.emptyDisk(emptied).run();
        cluster.runUntil("it is back", emptied::isReady);
        cluster.runFor(ofSeconds(1));

        assertThat(cluster.decide(emptied, ring.closingLeg()).reasons()).containsExactly(Reason.RING);
        cluster.healAndCheck();
    }

    /** A longer search sets {@code -DfirstSeed} and {@code -Dseeds}. */
    @Test
    void randomRunsThatGrowShrinkAndRestartKeepEveryPromise() {
        assertThat(Seeds.failuresAmong(Long.getLong("firstSeed", 0), Long.getLong("seeds", 12), Seeds::runResizing))
                .isEmpty();
    }
}
