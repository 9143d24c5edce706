package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Row;
import ringwatch.pipeline.ingest.Outcome;

/** A busy cluster stands still for a moment, or a node falls behind. That costs the transfers of that moment, and few after it. */
class StallTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aStallRefusesNobodyAndItsBacklogDoesNotProlongIt(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        // That is a capacity of over 2,000 a second.
        cluster.hosts.forEach(host -> host.checkNanos = Nanos.micros(700));
        var sent = cluster.flood(1000, ofSeconds(6));
        cluster.runFor(ofSeconds(2));

        cluster.hosts.forEach(
                host -> cluster.faults.stall(host, "write", ofMillis(600).toNanos()));
        cluster.runFor(ofSeconds(5));

        var outcomes = sent.stream()
                .map(transfer -> cluster.clients.outcomes(transfer.id()).getFirst())
                .toList();
        assertThat(outcomes).allMatch(Outcome.Decided.class::isInstance);
        var late = outcomes.stream()
                .map(outcome -> ((Outcome.Decided) outcome).row().timedOut())
                .toList();
        assertThat(late.subList(2000, 2400)).containsOnly(true);
        assertThat(late.subList(3000, late.size())).containsOnly(false);
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 600})
    void transfersThatComeAfterAStallDoNotWaitForItsLateChecks(int millis) {
        var cluster = Bottleneck.CHECKS.cluster(4);
        var banks = new Banks(cluster);
        int rate = Bottleneck.CHECKS.percent(75);
        cluster.hosts.forEach(host -> cluster.faults.slowNetwork(host, Nanos.millis(3)));
        banks.send(rate, ofSeconds(5));

        cluster.hosts.forEach(host -> cluster.faults.stall(host, "write", Nanos.millis(millis)));
        banks.send(rate, ofSeconds(5));

        cluster.healAndCheck();
        assertThat(banks.all().refused()).isZero();
        assertThat(banks.between(5 + millis / 1000.0, 10).timeouts()).isLessThan(rate / 20);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLeaderWhoseFrontLoopStandsStillIsReplaced(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        var stalled = cluster.leader();
        var other = cluster.hosts.get((stalled.id + 1) % cluster.hosts.size());

        cluster.faults.stall(stalled, "front", ofSeconds(4).toNanos());
        cluster.runFor(ofSeconds(1));

        assertThat(cluster.leader()).isNotSameAs(stalled);
        assertThat(cluster.decide(other, cluster.world.harmless()).timedOut()).isFalse();
        cluster.healAndCheck();
    }

    /** In these runs a writer's lag hovers about the patience, so that the nodes disagree on whose turn a check is. */
    @ParameterizedTest
    @ValueSource(longs = {10, 20, 34})
    void noCheckIsLeftToEachOtherWhileAWriterFallsBehind(long seed) {
        assertThatNoCheckIsLeft(seed);
    }

    static void assertThatNoCheckIsLeft(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        cluster.limitCapacity(2000);

        var sent = cluster.flood(20_000, ofSeconds(4));
        cluster.runFor(ofSeconds(5));

        var rows = sent.subList(sent.size() / 2, sent.size()).stream()
                .flatMap(transfer -> cluster.clients.outcomes(transfer.id()).stream())
                .flatMap(outcome ->
                        outcome instanceof Outcome.Decided(var row, boolean _) ? Stream.of(row) : Stream.empty());
        assertThat(rows).hasSizeGreaterThan(2000).noneMatch(Row::timedOut);
    }
}
