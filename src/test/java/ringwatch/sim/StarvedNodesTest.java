package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;

/** Of nine graph nodes, one in each zone loses three fifths of its processor in bursts. The banks do not steer. */
class StarvedNodesTest {
    private static final int RATE_AT_A_NODE = 250;

    private final SimulatedCluster cluster =
            SimulatedCluster.withSeed(1, new Shape(14, 5, 12, ofMillis(500), ofMinutes(10)));
    private final List<Host> starved = List.of(cluster.hosts.get(5), cluster.hosts.get(9), cluster.hosts.get(13));
    private final List<Host> others = cluster.hosts.stream()
            .filter(host -> host.id >= 5 && !starved.contains(host))
            .toList();

    @Test
    void theOthersKeepTheirTailAndTheStarvedAskForLessUntilTheyAreBetter() {
        for (var host : cluster.hosts) {
            host.checkNanos = Nanos.micros(300);
            host.answerNanos = Nanos.micros(100);
        }
        long calmNanos = othersP99ForASecond();

        for (int burst = 0; burst < 2; burst++) {
            var cures = starved.stream()
                    .map(host -> cluster.faults.starve(host, 0.4))
                    .toList();
            var _ = othersP99ForASecond();
            for (int second = 0; second < 2; second++) {
                assertThat(othersP99ForASecond()).isLessThan(calmNanos + Nanos.millis(5));
                assertThat(starved).allMatch(host -> weightOf(host) < 0.25);
                assertThat(others).allMatch(host -> weightOf(host) > 0.75);
            }
            cures.forEach(Runnable::run);
            var _ = othersP99ForASecond();
            var _ = othersP99ForASecond();
            assertThat(starved).allMatch(host -> weightOf(host) == 1);
        }
        cluster.healAndCheck();
    }

    private long othersP99ForASecond() {
        var atStarved = sendTo(starved);
        var atOthers = sendTo(others);
        cluster.runFor(ofMillis(1150));
        assertThat(List.of(atStarved, atOthers))
                .allMatch(banks -> banks.underWay == 0 && banks.tries.stream().allMatch(Banks.Try::isInTime));
        long[] took =
                atOthers.tries.stream().mapToLong(Banks.Try::tookNanos).sorted().toArray();
        return took[took.length * 99 / 100];
    }

    private Banks sendTo(List<Host> nodes) {
        var banks = new Banks(cluster);
        banks.nodes = nodes;
        banks.begin(Banks.ALL, RATE_AT_A_NODE * nodes.size(), ofSeconds(1));
        return banks;
    }

    private double weightOf(Host host) {
        var told = new ArrayList<Double>();
        host.call(service -> completedFuture(service.weight()), weight -> told.add(weight.orElseThrow()));
        cluster.runUntil("the node has told its weight", () -> !told.isEmpty());
        return told.getFirst();
    }
}
