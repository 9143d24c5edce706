package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;

/** Distance and a starved leader make the log slow. That is no overload, since less load would not cure it. */
class SlowLogTest {
    /** Three nodes take all of it, so that each has about as much as at full size. */
    private static final int RATE = 3000;

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(61);
    private final Banks banks = new Banks(cluster);

    SlowLogTest() {
        banks.nodes = cluster.hosts.subList(0, 3);
    }

    @Test
    void tripsThatMoreThanDoubleRefuseNobodyAndTimeOutFew() {
        send(3, 5);

        send(8, 4);

        assertThat(banks.all().refused()).isZero();
        assertThat(banks.all().timeouts()).isLessThan(RATE / 100);
    }

    @Test
    void secondsInWhichNoneIsInTimeRefuseNobodyAndLeaveNoBacklog() {
        send(3, 5);

        send(20, 4);
        send(3, 2);

        assertThat(banks.all().refused()).isZero();
        assertThat(banks.between(9.5, 11).timeouts()).isZero();
    }

    /** As when a site is lost with the leader. */
    @Test
    void aStallAfterWhichOneNodeGetsThreeTimesItsPartTimesOutOnlyItsOwnTransfers() {
        send(8, 5);

        for (var thaw : cluster.hosts.stream().map(cluster.faults::freeze).toList()) {
            cluster.scheduler.after(Nanos.millis(350), thaw);
        }
        banks.nodes = cluster.hosts.subList(0, 1);
        send(8, 4);

        assertThat(banks.all().refused()).isZero();
        assertThat(banks.between(5.5, 9).timeouts()).isLessThan(RATE / 100);
    }

    /** A decision takes about nine hops. */
    private void send(int hopMillis, int seconds) {
        cluster.hosts.forEach(host -> cluster.network.setExtraNanos(host.id, Nanos.millis(hopMillis)));
        banks.send(RATE, ofSeconds(seconds));
    }
}
