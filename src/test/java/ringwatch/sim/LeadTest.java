package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;

/** The lead goes to the member under which the nodes' batches come back soonest, and stays there. */
class LeadTest {
    static final Shape FIVE_FOR_THE_LOG_AND_THREE = new Shape(8, 5, 3, ofMillis(500), ofMinutes(10));
    private static final Shape FIVE_FOR_THE_LOG_AND_SIX = new Shape(11, 5, 6, ofSeconds(2), ofMinutes(10));

    private SimulatedCluster cluster;
    private Host first;

    private void start(long seed, Shape shape) {
        cluster = SimulatedCluster.withSeed(seed, shape);
        cluster.runFor(ofSeconds(1));
        first = cluster.leader();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLeaderWithAThirdOfItsProcessorLosesTheLeadAndNoTransferSuffers(long seed) {
        start(seed, Shape.FIVE_NODES);
        var sent = cluster.flood(1000, ofSeconds(8));

        cluster.faults.starve(first, 1 / 3.0);

        assertMovesOnceWithin(ofSeconds(5));
        assertAllDecidedInTime(sent);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLeaderWithTenMillisecondsMoreOnItsNetworkLosesTheLeadToTheOneSoundMember(long seed) {
        start(seed, Shape.FIVE_NODES);
        var sent = cluster.flood(1000, ofSeconds(8));
        var followers = cluster.followers();

        cluster.faults.slowNetwork(first, Nanos.millis(10));
        followers.subList(0, 3).forEach(host -> cluster.faults.slowDisk(host, Nanos.millis(4), host.drive.factNanos));

        assertMovesOnceWithin(ofSeconds(3));
        assertThat(cluster.leader()).isSameAs(followers.getLast());
        assertAllDecidedInTime(sent);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLeaderSoSlowThatTransfersTimeOutLosesTheLeadSooner(long seed) {
        start(seed, Shape.FIVE_NODES);
        cluster.flood(1000, ofSeconds(4));

        cluster.faults.slowNetwork(first, Nanos.millis(25));

        assertMovesOnceWithin(ofMillis(1200));
    }

    /** A host's steal comes and goes, and a move would cost more than it does. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLeaderThatLosesAThirdOfItsProcessorStaysThoughAFewTransfersTimeOut(long seed) {
        start(seed, FIVE_FOR_THE_LOG_AND_SIX);
        sendForEightSeconds(3);

        cluster.faults.starve(first, 0.65);

        assertStaysFor(ofSeconds(7));
    }

    /** As on busy hosts, whose bad spells come back. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theLeadIsPassedToTheMemberThatHasBeenSteadyThoughAllAreQuickJustNow(long seed) {
        start(seed, Shape.FIVE_NODES);
        var followers = cluster.followers();
        var cures = followers.subList(0, 3).stream()
                .map(host -> cluster.faults.slowNetwork(host, Nanos.millis(3)))
                .toList();
        cluster.runFor(ofSeconds(4));
        cures.forEach(Runnable::run);
        cluster.runFor(ofSeconds(4));

        cluster.faults.restartGently(first);
        cluster.runFor(ofMillis(200));

        assertThat(cluster.leader()).isSameAs(followers.getLast());
    }

    @Test
    void aSlowLeaderOfALargeClusterLosesTheLeadToo() {
        start(1, new Shape(17, 5, 12, ofSeconds(2), ofMinutes(10)));
        cluster.flood(400, ofSeconds(6));

        cluster.faults.slowNetwork(first, Nanos.millis(10));

        assertMovesOnceWithin(ofSeconds(3));
    }

    @ParameterizedTest
    @CsvSource({"1, kill", "2, kill", "3, freeze", "4, freeze"})
    void aLeaderThatIsKilledOrFrozenCostsTheOthersNoRefusalAndHalfASecondOfTimeoutsAtMost(long seed, String fault) {
        start(seed, Shape.FIVE_NODES);
        var others = cluster.followers();
        var sent = Stream.generate(cluster.world::harmless).limit(2000).toList();
        for (int i = 0; i < sent.size(); i++) {
            var request = sent.subList(i, i + 1);
            cluster.scheduler.after(
                    Nanos.millis(i),
                    () -> cluster.clients.submitOnce(cluster.scheduler.pick(others), request, _ -> {}));
        }
        cluster.runFor(ofMillis(200));

        var _ = fault.equals("kill") ? cluster.faults.kill(first) : cluster.faults.freeze(first);
        cluster.runFor(ofSeconds(2));

        assertThat(sent)
                .allMatch(transfer -> cluster.clients.outcomes(transfer.id()).getFirst() instanceof Outcome.Decided);
        assertAllDecidedInTime(sent.subList(700, sent.size()));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLeaderWithASlowDiskLosesTheLead(long seed) {
        start(seed, Shape.FIVE_NODES);
        cluster.flood(1000, ofSeconds(8));

        cluster.faults.slowDisk(first, Nanos.millis(20), first.drive.factNanos);

        assertMovesOnceWithin(ofSeconds(3));
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @EnumSource(names = {"BOTH", "INCOMING"})
    void aLeaderThatIsCutOffOnItsMessagePortAloneLosesTheLead(Faults.Way way) {
        start(way.ordinal(), Shape.FIVE_NODES);
        cluster.flood(1000, ofSeconds(4));
        cluster.log.ignoresCuts = true;

        cluster.faults.cutOff(List.of(first), cluster.hosts, way);

        assertMovesOnceWithin(ofSeconds(1));
        assertServes(cluster.leader());
    }

    /** The leader keeps its majority of the log, and reaches most nodes, but none that holds the graph. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLeaderOnTheFarSideOfABridgedPartitionLosesTheLeadToAMemberThatReachesAll(long seed) {
        start(seed, FIVE_FOR_THE_LOG_AND_THREE);
        var graph = cluster.hosts.subList(5, 8);
        var farSide = List.of(first, cluster.hosts.get((first.id + 1) % 5));

        cluster.faults.cutOff(farSide, graph, Faults.Way.BOTH);

        assertMovesOnceWithin(ofSeconds(2));
        assertThat(farSide).doesNotContain(cluster.leader());
        assertServes(graph.getFirst());
    }

    /** One node's trouble moves no lead, so only a detour helps it. */
    @ParameterizedTest
    @EnumSource
    void aNodeThatIsCutOffFromTheLeaderAloneGoesOnDecidingInTime(Faults.Way way) {
        start(way.ordinal(), Shape.FIVE_NODES);
        var banks = new Banks(cluster);
        banks.nodes = cluster.followers().subList(0, 1);

        cluster.faults.cutOff(banks.nodes, List.of(first), way);
        banks.send(100, ofSeconds(3));
        cluster.runFor(ofSeconds(1));

        assertThat(banks.underWay).isZero();
        assertThat(banks.between(0.2, 3).inTime())
                .isEqualTo(banks.between(0.2, 3).tries());
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLeaderThatAnswersEveryoneAndCommitsNothingLosesTheLead(long seed) {
        start(seed, Shape.FIVE_NODES);
        cluster.flood(1000, ofSeconds(4));

        cluster.log.stuckTerm = cluster.log.term();

        assertMovesOnceWithin(ofSeconds(1));
        assertServes(first);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void troubleThatAllShareOrThatIsNotTheLeadersMovesNothing(long seed) {
        start(seed, Shape.FIVE_NODES);
        long term = cluster.log.term();
        var other = cluster.followers().getFirst();
        cluster.flood(400, ofSeconds(20));
        List<Supplier<Runnable>> troubles = List.of(
                () -> cluster.faults.degradeNetwork(0, Nanos.millis(8)),
                () -> cluster.faults.starve(other, 1 / 3.0),
                () -> cluster.faults.cutOff(List.of(first), List.of(other), Faults.Way.BOTH),
                () -> all(host -> cluster.faults.slowDisk(host, Nanos.millis(30), host.drive.factNanos)),
                () -> all(host -> {
                    cluster.faults.stall(host, "front", Nanos.seconds(1));
                    return () -> {};
                }));

        for (var trouble : troubles) {
            var cure = trouble.get();
            cluster.runFor(ofSeconds(4));
            cure.run();
        }

        assertThat(cluster.log.term()).isEqualTo(term);
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shortSpellsOfSlownessMoveNothing(long seed) {
        start(seed, Shape.FIVE_NODES);
        cluster.flood(400, ofSeconds(10));

        for (int spell = 0; spell < 5; spell++) {
            var cure = cluster.faults.slowNetwork(first, Nanos.millis(10));
            cluster.runFor(ofMillis(700));
            cure.run();
            cluster.runFor(ofMillis(1300));
            assertThat(cluster.leader()).isSameAs(first);
        }
    }

    /** Simulated machines stand still at fixed periods. So those that run at the same moments do serve each other better. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void whenAllAreStarvedTheLeadMovesOnceAtMost(long seed) {
        start(seed, Shape.FIVE_NODES);
        cluster.flood(400, ofSeconds(15));
        cluster.faults.starveAll(1 / 3.0);

        var terms = new HashSet<Long>();
        for (int look = 0; look < 150; look++) {
            terms.add(cluster.log.term());
            cluster.runFor(ofMillis(100));
        }

        assertThat(terms).hasSizeLessThanOrEqualTo(2);
    }

    /** As when leading is itself what makes a machine slow. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void slownessThatFollowsTheLeadDoesNotSendItRoundAndRound(long seed) {
        start(seed, Shape.FIVE_NODES);
        cluster.flood(100, ofSeconds(30));
        int moves = 0;

        for (long end = cluster.scheduler.now() + Nanos.seconds(30); cluster.scheduler.now() < end; ) {
            var leader = cluster.leader();
            var cure = cluster.faults.slowNetwork(leader, Nanos.millis(6));
            cluster.scheduler.runUntil(
                    () -> cluster.leader() != leader, Nanos.millis(5), end - cluster.scheduler.now());
            cure.run();
            moves += cluster.leader() == leader ? 0 : 1;
        }

        assertThat(moves).isBetween(1, 4);
    }

    private Runnable all(Function<Host, Runnable> fault) {
        var cures = cluster.hosts.stream().map(fault).toList();
        return () -> cures.forEach(Runnable::run);
    }

    /** The timeouts come from a node with a very slow network. */
    private void sendForEightSeconds(int timeoutsPerSecond) {
        var slow = cluster.hosts.getLast();
        var banks = new Banks(cluster);
        banks.nodes = cluster.hosts.subList(5, slow.id);
        banks.begin(Banks.ALL, 600, ofSeconds(8));
        cluster.faults.slowNetwork(slow, Nanos.millis(140));
        for (int i = 0; i < 8 * timeoutsPerSecond; i++) {
            cluster.scheduler.after(
                    Nanos.seconds(i) / timeoutsPerSecond,
                    () -> cluster.clients.submitOnce(slow, List.of(cluster.world.harmless()), _ -> {}));
        }
    }

    private void assertStaysFor(Duration span) {
        long term = cluster.log.term();
        cluster.runFor(span);
        assertThat(cluster.log.term()).as("the term, while the fault lasts").isEqualTo(term);
    }

    private void assertMovesOnceWithin(Duration limit) {
        cluster.runFor(limit);
        assertThat(cluster.leader()).isNotSameAs(first);
        assertStaysFor(ofSeconds(3));
    }

    private void assertServes(Host host) {
        assertThat(cluster.decide(host, cluster.world.harmless()).timedOut()).isFalse();
        cluster.healAndCheck();
    }

    private void assertAllDecidedInTime(List<Transfer> sent) {
        cluster.healAndCheck();
        assertThat(sent.stream().flatMap(transfer -> cluster.clients.outcomes(transfer.id()).stream()))
                .hasSameSizeAs(sent)
                .allMatch(outcome -> outcome instanceof Outcome.Decided(var row, boolean _) && !row.timedOut());
    }
}
