package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Operation;
import ringwatch.base.model.Retention;
import ringwatch.base.model.SignedChange;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.Stamps.Refusal;
import ringwatch.pipeline.ingest.Outcome;

/** Wrong wall clocks move neither the stamps nor the age of what is kept. */
class ClocksTest {
    private static final long HOUR_MICROS = 3_600_000_000L;

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final Faults faults = cluster.faults;

    @ParameterizedTest
    @ValueSource(longs = {HOUR_MICROS, -HOUR_MICROS, 300_000})
    void stampsAreTrueWhileTheLeadersClockAndAnotherAreWrong(long errorMicros) {
        faults.jumpClock(cluster.leader(), errorMicros);
        faults.jumpClock(cluster.followers().getFirst(), errorMicros);
        cluster.runFor(ofSeconds(1));

        assertNextStampIsTrue();
    }

    @Test
    void stampsAreTrueWithTwoNodesDownAndTheLeadersClockAhead() {
        cluster.followers().subList(0, 2).forEach(faults::kill);
        cluster.runFor(ofSeconds(2));
        faults.jumpClock(cluster.leader(), HOUR_MICROS);

        assertNextStampIsTrue();
    }

    @Test
    void stampsAreTrueAfterAStartOfAllUnderALeaderWhoseClockIsAhead() {
        cluster.hosts.forEach(faults::kill);
        long term = cluster.witness.ledger.term();
        faults.healAll();
        cluster.runUntil("a new leader commits", () -> cluster.witness.ledger.term() > term);
        var leader = cluster.leader();
        faults.jumpClock(leader, HOUR_MICROS);
        cluster.runUntil("it says that it is ready", leader::saysItIsReady);

        assertThat(cluster.leader()).isSameAs(leader);
        assertNextStampIsTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {HOUR_MICROS, -HOUR_MICROS})
    void twoWrongClocksAreOutvotedWhileTheOtherSeatsMove(long errorMicros) {
        var hub = SimulatedCluster.withSeed(1, new Shape(7, 0, 8, ofMillis(500), ofSeconds(1)));
        var leader = hub.leader();
        var others = hub.witness.placement().seats().stream()
                .map(hub.hosts::get)
                .filter(host -> host != leader)
                .toList();
        others.subList(0, 2).forEach(host -> hub.faults.jumpClock(host, errorMicros));
        hub.runFor(ofSeconds(1));
        others.subList(2, 4).forEach(hub.faults::kill);

        var errors = new ArrayList<Long>();
        for (int step = 0; step < 500; step++) {
            leader.call(
                    node -> completedFuture(node.nowMicros() - leader.wallMicros()),
                    answer -> errors.add(Math.abs(answer.orElseThrow())));
            hub.runFor(ofMillis(10));
        }

        assertThat(hub.witness.placement().seats()).contains(5, 6);
        assertThat(errors.stream().mapToLong(error -> error).max().orElseThrow())
                .isLessThan(100_000L);
    }

    @Test
    void aNodeThatWakesAfterARefusalOfStampsHasEndedDoesNotRepeatIt() {
        long stamp = stampWhileAllClocksAreAheadBy(3_000_000);
        var sleeper = cluster.followers().getFirst();
        cluster.runUntil("the refusal is about to end", () -> sleeper.wallMicros() > stamp - 600_000);
        assertRefused(Refusal.AHEAD);
        faults.stall(sleeper, "front", Nanos.millis(200));

        assertThat(cluster.submit(sleeper, bare())).isInstanceOf(Outcome.Decided.class);
    }

    @Test
    void aNodeWhoseClockIsWrongDatesActionsTruly() {
        var host = cluster.followers().getFirst();
        faults.jumpClock(host, HOUR_MICROS);
        var dates = new ArrayList<Long>();

        host.call(node -> completedFuture(node.nowMicros()), answer -> dates.add(answer.orElseThrow()));
        cluster.runUntil("it is answered", () -> !dates.isEmpty());

        assertThat(dates.getFirst()).isCloseTo(cluster.leader().wallMicros(), within(100_000L));
    }

    @Test
    void stampsFollowWhenAllClocksAreSetForward() {
        cluster.hosts.forEach(host -> faults.jumpClock(host, HOUR_MICROS));
        cluster.runFor(ofSeconds(1));

        assertNextStampIsTrue();
    }

    @Test
    void theClocksOfStoppedMembersVoteNoMore() {
        var others = cluster.followers();
        for (var host : others.subList(0, 2)) {
            faults.jumpClock(host, HOUR_MICROS);
            cluster.runFor(ofSeconds(1));
            faults.kill(host);
            faults.jumpClock(host, 0);
            cluster.runFor(ofSeconds(3));
        }
        faults.jumpClock(others.get(2), HOUR_MICROS);
        cluster.runFor(ofSeconds(1));
        assertRefused(Refusal.DISPUTED);

        faults.jumpClock(others.get(2), 0);
        cluster.runFor(ofSeconds(1));

        assertNextStampIsTrue();
        cluster.healAndCheck();
    }

    @Test
    void withTwoClocksAgainstTwoOnlyNewTransfersWithoutATimeAreRefused() {
        var saved = bare();
        var row = cluster.decide(cluster.leader(), saved);
        faults.kill(cluster.followers().getFirst());
        cluster.runFor(ofSeconds(3));
        faults.jumpClock(cluster.leader(), -HOUR_MICROS);
        faults.jumpClock(cluster.followers().get(1), -HOUR_MICROS);
        cluster.runFor(ofSeconds(1));

        var lines = List.of(cluster.world.harmless(), bare(), saved, cluster.world.harmless());
        cluster.clients.submitOnce(cluster.leader(), lines, _ -> {});
        cluster.runUntil("it is answered", cluster.clients::areIdle);

        var outcomes = lines.stream()
                .map(line -> cluster.clients.outcomes(line.id()).getLast())
                .toList();
        assertThat(outcomes.subList(1, 3))
                .containsExactly(new Outcome.Refused(Refusal.DISPUTED.cause()), new Outcome.Decided(row, true));
        assertThat(List.of(outcomes.getFirst(), outcomes.getLast()))
                .allSatisfy(
                        outcome -> assertThat(((Outcome.Decided) outcome).row().decidedAtMicros())
                                .isCloseTo(cluster.followers().getLast().wallMicros(), within(100_000L)));
        cluster.healAndCheck();
    }

    /** The checkers hold that each is either refused and not saved, or saved with a true stamp. */
    @Test
    void transfersThatAreUnderWayWhenClocksPartAreRefusedByTheLog() {
        cluster.followers().subList(0, 2).forEach(faults::kill);
        cluster.runFor(ofSeconds(3));
        var door = cluster.followers().getLast();
        var bare = new ArrayList<Transfer>();

        for (int millis = 0; millis < 1200; millis++) {
            faults.jumpClock(cluster.leader(), millis / 300 % 2 * HOUR_MICROS);
            bare.add(bare());
            cluster.clients.submitOnce(door, List.of(bare.getLast(), cluster.world.harmless()), _ -> {});
            cluster.runFor(ofMillis(1));
        }
        cluster.healAndCheck();

        long stamped = bare.stream()
                .filter(line -> cluster.witness.first(line.id()).isPresent())
                .count();
        assertThat(stamped).isBetween(300L, 900L);
        assertThat(cluster.witness.liveTransfers).isEqualTo(1200 + stamped);
    }

    @Test
    void neitherTwoDeadLeadersNorAFreezeOfAllCostsAStamp() {
        var sent = new ArrayList<Transfer>();
        for (int step = 0; step < 1200; step++) {
            if (step == 100 || step == 500) {
                faults.kill(cluster.leader());
            }
            sent.add(bare());
            cluster.clients.submitOnce(cluster.scheduler.pick(cluster.hosts), List.of(sent.getLast()), _ -> {});
            if (step == 900) {
                var thaws = cluster.hosts.stream()
                        .filter(Host::isReady)
                        .map(faults::freeze)
                        .toList();
                cluster.runFor(ofMillis(2500));
                thaws.forEach(Runnable::run);
            }
            cluster.runFor(ofMillis(10));
        }

        assertThat(sent.stream().flatMap(line -> cluster.clients.outcomes(line.id()).stream()))
                .noneMatch(StampsAreTrue::isRefusalOfAStamp);
        assertNextStampIsTrue();
    }

    @Test
    void stampsThatStandAheadGoOnOnceTheTimeHasCaughtUp() {
        stampWhileAllClocksAreAheadBy(5_000_000);
        assertRefused(Refusal.AHEAD);

        cluster.runFor(ofSeconds(4));

        assertNextStampIsTrue();
        cluster.healAndCheck();
    }

    @Test
    void anOperatorResetsStampsThatStandAYearAheadAndThatOutlastsARestart() {
        long ahead = stampWhileAllClocksAreAheadBy(365 * 24 * HOUR_MICROS);
        cluster.ask(node ->
                node.controls().resetStamps(ahead - 1, node.folderSecrets().adminTokenHash()));
        assertRefused(Refusal.AHEAD);

        cluster.ask(
                node -> node.controls().resetStamps(ahead, node.folderSecrets().adminTokenHash()));

        assertNextStampIsTrue();
        cluster.awaitTrim();
        cluster.hosts.forEach(faults::kill);
        faults.healAll();
        cluster.runUntilCalm();
        assertNextStampIsTrue();
        assertThat(new Staff(cluster).changes())
                .map(SignedChange::event)
                .containsExactly(new Event.Operated(new Operation.ClockReset(ahead)));
    }

    @Test
    void clocksThatStepBackAndForthAgeNothing() {
        cluster.retain(new Retention(60_000_000, 60_000_000));
        cluster.save(List.of(cluster.world.harmless()));
        for (int step = 1; step <= 8; step++) {
            long errorMicros = step % 2 * -60_000_000L;
            cluster.hosts.forEach(host -> faults.jumpClock(host, errorMicros));
            cluster.runFor(ofMillis(600));
        }

        assertThat(cluster.witness.cutoff.edges()).isZero();
    }

    @Test
    void aFreezeOfAllNodesAgesLittle() {
        cluster.retain(new Retention(10_000_000, 10_000_000));
        cluster.save(List.of(cluster.world.harmless()));
        cluster.runFor(ofSeconds(1));
        int leader = cluster.log.leader();

        cluster.hosts.forEach(faults::freeze);
        cluster.runFor(ofSeconds(20));
        faults.healAll();
        cluster.runFor(ofSeconds(2));

        assertThat(cluster.log.leader()).isEqualTo(leader);
        assertThat(cluster.witness.cutoff.edges()).isZero();
    }

    @Test
    void anOutageOfAllShardsUnderALogThatRunsOnAgesLittle() {
        var hub = SimulatedCluster.withSeed(1, new Shape(8, 5, 8, ofMillis(500), Duration.ofMinutes(10)));
        hub.retain(new Retention(10_000_000, 10_000_000));
        hub.save(List.of(hub.world.harmless()));
        hub.runFor(ofSeconds(1));

        hub.witness.placement().holders().forEach(id -> hub.faults.kill(hub.hosts.get(id)));
        hub.runFor(ofSeconds(20));
        assertThat(hub.witness.cutoff.edges()).isZero();

        hub.faults.healAll();
        hub.runUntil("it is forgotten in its time", () -> hub.witness.cutoff.edges() > 0);
    }

    private long stampWhileAllClocksAreAheadBy(long micros) {
        cluster.hosts.forEach(host -> faults.jumpClock(host, micros));
        cluster.runFor(ofSeconds(1));
        long stamp = nextStamp();
        cluster.hosts.forEach(host -> faults.jumpClock(host, 0));
        cluster.runFor(ofSeconds(1));
        return stamp;
    }

    private void assertRefused(Refusal refusal) {
        assertThat(cluster.submit(cluster.leader(), bare())).isEqualTo(new Outcome.Refused(refusal.cause()));
    }

    private Transfer bare() {
        return cluster.world.harmless().stampedAt(0);
    }

    private void assertNextStampIsTrue() {
        assertThat(nextStamp()).isCloseTo(cluster.followers().getLast().wallMicros(), within(100_000L));
    }

    private long nextStamp() {
        var transfer = bare();
        cluster.decide(cluster.leader(), transfer);
        return cluster.witness.first(transfer.id()).orElseThrow().transfer().timeMicros();
    }
}
