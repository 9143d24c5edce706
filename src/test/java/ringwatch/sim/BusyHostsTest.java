package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.KnownBug;
import ringwatch.base.loop.Nanos;

/** What runs at full size met on hosts that often pause, or on code that was not yet optimised. */
class BusyHostsTest {
    private static final double MOST_TIMEOUTS = 0.001;
    private static final Shape THREE_SITES = new Shape(6, 0, 8, ofMillis(500), ofMinutes(10)).inSites("abcabc");

    @Test
    void busyHostsAreNormalTwoSecondsAfterTheLeadersSiteIsLost() {
        for (long seed = 1; seed <= 5; seed++) {
            assertThat(losingTheLeadersSiteAfterTwoSeconds(seed).between(4, 7).timeoutShare())
                    .as("share of timeouts")
                    .isLessThan(MOST_TIMEOUTS);
        }
    }

    @Test
    @KnownBug(
            value =
                    "A load that begins after a start, and is too much for cold code, times out much of its first second",
            failsWith = "timeouts on cold code")
    void aLoadThatOnlyOptimisedCodeCanCarryIsRefusedRatherThanTimedOut() {
        var cluster = Bottleneck.CHECKS.cluster(2);
        cluster.hosts.stream().map(cluster.faults::kill).toList().forEach(Runnable::run);
        cluster.hosts.forEach(host -> host.processor.crowding = () -> 3);
        cluster.runUntilCalm();
        var banks = new Banks(cluster);

        banks.send(Bottleneck.CHECKS.percent(70), ofSeconds(2));

        assertThat(banks.all().timeouts()).as("timeouts on cold code").isZero();
    }

    @Test
    @KnownBug(
            value = "On busy hosts a flood times out over 0.1 percent of what is decided",
            failsWith = "share of timeouts")
    void aFloodOnBusyHostsKeepsWithinTheShareOfTimeouts() {
        var cluster = Bottleneck.CHECKS.cluster(1);
        var scheduler = cluster.scheduler;
        cluster.hosts.forEach(host -> cluster.faults.slowNetwork(host, Nanos.millis(5)));
        often(
                scheduler,
                () -> cluster.faults.stall(
                        scheduler.pick(cluster.hosts), "front", Nanos.millis(scheduler.between(10, 45))));
        var banks = new Banks(cluster);
        banks.arePatient = true;

        banks.send(Bottleneck.CHECKS.percent(50), ofSeconds(3));
        banks.send(Bottleneck.CHECKS.percent(200), ofSeconds(4));

        assertThat(banks.between(3, 7).timeoutShare()).as("share of timeouts").isLessThan(MOST_TIMEOUTS);
    }

    /** Two of the four other nodes pause, and the banks send to the two that do not. */
    private static Banks losingTheLeadersSiteAfterTwoSeconds(long seed) {
        var cluster = SimulatedCluster.withSeed(seed, THREE_SITES);
        var scheduler = cluster.scheduler;
        cluster.network.moveApart(THREE_SITES.sites(), Nanos.micros(3500), 20_000_000);
        var others = cluster.hosts.stream()
                .filter(host -> cluster.network.isFar(host.id, cluster.leader().id))
                .toList();
        often(
                scheduler,
                () -> scheduler.after(
                        Nanos.millis(scheduler.between(40, 90)),
                        cluster.faults.freeze(scheduler.pick(others.subList(0, 2)))));
        var banks = new Banks(cluster);
        banks.nodes = others.subList(2, 4);
        banks.send(300, ofSeconds(2));

        cluster.faults.cutOff(others, cluster.hosts, Faults.Way.BOTH);
        banks.send(300, ofSeconds(5));
        return banks;
    }

    /** About five times a second, for seven seconds. */
    private static void often(Scheduler scheduler, Runnable pause) {
        for (long at = 0; at < Nanos.seconds(7); at += Nanos.millis(scheduler.between(100, 300))) {
            scheduler.after(at, pause);
        }
    }
}
