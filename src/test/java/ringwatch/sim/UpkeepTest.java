package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;

class UpkeepTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void nodesThatShareShardsTakeTheirCheckpointsInTurnsWhateverTheirOwnClocksSay(long seed) {
        var cluster = SimulatedCluster.withSeed(seed, new Shape(5, 0, 10, ofSeconds(2), ofMinutes(10)));
        cluster.followers().forEach(host -> cluster.faults.jumpClock(host, 400_000L * host.id));
        cluster.flood(100, ofSeconds(10));
        cluster.runFor(ofSeconds(4));

        long[] indexes =
                cluster.hosts.stream().mapToLong(UpkeepTest::checkpointIndex).toArray();
        var times = new ArrayList<Long>();
        for (int step = 0; step < 600; step++) {
            cluster.runFor(ofMillis(10));
            for (var host : cluster.hosts) {
                if (checkpointIndex(host) != indexes[host.id]) {
                    indexes[host.id] = checkpointIndex(host);
                    times.add(cluster.scheduler.now());
                }
            }
        }

        assertThat(times).hasSizeBetween(14, 16);
        assertThat(IntStream.range(1, times.size()).mapToLong(i -> times.get(i) - times.get(i - 1)))
                .allMatch(gap -> gap > Nanos.millis(300));
        cluster.healAndCheck();
    }

    private static long checkpointIndex(Host host) {
        return host.status().orElseThrow().checkpointIndex();
    }
}
