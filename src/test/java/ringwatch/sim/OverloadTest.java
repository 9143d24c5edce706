package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.ingest.Outcome;
import ringwatch.loop.Nanos;
import ringwatch.model.Row;
import ringwatch.model.Transfer;

/** The checks, not the writers, run out of processor time, and not on all nodes at once. */
class OverloadTest {
    @ParameterizedTest
    @ValueSource(longs = {11, 12})
    void aLoadThatCreepsPastTheCapacityIsRefusedRatherThanTimedOut(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        // That is a capacity of about 2,300 a second.
        cluster.hosts.forEach(host -> host.checkNanos = Nanos.micros(700));
        for (int rate = 2000; rate < 2800; rate += 100) {
            cluster.flood(rate, ofSeconds(1));
            cluster.runFor(ofSeconds(1));
        }

        var sent = cluster.flood(2800, ofSeconds(5));
        cluster.runFor(ofSeconds(6));

        var rows = rowsOf(cluster, sent);
        assertThat(rows).hasSizeGreaterThan(5 * 2000);
        assertThat(rows.stream().filter(Row::timedOut).count()).isLessThan(rows.size() / 1000);
    }

    @ParameterizedTest
    @ValueSource(longs = {11, 12})
    void aSlowNodePassesOnTheChecksThatItHasNoTimeFor(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        // Its fifth of the load is half again what it can check.
        cluster.hosts.get(2).checkNanos = Nanos.micros(2100);
        cluster.flood(1200, ofSeconds(3));
        cluster.runFor(ofSeconds(3));

        var sent = cluster.flood(1200, ofSeconds(3));
        cluster.runFor(ofSeconds(4));

        assertThat(rowsOf(cluster, sent)).hasSameSizeAs(sent).noneMatch(Row::timedOut);
        cluster.healAndCheck();
    }

    private static List<Row> rowsOf(SimulatedCluster cluster, List<Transfer> sent) {
        return sent.stream()
                .flatMap(transfer -> cluster.clients.outcomes(transfer.id()).stream())
                .flatMap(outcome -> outcome instanceof Outcome.Decided(var row) ? Stream.of(row) : Stream.empty())
                .toList();
    }
}
