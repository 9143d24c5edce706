package ringwatch.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes answer, but their checkpoints never end. Besides what each story asserts, every checker watches it. */
class HungDisksTest {
    private static final Duration EVERY = ofSeconds(5);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeWhoseDiskHangsBecomesUnreadyAndIsRebuiltAndPinsTheLogNoLonger(boolean leads) {
        var cluster = SimulatedCluster.withSeed(1, new Shape(6, 0, 8, EVERY, ofSeconds(140)));
        var ring = cluster.openRing(6);
        cluster.awaitTrim();
        var hung = leads ? cluster.leader() : cluster.followers().getFirst();
        var shards = cluster.witness.placement().shardsOf(hung.id);

        cluster.faults.hangUpkeep(hung);
        cluster.runFor(ofSeconds(125));
        assertThat(hung.status().orElseThrow().problem()).contains("no checkpoint");
        assertThat(cluster.leader()).isNotEqualTo(hung);
        assertThat(cluster.witness.placement().shardsOf(hung.id)).isEqualTo(shards);

        cluster.runFor(ofSeconds(15));
        cluster.awaitTrim();
        assertThat(cluster.witness.placement().shardsOf(hung.id).isEmpty()).isTrue();
        assertThat(cluster.log.seats()).doesNotContain(hung.id);

        cluster.faults.healAll();
        cluster.runUntil(
                "it has shards again",
                () -> !cluster.witness.placement().shardsOf(hung.id).isEmpty());
        cluster.save(List.of(ring.closingLeg()));
        cluster.healAndCheck();
        assertThat(cluster.alertsFor(ring.closingLeg())).hasSize(1);
    }

    @Test
    void aMemberWhoseLogAloneHangsBecomesUnreadyAndLosesItsSeat() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(6, 0, 8, EVERY, ofSeconds(15)));
        var hung = cluster.followers().getFirst();

        var mend = cluster.faults.hangLog(hung);
        cluster.runFor(ofSeconds(55));
        assertThat(hung.isReady()).isTrue();
        cluster.runFor(ofSeconds(10));
        assertThat(hung.status().orElseThrow().problem()).contains("part of the log");
        cluster.runFor(ofSeconds(25));

        assertThat(cluster.log.seats()).doesNotContain(hung.id);
        assertThat(hung.isReady()).isFalse();
        mend.run();
        cluster.healAndCheck();
    }

    @Test
    void soDoesOneThatHasAlsoFallenBehindTheLog() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(6, 0, 8, ofSeconds(30), ofSeconds(15)));
        var hung = cluster.followers().getFirst();
        hung.backlogBytes = 100_000;
        cluster.faults.kill(hung).run();
        cluster.runUntil("it is ready", hung::isReady);

        cluster.faults.hangLog(hung);
        cluster.faults.hangWriter(hung);
        cluster.flood(200, ofSeconds(20));
        cluster.runFor(ofSeconds(45));
        assertThat(hung.status().orElseThrow().problem()).contains("behind the log");
        cluster.runFor(ofSeconds(20));

        assertThat(hung.status().orElseThrow().problem()).contains("part of the log");
    }

    /** Three of the others' checkpoints take under 90 s, and the usual patience is ten minutes. */
    @Test
    void aHungNodeIsGivenUpSoonerIfItsLogWouldFillTheOtherDisks() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(5, 0, 8, ofSeconds(30), ofMinutes(10)));
        var hung = cluster.followers().getFirst();
        cluster.runFor(ofSeconds(30));

        cluster.faults.hangUpkeep(hung);
        cluster.flood(200, ofSeconds(10));
        cluster.runFor(ofSeconds(11));
        long pinned = cluster.log.lastIndex();
        cluster.leader().drive.freeBytes = 1 << 18;
        cluster.runFor(ofSeconds(20));
        assertThat(hung.isReady()).isTrue();

        cluster.runFor(ofSeconds(65));
        assertThat(cluster.witness.placement().shardsOf(hung.id).isEmpty()).isTrue();
        assertThat(cluster.witness.trimmedThrough).isGreaterThan(pinned);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneThatHasBeenDeadForAMinuteOrWhoseLogHangsToo(boolean isDead) {
        var cluster = SimulatedCluster.withSeed(1, new Shape(5, 0, 8, ofSeconds(30), ofMinutes(10)));
        var lost = cluster.followers().getFirst();
        cluster.runFor(ofSeconds(30));

        if (isDead) {
            cluster.faults.kill(lost);
        } else {
            cluster.faults.hangUpkeep(lost);
            cluster.faults.hangLog(lost);
        }
        cluster.runFor(ofSeconds(2));
        cluster.flood(200, ofSeconds(10));
        cluster.runFor(ofSeconds(11));
        cluster.leader().drive.freeBytes = 1 << 18;
        cluster.runFor(ofSeconds(40));
        assertThat(cluster.witness.placement().moving()).isZero();
        assertThat(cluster.witness.placement().shardsOf(lost.id).isEmpty()).isFalse();

        cluster.runFor(ofSeconds(15));
        assertThat(cluster.witness.placement().shardsOf(lost.id).cardinality()).isLessThan(4);
    }

    @Test
    void anOutageOfTheLogSinglesOutNobody() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(9, 3, 8, ofSeconds(30), ofMinutes(10)));
        for (int outage : List.of(70, 100)) {
            cluster.runFor(ofSeconds(35));
            cluster.hosts.subList(0, 3).forEach(cluster.faults::kill);
            cluster.runFor(ofSeconds(outage));
            cluster.faults.healAll();
            cluster.runUntilCalm();
            for (int second = 0; second < 30; second++) {
                assertThat(cluster.hosts).allMatch(Host::isReady);
                cluster.runFor(ofSeconds(1));
            }
        }
    }

    @Test
    void whenAllGraphNodesHangAlikeNoneIsGivenUp() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(7, 4, 4, ofSeconds(30), ofSeconds(1)));
        cluster.runFor(ofSeconds(50));
        var before = cluster.witness.placement();

        before.holders().forEach(node -> cluster.faults.hangUpkeep(cluster.hosts.get(node)));
        cluster.runFor(ofMinutes(3));

        assertThat(cluster.hosts).allMatch(Host::isReady);
        assertThat(cluster.witness.placement()).isEqualTo(before);
    }
}
