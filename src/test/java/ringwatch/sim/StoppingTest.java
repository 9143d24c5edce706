package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Row;
import ringwatch.pipeline.ingest.Outcome;

class StoppingTest {
    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "3, 0", "4, 0", "1, 40", "2, 40"})
    void restartingEveryNodeInTurnUnderLoadCausesNoTimeout(long seed, long handOverMillis) {
        var cluster = SimulatedCluster.withSeed(seed);
        cluster.log.handOverNanos = Nanos.millis(handOverMillis);
        long term = cluster.log.term();

        for (var host : cluster.hosts) {
            var process = host.machine();
            cluster.flood(4000, ofMillis(250));
            cluster.runFor(ofMillis(52));
            cluster.faults.restartGently(host);
            cluster.runUntil("it is back", () -> !process.isAlive() && host.isReady());
        }

        cluster.healAndCheck();
        assertThat(cluster.log.term()).isGreaterThan(term);
        assertThat(cluster.rows()).isNotEmpty().noneMatch(Row::timedOut);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLeaderThatStopsCostsTheOtherNodesNoRefusalAndNoTimeout(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);

        assertThat(timeoutsAsTheLeaderStops(cluster, 40)).hasSize(1500).containsOnly(false);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aHandOverThatOutlastsADeadlineRefusesNothingAndTimesOutOnlyWhatItHeldUp(long seed) {
        var timeouts = timeoutsAsTheLeaderStops(SimulatedCluster.withSeed(seed), 400);

        assertThat(timeouts.subList(0, 150)).containsOnly(false);
        assertThat(timeouts.subList(250, 400)).containsOnly(true);
        assertThat(timeouts.subList(650, 1500)).containsOnly(false);
    }

    /** The other nodes get a transfer each millisecond, and the leader stops after the 200th. Each must get its row. */
    private static List<Boolean> timeoutsAsTheLeaderStops(SimulatedCluster cluster, long handOverMillis) {
        cluster.log.handOverNanos = Nanos.millis(handOverMillis);
        var leader = cluster.leader();
        var others = cluster.followers();
        var sent = Stream.generate(cluster.world::harmless).limit(1500).toList();
        for (int i = 0; i < sent.size(); i++) {
            var request = sent.subList(i, i + 1);
            cluster.scheduler.after(
                    Nanos.millis(i),
                    () -> cluster.clients.submitOnce(cluster.scheduler.pick(others), request, _ -> {}));
        }
        cluster.runFor(ofMillis(200));

        cluster.faults.restartGently(leader);
        cluster.runFor(ofSeconds(2));

        assertThat(cluster.leader()).isNotSameAs(leader);
        cluster.healAndCheck();
        var outcomes = sent.stream()
                .map(transfer -> cluster.clients.outcomes(transfer.id()).getFirst())
                .toList();
        assertThat(outcomes).allMatch(Outcome.Decided.class::isInstance);
        return outcomes.stream()
                .map(outcome -> ((Outcome.Decided) outcome).row().timedOut())
                .toList();
    }

    @Test
    void whenAllStopAtOnceNobodyWaitsToHandOverAndEachHasACheckpoint() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(5, 0, 8, ofSeconds(20), ofSeconds(600)));
        cluster.openRing(3);
        long index = cluster.hosts.stream()
                .mapToLong(host -> host.status().orElseThrow().writtenIndex())
                .min()
                .orElseThrow();
        var processes = cluster.hosts.stream().map(Host::machine).toList();

        cluster.hosts.forEach(cluster.faults::restartGently);
        cluster.runFor(ofMillis(300));

        assertThat(processes).noneMatch(SimulatedMachine::isAlive);
        cluster.runUntilCalm();
        assertThat(cluster.hosts).allMatch(host -> host.status().orElseThrow().checkpointIndex() >= index);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 40})
    void aLeaderWhoseWriterIsStuckHandsOverWithoutATimeout(long handOverMillis) {
        var cluster = SimulatedCluster.withSeed(1);
        cluster.log.handOverNanos = Nanos.millis(handOverMillis);
        var leader = cluster.leader();
        cluster.flood(2000, ofSeconds(6));

        cluster.faults.stall(leader, "write", Nanos.seconds(7));
        cluster.runFor(ofSeconds(4));
        assertThat(cluster.leader())
                .as("a short stall is not worth a hand-over")
                .isEqualTo(leader);
        cluster.runFor(ofSeconds(2));

        assertThat(cluster.leader()).isNotEqualTo(leader);
        cluster.healAndCheck();
        assertThat(cluster.rows()).isNotEmpty().noneMatch(Row::timedOut);
    }
}
