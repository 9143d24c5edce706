package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import ringwatch.KnownBug;
import ringwatch.base.loop.Nanos;

/** The promises of time at their own limits, where other stories allow for what the cluster misses. */
class TimePromisesTest {
    /** At most 0.1 percent may time out, counted over the minute around a fault. */
    private static final double MOST_TIMEOUTS_PER_RATE = 0.001 * 60;

    @ParameterizedTest
    @EnumSource
    @KnownBug(
            value = "In the first second of one bank's flood, some transfers of a bank within its share time out",
            failsWith = "timeouts of the calm bank")
    void aFloodOfFullRequestsTimesOutNoCalmBank(Bottleneck bottleneck) {
        // With slow checks only a few time out, and on some seeds none.
        LongStream.range(13, 19).forEach(seed -> assertThatAFloodTimesOutNoCalmBank(bottleneck, seed));
    }

    private static void assertThatAFloodTimesOutNoCalmBank(Bottleneck bottleneck, long seed) {
        var cluster = bottleneck.cluster(seed);
        var calm = new Banks(cluster);
        var flood = new Banks(cluster);
        flood.linesPerRequest = 100;
        calm.begin(Banks.ALL.subList(1, 2), 100, ofSeconds(5));
        cluster.runFor(ofSeconds(1));

        flood.begin(Banks.ALL.subList(0, 1), 3 * bottleneck.capacity, ofSeconds(4));
        cluster.runFor(ofSeconds(5));

        assertThat(calm.all().timeouts())
                .as("timeouts of the calm bank: %s", calm.all())
                .isZero();
    }

    /** A request of 100 from each node is more than this cluster decides in a deadline. */
    @ParameterizedTest
    @EnumSource
    void onceItIsRationedAFloodOfFullRequestsTimesOutNobody(Bottleneck bottleneck) {
        var cluster = bottleneck.cluster(13);
        var calm = new Banks(cluster);
        var flood = new Banks(cluster);
        flood.linesPerRequest = 100;
        calm.begin(Banks.ALL.subList(1, 2), 100, ofSeconds(6));
        cluster.runFor(ofSeconds(1));

        flood.begin(Banks.ALL.subList(0, 1), 3 * bottleneck.capacity, ofSeconds(5));
        cluster.runFor(ofSeconds(6));

        cluster.healAndCheck();
        assertThat(calm.all().refused()).isZero();
        assertThat(calm.between(3, 6).timeouts()).isZero();
        assertThat(flood.between(3, 6).timeoutShare()).isLessThan(0.001);
        assertThat(flood.between(3, 6).inTime()).isGreaterThan(3L * bottleneck.percent(70));
    }

    /** As on real machines, whose cores all threads share: the more is under way, the longer each hop takes, and no loop has a queue. */
    @Test
    void aFloodThatWaitsWhereNoLoopSeesItDelaysNoCalmBankOnceItIsRationed() {
        var cluster = SimulatedCluster.withSeed(13);
        var calm = new Banks(cluster);
        var flood = new Banks(cluster);
        flood.linesPerRequest = 20;
        calm.begin(Banks.ALL.subList(1, 2), 100, ofSeconds(6));
        cluster.runFor(ofSeconds(1));

        flood.begin(Banks.ALL.subList(0, 1), 10_000, ofSeconds(5));
        for (int step = 0; step < 600; step++) {
            long hopNanos = Math.min(Nanos.millis(20), Nanos.micros(25) * flood.underWay);
            cluster.hosts.forEach(host -> cluster.network.setExtraNanos(host.id, hopNanos));
            cluster.runFor(ofMillis(10));
        }

        assertThat(calm.all().refused()).isZero();
        assertThat(calm.between(4, 6).inTime()).isEqualTo(calm.between(4, 6).tries());
        assertThat(flood.between(4, 6).inTime()).isGreaterThan(2000);
    }

    @Test
    void aStallOfASecondIsOverInFiveOnEverySeed() {
        for (int seed = 1; seed <= 12; seed++) {
            var cluster = Bottleneck.WRITERS.cluster(seed);
            var banks = new Banks(cluster);
            banks.send(Bottleneck.WRITERS.percent(70), ofSeconds(2));

            cluster.hosts.forEach(host -> cluster.faults.stall(host, "write", Nanos.seconds(1)));
            banks.send(Bottleneck.WRITERS.percent(70), ofSeconds(7));

            cluster.healAndCheck();
            assertThat(banks.all().refused() + banks.between(8, 9).timeouts()).isZero();
        }
    }

    @Test
    @KnownBug(
            value = "Near capacity, refusals go on for seconds after a stall of all writers, fed by the resends",
            failsWith = "late refusals")
    void refusalsEndWithinTwoSecondsOfAStallOfAllWriters() {
        var cluster = Bottleneck.WRITERS.cluster(17);
        var banks = new Banks(cluster);
        int rate = Bottleneck.WRITERS.percent(90);
        banks.send(rate, ofSeconds(2));

        cluster.hosts.forEach(host -> cluster.faults.stall(host, "write", Nanos.seconds(2)));
        banks.send(rate, ofSeconds(6));

        assertThat(banks.between(6, 8).refused()).as("late refusals").isZero();
    }

    @Test
    void aStartOfAllUnderLoadTimesNothingOut() {
        var cluster = Bottleneck.CHECKS.cluster(17);
        var banks = new Banks(cluster);
        var starts = cluster.hosts.stream().map(cluster.faults::kill).toList();

        starts.forEach(Runnable::run);
        banks.send(Bottleneck.CHECKS.percent(70), ofSeconds(3));

        assertThat(banks.all().timeouts()).as("%s", banks.all()).isZero();
    }

    /** The pause alone costs three quarters of the share, so on one seed chance would decide. */
    @Test
    @KnownBug(
            value = "A planned restart of the leader times transfers out if the lead takes a deadline to pass",
            failsWith = "timeouts in the hand-over")
    void aSlowHandOverOfTheLeadKeepsWithinTheShareOfTimeouts() {
        for (long seed = 17; seed < 37; seed++) {
            assertThat((double) throughASlowHandOver(seed).all().timeouts())
                    .as("timeouts in the hand-over")
                    .isLessThanOrEqualTo(MOST_TIMEOUTS_PER_RATE * Bottleneck.CHECKS.percent(50));
        }
    }

    /** These come late in the pause or after it, and so have time for all but waiting behind the whole burst. */
    @Test
    void theBurstAfterASlowHandOverTimesOutFewThatCouldBeInTime() {
        var timeouts = LongStream.range(17, 21)
                .map(seed -> throughASlowHandOver(seed).between(1.12, 3).timeouts());

        assertThat(timeouts.sum()).isLessThan(50);
    }

    private static Banks throughASlowHandOver(long seed) {
        var cluster = Bottleneck.CHECKS.cluster(seed);
        var banks = new Banks(cluster);
        int rate = Bottleneck.CHECKS.percent(50);
        cluster.log.handOverNanos = Nanos.millis(150);
        banks.nodes = cluster.followers();
        banks.send(rate, ofSeconds(1));

        cluster.faults.restartGently(cluster.leader());
        banks.send(rate, ofSeconds(2));
        return banks;
    }

    /** The leader keeps its majority through three members, and loses the five other nodes. */
    @Test
    void aBridgedPartitionKeepsWithinTheShareOfTimeouts() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(9, 0, 12, ofMillis(500), ofMinutes(10)));
        var banks = new Banks(cluster);
        int rate = 300;
        banks.send(rate, ofSeconds(1));

        cluster.faults.cutOff(List.of(cluster.leader()), cluster.followers().subList(3, 8), Faults.Way.BOTH);
        banks.send(rate, ofSeconds(3));

        assertThat((double) banks.all().timeouts()).isLessThanOrEqualTo(MOST_TIMEOUTS_PER_RATE * rate);
    }
}
