package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;

/** Forty banks offer more than the cluster can decide, and send again at once what is refused. */
class OverloadTest {
    @ParameterizedTest
    @EnumSource
    void atThreeTimesTheCapacityNearlyAllOfItIsDecidedInTimeAndRefusalsEndWithTheExcess(Bottleneck bottleneck) {
        var cluster = bottleneck.cluster(11);
        var banks = new Banks(cluster);

        banks.send(bottleneck.percent(70), ofSeconds(2));
        banks.send(3 * bottleneck.capacity, ofSeconds(4));
        banks.send(bottleneck.percent(70), ofSeconds(3));

        cluster.healAndCheck();
        assertThat(banks.between(0, 2).refused()).isZero();
        assertThat(banks.between(2, 3).timeouts())
                .as("until refusals begin: 1 percent of a flood of 40 s")
                .isLessThan(bottleneck.percent(40));
        assertThat(banks.between(2, 6).inTime()).isGreaterThan(4 * bottleneck.capacity * 8 / 10);
        assertThat(banks.between(3, 6).inTime()).isGreaterThan(3 * bottleneck.capacity * 95 / 100);
        assertThat(banks.between(3, 9).timeoutShare()).isLessThan(0.001);
        assertThat(banks.between(8, 9).refused()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void aLoadThatCreepsPastTheCapacityIsRefusedRatherThanTimedOut(Bottleneck bottleneck) {
        var cluster = bottleneck.cluster(12);
        var banks = new Banks(cluster);

        for (int percent = 85; percent < 145; percent += 5) {
            banks.send(bottleneck.percent(percent), ofMillis(500));
        }
        for (int percent = 150; percent <= 300; percent += 30) {
            banks.send(bottleneck.percent(percent), ofMillis(500));
        }

        cluster.healAndCheck();
        assertThat(banks.all().timeouts()).as("1 percent of a flood of 40 s").isLessThan(bottleneck.percent(40));
        assertThat(banks.between(4, 9).inTime()).isGreaterThan(5 * bottleneck.capacity * 95 / 100);
        assertThat(banks.between(4, 9).timeoutShare()).isLessThan(0.001);
    }

    @ParameterizedTest
    @CsvSource({"CHECKS, 70, 3", "WRITERS, 70, 3", "CHECKS, 85, 5", "WRITERS, 85, 5"})
    void allIsNormalSoonAfterAllWritersHaveStalledForTwoSeconds(Bottleneck bottleneck, int percent, int seconds) {
        var cluster = bottleneck.cluster(17);
        var banks = new Banks(cluster);
        banks.send(bottleneck.percent(percent), ofSeconds(2));

        cluster.hosts.forEach(host -> cluster.faults.stall(host, "write", Nanos.seconds(2)));
        banks.send(bottleneck.percent(percent), ofSeconds(6 + seconds));

        cluster.healAndCheck();
        assertThat(banks.between(2, 3).refused()).isZero();
        assertThat(banks.between(4 + seconds, 6 + seconds).refused()).isZero();
        assertThat(banks.between(4 + seconds, 6 + seconds).timeoutShare()).isLessThan(0.001);
    }

    /** Reading the wave keeps the nodes busy, so it has waited its time before any queue shows. */
    @Test
    void aWaveOfManySecondsWorkIsNotLetInWhole() {
        var cluster = Bottleneck.CHECKS.cluster(16);
        var banks = new Banks(cluster);
        banks.linesPerRequest = 100;
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "front", Nanos.millis(120)));

        banks.begin(Banks.ALL.subList(0, 3), 2_000_000, ofMillis(10));
        cluster.onFlood(ofSeconds(2));

        cluster.runFor(ofSeconds(2));
        cluster.healAndCheck();
        var wave = banks.between(0, 0.01);
        assertThat(wave.tries()).isGreaterThan(5L * Bottleneck.CHECKS.capacity);
        assertThat(wave.tries() - wave.refused()).isLessThan(Bottleneck.CHECKS.capacity);
    }

    /** The flood goes to one node, and makes a queue that all nodes see. */
    @ParameterizedTest
    @EnumSource
    void oneBanksFloodRefusesNoOtherBank(Bottleneck bottleneck) {
        var cluster = bottleneck.cluster(13);
        var banks = new Banks(cluster);
        var flood = new Banks(cluster);
        flood.nodes = List.of(cluster.hosts.getFirst());

        banks.begin(Banks.ALL.subList(1, 40), bottleneck.percent(70), ofSeconds(6));
        cluster.runFor(ofSeconds(2));
        flood.begin(Banks.ALL.subList(0, 1), 2 * bottleneck.capacity, ofSeconds(4));

        cluster.runFor(ofSeconds(4));
        cluster.healAndCheck();
        assertThat(banks.all().refused()).isZero();
        assertThat(banks.between(3, 6).timeoutShare()).isLessThan(0.01);
        assertThat(flood.between(3, 6).inTime()).isGreaterThan(3 * bottleneck.percent(30) * 7 / 10);
    }

    @ParameterizedTest
    @EnumSource
    void banksThatAreOverTheirShareGetEqualPartsHoweverHardTheyPush(Bottleneck bottleneck) {
        assertThatBanksOverTheirShareGetEqualParts(bottleneck, 14);
    }

    static void assertThatBanksOverTheirShareGetEqualParts(Bottleneck bottleneck, long seed) {
        var cluster = bottleneck.cluster(seed);
        var banks = new Banks(cluster);
        var pushing = Banks.ALL.subList(0, 5);
        var over = Banks.ALL.subList(5, 10);
        var within = Banks.ALL.subList(10, 40);

        banks.begin(within, bottleneck.capacity / 2, ofSeconds(6));
        banks.begin(over, bottleneck.capacity / 2, ofSeconds(6));
        banks.begin(pushing, 2 * bottleneck.capacity, ofSeconds(6));

        cluster.runFor(ofSeconds(6));
        cluster.healAndCheck();
        assertThat(banks.between(2, 6, within).refused()).isZero();
        assertThat(banks.between(2, 6, over).inTime())
                .isGreaterThan(banks.between(2, 6, pushing).inTime() * 3 / 4);
    }

    /** No sender does anything new, so there is no surge to go by. */
    @ParameterizedTest
    @EnumSource
    void whenTheMachinesLoseHalfTheirSpeedWhatTheyCanStillCarryIsDecidedInTime(Bottleneck bottleneck) {
        var cluster = bottleneck.cluster(15);
        var banks = new Banks(cluster);

        banks.send(bottleneck.percent(70), ofSeconds(2));
        cluster.faults.starveAll(0.5);
        banks.send(bottleneck.percent(70), ofSeconds(6));

        cluster.healAndCheck();
        assertThat(banks.between(5, 8).inTime()).isGreaterThan(3 * bottleneck.capacity / 2 * 8 / 10);
        assertThat(banks.between(5, 8).timeoutShare()).isLessThan(0.01);
    }

    @ParameterizedTest
    @ValueSource(longs = {11, 12})
    void aSlowNodePassesOnTheChecksThatItHasNoTimeFor(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        var banks = new Banks(cluster);
        banks.linesPerRequest = 20;
        // Its fifth of the load is half again what it can check.
        cluster.hosts.get(2).checkNanos = Nanos.micros(2100);

        banks.send(1200, ofSeconds(6));

        cluster.healAndCheck();
        assertThat(banks.all().refused()).isZero();
        assertThat(banks.between(3, 6).timeouts()).isZero();
    }
}
