package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.loop.Nanos;

/** One copy of some shards is in trouble. Banks steer by latency, so they send nothing to its node. */
class SlowCopiesTest {
    private static final int RATE = 600;

    enum Trouble {
        STARVED,
        FAR_AWAY,
        KILLED,
        FROZEN,
        WRITER_STALLED;

        void befall(SimulatedCluster cluster, Host host) {
            switch (this) {
                case STARVED -> cluster.faults.starve(host, 1 / 3.0);
                case FAR_AWAY -> cluster.faults.slowNetwork(host, Nanos.millis(10));
                case KILLED -> cluster.faults.kill(host);
                case FROZEN -> cluster.faults.freeze(host);
                case WRITER_STALLED -> cluster.faults.stall(host, "write", Nanos.seconds(2));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "STARVED, 5", "FAR_AWAY, 5", "KILLED, 5", "FROZEN, 5", "WRITER_STALLED, 5",
        "STARVED, 11", "FAR_AWAY, 11", "KILLED, 11", "FROZEN, 11", "WRITER_STALLED, 11"
    })
    void nothingTimesOutAndTheTailIsAsBeforeWithinTwoSeconds(Trouble trouble, int nodes) {
        var cluster = SimulatedCluster.withSeed(nodes, new Shape(nodes, 0, 15, ofMillis(500), ofMinutes(10)));
        cluster.hosts.forEach(host -> host.checkNanos = Nanos.micros(200));
        var victim = cluster.hosts.reversed().stream()
                .filter(host -> !host.equals(cluster.leader()))
                .findFirst()
                .orElseThrow();
        var banks = new Banks(cluster);
        banks.nodes =
                cluster.hosts.stream().filter(host -> !host.equals(victim)).toList();

        banks.send(RATE, ofSeconds(2));
        trouble.befall(cluster, victim);
        banks.send(RATE, ofSeconds(4));
        cluster.healAndCheck();

        assertThat(banks.tries).allMatch(Banks.Try::isInTime);
        assertThat(p99Nanos(banks, 4, 6)).isLessThan(p99Nanos(banks, 0, 2) + Nanos.millis(5));
    }

    private static long p99Nanos(Banks banks, int fromSecond, int toSecond) {
        long[] took = banks.tries.stream()
                .filter(each ->
                        each.sentNanos() >= Nanos.seconds(fromSecond) && each.sentNanos() < Nanos.seconds(toSecond))
                .mapToLong(Banks.Try::tookNanos)
                .sorted()
                .toArray();
        return took[took.length * 99 / 100];
    }
}
