package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.pipeline.ingest.Outcome;

/** Nodes die, freeze and are cut off. Besides what each story asserts, every checker watches it. */
class LostNodesTest {
    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final Faults faults = cluster.faults;

    @Test
    void theClusterGoesOnDecidingWithItsLeaderAndAnotherNodeDead() {
        var ring = cluster.openRing(8);
        var survivor = cluster.followers().getLast();

        faults.kill(cluster.followers().getFirst());
        faults.kill(cluster.leader());
        cluster.runFor(ofMillis(700));

        assertThat(cluster.decide(survivor, ring.closingLeg()).reasons()).containsExactly(Reason.RING);
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @EnumSource
    void aLeaderThatIsCutOffAcknowledgesNothingWhileTheOthersGoOn(Faults.Way way) {
        var ring = cluster.openRing(4);
        var leader = cluster.leader();

        faults.cutOff(List.of(leader), cluster.hosts, way);

        assertThat(cluster.submit(leader, cluster.world.harmless())).isNotInstanceOf(Outcome.Decided.class);
        assertThat(cluster.decide(cluster.leader(), ring.closingLeg()).reasons())
                .containsExactly(Reason.RING);
        cluster.healAndCheck();
    }

    @Test
    void aFrozenLeaderThatWakesAfterAnElectionDoesNoHarm() {
        cluster.keepBusyFor(ofSeconds(3));
        cluster.runFor(ofMillis(500));
        var leader = cluster.leader();

        faults.freeze(leader);
        cluster.runFor(ofSeconds(2));

        assertThat(cluster.leader()).isNotEqualTo(leader);
        cluster.healAndCheck();
    }

    @Test
    void aNodeThatThawsDoesNotCallItselfReadyBeforeItHasCaughtUp() {
        var victim = cluster.followers().getFirst();
        var thaw = faults.freeze(victim);
        cluster.runFor(ofSeconds(3));

        thaw.run();

        assertThat(victim.isReady()).isFalse();
        cluster.healAndCheck();
    }

    @Test
    void withThreeNodesDownNothingIsAcknowledged() {
        var survivor = cluster.leader();
        cluster.followers().subList(0, 3).forEach(faults::kill);

        assertThat(cluster.submit(survivor, cluster.world.harmless())).isEqualTo(new Outcome.Unknown());
        assertThat(cluster.submit(survivor, cluster.world.harmless())).isInstanceOf(Outcome.Refused.class);
        cluster.healAndCheck();
    }

    @Test
    void losingAFollowerTimesOutNothingButTheRequestsThatDiedWithIt() {
        var victim = cluster.followers().getFirst();
        cluster.flood(400, ofSeconds(1));
        cluster.runFor(ofMillis(502));

        faults.kill(victim);
        cluster.runFor(ofSeconds(1));

        assertThat(cluster.rows())
                .filteredOn(row -> !(cluster.clients.outcomes(row.id()).getFirst() instanceof Outcome.Unknown))
                .hasSizeGreaterThan(200)
                .noneMatch(Row::timedOut);
        assertThat(cluster.rows())
                .filteredOn(Row::timedOut)
                .as("at most one request")
                .hasSizeLessThanOrEqualTo(20);
        cluster.healAndCheck();
    }

    @Test
    void aNewClusterStartsAlthoughItsFirstEntryIsLost() {
        var young = new SimulatedCluster(1, _ -> Shape.FIVE_NODES);

        young.faults.degradeNetwork(1, Nanos.millis(1));
        young.runFor(ofSeconds(1));

        young.healAndCheck();
        assertThat(young.hosts).allMatch(Host::isReady);
    }

    @Test
    void aRingSpansAPowerLossOnEveryNode() {
        var ring = cluster.openRing(5);

        cluster.hosts.forEach(faults::kill);
        faults.healAll();
        cluster.save(List.of(ring.closingLeg()));

        cluster.healAndCheck();
        assertThat(cluster.alertsFor(ring.closingLeg())).hasSize(1);
    }

    @Test
    void aTransferIsDecidedOnceWhenItsIngestNodeDiesBeforeAnswering() {
        var leg = cluster.openRing(3).closingLeg();
        var ingest = cluster.followers().getFirst();
        faults.lagInLog(ingest, Nanos.seconds(1));

        cluster.clients.submit(ingest, List.of(leg));
        cluster.runUntil("it is saved", () -> cluster.witness.first(leg.id()).isPresent());
        faults.kill(ingest);

        cluster.healAndCheck();
        assertThat(cluster.clients.outcomes(leg.id())).first().isEqualTo(new Outcome.Unknown());
        assertThat(cluster.clients.outcomes(leg.id())).last().isInstanceOf(Outcome.Decided.class);
        assertThat(cluster.alertsFor(leg)).hasSize(1);
    }

    @Test
    void stampsKeepRisingWhenTheLeadersClockJumpsBack() {
        var ring = cluster.world.ring(3).legs().stream()
                .map(leg -> leg.stampedAt(0))
                .toList();
        cluster.save(ring.subList(0, 2));

        faults.jumpClock(cluster.leader(), -3_600_000_000L);

        assertThat(cluster.decide(cluster.leader(), ring.getLast()).reasons()).containsExactly(Reason.RING);
        cluster.healAndCheck();
    }

    @Test
    void aNodeThatStaysAwayLosesItsShardsAndSeatAndDoesNoHarmWhenItReturns() {
        var impatient = SimulatedCluster.withSeed(1, Shape.SIX_IMPATIENT_NODES);
        var ring = impatient.openRing(6);
        impatient.keepBusyFor(ofSeconds(6));

        impatient.faults.kill(impatient.hosts.getFirst());
        long lastSeen = impatient.log.lastIndex();
        impatient.runUntil("the log is trimmed past it", () -> impatient.witness.trimmedThrough > lastSeen);

        assertThat(impatient.witness.placement().shardsOf(0).isEmpty()).isTrue();
        assertThat(impatient.log.seats()).containsExactly(1, 2, 3, 4, 5);
        impatient.faults.healAll();
        impatient.save(List.of(ring.closingLeg()));
        impatient.healAndCheck();
        assertThat(impatient.alertsFor(ring.closingLeg())).hasSize(1);
    }

    @Test
    void aLostCopyDoesNotPinTheLogWhenNoGraphNodeIsSpare() {
        var hub = SimulatedCluster.withSeed(1, new Shape(8, 5, 8, Duration.ofMillis(500), Duration.ofSeconds(1)));

        hub.faults.kill(hub.hosts.getLast());
        long lastSeen = hub.log.lastIndex();
        hub.runFor(ofSeconds(10));

        assertThat(hub.witness.trimmedThrough).isGreaterThan(lastSeen);
    }

    @Test
    void aLogOnlyNodeThatWasGivenUpGetsItsSeatBack() {
        var hub = SimulatedCluster.withSeed(1, new Shape(9, 6, 8, Duration.ofMillis(500), Duration.ofSeconds(1)));
        var ring = hub.openRing(4);
        var restart = hub.faults.kill(hub.hosts.get(2));
        hub.runUntil("a graph node has its seat", () -> hub.log.seats().contains(6));

        restart.run();
        hub.runUntil("the seat is back", () -> !hub.log.seats().contains(6));

        assertThat(hub.log.seats()).containsExactly(0, 1, 2, 3, 4, 5);
        hub.save(List.of(ring.closingLeg()));
        hub.healAndCheck();
        assertThat(hub.alertsFor(ring.closingLeg())).hasSize(1);
    }
}
