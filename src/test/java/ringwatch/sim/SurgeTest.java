package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.HashMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;

/** A surge or a stall must not become a collapse: not by its refusals, its late checks, or the noise of the hosts. */
class SurgeTest {
    /** Each is tried seven times. Refused at random, few would get in at the first. */
    @ParameterizedTest
    @EnumSource
    void aSlightExcessRefusesTheSameFewAgainAndMostAreDecidedAtTheFirstTry(Bottleneck bottleneck) {
        var cluster = bottleneck.cluster(51);
        var banks = new Banks(cluster);

        banks.send(bottleneck.percent(70), ofSeconds(1));
        banks.send(bottleneck.percent(125), ofSeconds(6));

        var late = banks.between(4, 7);
        assertThat(banks.inTimeAtFirstTry(4, 7)).isGreaterThan(3L * bottleneck.percent(60));
        assertThat(late.refused()).isLessThan(3 * late.inTime());
    }

    /** Rings are among what is sent, and a checker holds each alert to five seconds. */
    @ParameterizedTest
    @CsvSource({
        "CHECKS, 30, false", "WRITERS, 30, false",
        "CHECKS, 45, false", "WRITERS, 45, false",
        "CHECKS, 50, true", "WRITERS, 50, true"
    })
    void afterAllWritersHaveStalledForTwoSecondsRefusalsEndInOneAndAllIsNormalInThree(
            Bottleneck bottleneck, int percent, boolean arePatient) {
        var cluster = bottleneck.cluster(52);
        var banks = banksThatCloseRings(cluster, 0.01);
        banks.arePatient = arePatient;
        banks.send(bottleneck.percent(percent), ofSeconds(2));

        cluster.hosts.forEach(host -> cluster.faults.stall(host, "write", Nanos.seconds(2)));
        banks.send(bottleneck.percent(percent), ofSeconds(7));

        cluster.healAndCheck();
        assertThat(cluster.alerts()).isNotEmpty();
        assertThat(banks.lastAnswer(Banks.Try::isRefused)).isLessThan(5);
        assertThat(banks.lastAnswer(each -> each.attempt() > 1 || !each.isInTime()))
                .isLessThan(7);
    }

    /** The checker counts from the save, and so misses the seconds for which a request waited to be let in. */
    @ParameterizedTest
    @CsvSource({"1052, 90, 2", "52, 95, 1", "1052, 95, 1"})
    void afterAStallEachAlertComesWithinFiveSecondsOfItsRequest(long seed, int percent, int stalledSeconds) {
        var cluster = Bottleneck.CHECKS.cluster(seed);
        var banks = banksThatCloseRings(cluster, 0.03);
        banks.arePatient = true;
        long startNanos = cluster.scheduler.now();
        var readNanos = new HashMap<Name, Long>();
        cluster.scheduler.every(Nanos.millis(10), () -> {
            for (var alert : cluster.alerts()) {
                readNanos.putIfAbsent(alert.transfer(), cluster.scheduler.now() - startNanos);
            }
        });
        banks.send(Bottleneck.CHECKS.percent(percent), ofSeconds(2));

        cluster.hosts.forEach(host -> cluster.faults.stall(host, "write", Nanos.seconds(stalledSeconds)));
        banks.send(Bottleneck.CHECKS.percent(percent), ofSeconds(7));

        cluster.healAndCheck();
        long slowestNanos = 0;
        for (var each : banks.tries) {
            if (each.outcome() instanceof Outcome.Decided(var row, boolean _)) {
                slowestNanos = Math.max(slowestNanos, readNanos.getOrDefault(row.id(), 0L) - each.sentNanos());
            }
        }
        assertThat(slowestNanos).isPositive().isLessThan(Nanos.seconds(5));
    }

    @ParameterizedTest
    @ValueSource(strings = {"check", "write"})
    void howeverLongAStallLastsUnderAFloodFewChecksAreOwed(String loop) {
        var cluster = Bottleneck.CHECKS.cluster(53);
        var banks = new Banks(cluster);
        banks.send(Bottleneck.CHECKS.percent(70), ofSeconds(2));

        cluster.hosts.forEach(host -> cluster.faults.stall(host, loop, Nanos.seconds(2)));
        banks.begin(Banks.ALL, 2 * Bottleneck.CHECKS.capacity, ofSeconds(3));

        for (int look = 0; look < 30; look++) {
            cluster.runFor(ofMillis(100));
            assertThat(cluster.witness.ledger.owed().size()).isLessThan(Bottleneck.CHECKS.capacity / 2);
        }
    }

    /** Each hop takes so long that the slowest answers are over 95 ms when idle, and one host or another often stands still. */
    @ParameterizedTest
    @EnumSource
    void noisyHostsRefuseNothingThatTheyCanCarryBeforeOrAfterAFlood(Bottleneck bottleneck) {
        assertThatNoisyHostsRefuseNothingNeedlessly(bottleneck, 54);
    }

    static void assertThatNoisyHostsRefuseNothingNeedlessly(Bottleneck bottleneck, long seed) {
        var cluster = bottleneck.cluster(seed);
        cluster.hosts.forEach(host -> cluster.faults.slowNetwork(host, Nanos.millis(7)));
        for (long at = 0; at < Nanos.seconds(14); at += Nanos.millis(cluster.scheduler.between(100, 300))) {
            cluster.scheduler.after(at, () -> {
                var host = cluster.scheduler.pick(cluster.hosts);
                cluster.faults.stall(host, "front", Nanos.millis(cluster.scheduler.between(10, 45)));
            });
        }
        var banks = new Banks(cluster);

        banks.send(bottleneck.percent(60), ofSeconds(4));
        banks.send(3 * bottleneck.capacity, ofSeconds(4));
        banks.send(bottleneck.percent(60), ofSeconds(6));

        assertThat(banks.between(0, 4).refused()).isZero();
        assertThat(banks.between(5, 8).inTime()).isGreaterThan(3L * bottleneck.percent(60));
        // The last resends come a second after the flood.
        assertThat(banks.between(11, 14).refused()).isZero();
    }

    /** Each hop takes longer from one moment on, as when hosts lose their cores to neighbours. The cluster can carry as much as before. */
    @ParameterizedTest
    @EnumSource
    void hostsThatTurnSlowAfterABurstGoOnCarryingTheirLoad(Bottleneck bottleneck) {
        assertThatHostsThatTurnSlowCarryTheirLoad(bottleneck, 55);
    }

    static void assertThatHostsThatTurnSlowCarryTheirLoad(Bottleneck bottleneck, long seed) {
        var cluster = bottleneck.cluster(seed);
        cluster.hosts.forEach(host -> cluster.faults.slowNetwork(host, Nanos.millis(4)));
        var banks = new Banks(cluster);
        banks.send(bottleneck.percent(50), ofSeconds(10));
        banks.send(2 * bottleneck.capacity, ofSeconds(1));

        cluster.hosts.forEach(host -> cluster.faults.slowNetwork(host, Nanos.millis(7)));
        banks.send(bottleneck.percent(50), ofSeconds(5));

        assertThat(banks.between(14, 16).refused()).isZero();
        assertThat(banks.between(14, 16).timeoutShare()).as("share of timeouts").isLessThan(0.01);
    }

    /** Fewer in flight would be no quicker there, and the resends are an excess for as long as anything is refused. */
    @ParameterizedTest
    @EnumSource
    void busyHostsDecideNoLessWhileTheyShedAndSoWorkOffTheResends(Bottleneck bottleneck) {
        assertThatBusyHostsWorkOffTheResends(bottleneck, 56);
    }

    static void assertThatBusyHostsWorkOffTheResends(Bottleneck bottleneck, long seed) {
        var cluster = onBusyHosts(bottleneck.cluster(seed), 26);
        var banks = new Banks(cluster);
        banks.arePatient = true;
        banks.send(bottleneck.percent(65), ofSeconds(8));

        cluster.hosts.forEach(host -> cluster.faults.stall(host, "write", Nanos.seconds(2)));
        banks.send(bottleneck.percent(65), ofSeconds(18));

        assertThat(banks.between(0, 8).refused()).isZero();
        assertThat(banks.between(8, 11).refused()).isPositive();
        assertThat(banks.between(11, 15).inTime())
                .as("decided in time while shedding")
                .isGreaterThan(banks.between(4, 8).inTime());
        assertThat(banks.between(18, 26).refused()).as("late refusals").isZero();
    }

    /** The hops' time wanders, and one host or another often stands still. About 4 percent time out at any load. */
    private static SimulatedCluster onBusyHosts(SimulatedCluster cluster, int seconds) {
        var scheduler = cluster.scheduler;
        for (long at = 0; at < Nanos.seconds(seconds); at += Nanos.millis(scheduler.between(100, 300))) {
            scheduler.after(at, () -> {
                long hopNanos = Nanos.micros(scheduler.between(2000, 4500));
                cluster.hosts.forEach(host -> cluster.network.setExtraNanos(host.id, hopNanos));
                cluster.faults.stall(
                        scheduler.pick(cluster.followers()), "front", Nanos.millis(scheduler.between(60, 140)));
            });
        }
        return cluster;
    }

    /** About this share of the transfers closes a ring of three. */
    private static Banks banksThatCloseRings(SimulatedCluster cluster, double share) {
        var banks = new Banks(cluster);
        var legs = new ArrayDeque<Transfer>();
        banks.transfers = () -> {
            if (legs.isEmpty() && cluster.scheduler.chance(share)) {
                legs.addAll(cluster.world.ring(3).legs());
            }
            return legs.isEmpty() ? cluster.world.harmless() : legs.remove();
        };
        return banks;
    }
}
