package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import ringwatch.KnownBug;
import ringwatch.base.loop.Nanos;

/** Forty banks offer 70 percent of what the cluster can carry. Whatever makes it slow then, a refusal would not help. */
class NoNeedlessRefusalTest {
    /** New checks go before late ones. A writer must keep the log's order, so where it is the bottleneck all wait for longer. */
    @ParameterizedTest
    @CsvSource({
        "CHECKS, write, 2",
        "CHECKS, check, 2",
        "CHECKS, front, 2",
        "WRITERS, write, 5",
        "WRITERS, check, 2",
        "WRITERS, front, 5"
    })
    void aStallOfASecondOnAllNodes(Bottleneck bottleneck, String loop, int secondsToRecover) {
        assertThatAStallOfASecondPasses(bottleneck, loop, secondsToRecover, 21);
    }

    static void assertThatAStallOfASecondPasses(Bottleneck bottleneck, String loop, int secondsToRecover, long seed) {
        var cluster = bottleneck.cluster(seed);
        var banks = new Banks(cluster);
        banks.send(bottleneck.percent(70), ofSeconds(2));

        cluster.hosts.forEach(host -> cluster.faults.stall(host, loop, Nanos.seconds(1)));
        banks.send(bottleneck.percent(70), ofSeconds(2 + secondsToRecover));

        cluster.healAndCheck();
        assertThat(banks.all().refused()).isZero();
        assertThat(banks.between(3 + secondsToRecover, 4 + secondsToRecover).timeouts())
                .as("timeouts after the recovery")
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"CHECKS, 1", "CHECKS, 3", "WRITERS, 1", "WRITERS, 20"})
    void slowMachinesThatOftenStall(Bottleneck bottleneck, int linesPerRequest) {
        var cluster = bottleneck.cluster(22);
        var banks = new Banks(cluster);
        banks.linesPerRequest = linesPerRequest;
        cluster.faults.starveAll(0.5);
        cluster.hosts.forEach(host -> cluster.faults.slowNetwork(host, Nanos.millis(2)));

        for (int round = 0; round < 5; round++) {
            // At half speed and with these stalls they carry 40 percent of their full capacity.
            banks.send(bottleneck.percent(28), ofSeconds(2));
            var frozen = cluster.hosts.stream().map(cluster.faults::freeze).toList();
            frozen.forEach(thaw -> cluster.scheduler.after(Nanos.millis(200), thaw));
        }

        cluster.healAndCheck();
        assertThat(banks.all().refused()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void shortStallsWhileTheLoadRises(Bottleneck bottleneck) {
        var cluster = bottleneck.cluster(26);
        var banks = new Banks(cluster);

        for (int percent = 10; percent <= 80; percent += 10) {
            banks.send(bottleneck.percent(percent), ofMillis(500));
            cluster.hosts.forEach(host -> cluster.faults.stall(host, "check", Nanos.millis(45)));
        }
        banks.send(bottleneck.percent(80), ofSeconds(1));

        cluster.healAndCheck();
        assertThat(banks.all().refused()).isZero();
    }

    /** The load is 70 percent of what the other four can carry. */
    @ParameterizedTest
    @CsvSource({
        "CHECKS, true, true", "CHECKS, true, false", "CHECKS, false, true", "CHECKS, false, false",
        "WRITERS, true, true", "WRITERS, true, false", "WRITERS, false, true", "WRITERS, false, false"
    })
    void aNodeThatIsKilledOrFrozen(Bottleneck bottleneck, boolean isLeader, boolean isKilled) {
        var cluster = bottleneck.cluster(23);
        var banks = new Banks(cluster);
        banks.send(bottleneck.percent(56), ofSeconds(2));
        var victim = isLeader ? cluster.leader() : cluster.followers().getFirst();

        var _ = isKilled ? cluster.faults.kill(victim) : cluster.faults.freeze(victim);
        banks.nodes = cluster.hosts.stream().filter(host -> host != victim).toList();
        banks.send(bottleneck.percent(56), ofSeconds(3));
        cluster.runFor(ofMillis(200));

        assertThat(banks.all().refused()).isZero();
        assertThat(banks.between(4, 5).inTime()).isEqualTo(banks.between(4, 5).tries());
        cluster.healAndCheck();
    }

    /** The answers still come at nine tenths of the best rate, which is only the load itself. That has long been steady. */
    @Test
    @KnownBug(value = "A slight dip of the speed is taken for an overload", failsWith = "refusals in the dip")
    void aSecondAndAHalfInWhichTheMachinesAreJustTooSlow() {
        var bottleneck = Bottleneck.WRITERS;
        var cluster = bottleneck.cluster(27);
        var banks = new Banks(cluster);
        banks.send(bottleneck.percent(70), ofSeconds(10));
        cluster.faults.starveAll(0.65);
        banks.send(bottleneck.percent(70), ofMillis(1500));
        cluster.hosts.forEach(host -> host.processor.restore());
        banks.send(bottleneck.percent(70), ofSeconds(2));
        cluster.healAndCheck();

        assertThat(banks.all().refused()).as("refusals in the dip").isZero();
    }

    @ParameterizedTest
    @EnumSource
    void aHandOver(Bottleneck bottleneck) {
        var cluster = bottleneck.cluster(24);
        var banks = new Banks(cluster);
        var leader = cluster.leader();
        banks.nodes = cluster.followers();
        banks.send(bottleneck.percent(56), ofSeconds(2));

        cluster.faults.restartGently(leader);
        banks.send(bottleneck.percent(56), ofSeconds(2));

        cluster.healAndCheck();
        assertThat(cluster.leader()).isNotSameAs(leader);
        assertThat(banks.all().refused()).isZero();
        assertThat(banks.all().timeouts()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void oneWriterThatStallsForTwoSeconds(Bottleneck bottleneck) {
        var cluster = bottleneck.cluster(25);
        var banks = new Banks(cluster);
        banks.send(bottleneck.percent(56), ofSeconds(2));

        cluster.faults.stall(cluster.followers().getFirst(), "write", Nanos.seconds(2));
        banks.send(bottleneck.percent(56), ofSeconds(4));

        cluster.healAndCheck();
        assertThat(banks.all().refused()).isZero();
    }
}
