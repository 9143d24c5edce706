package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.ingest.Receipt;

/** An import on slow, uneven machines goes at the pace of the slowest writer, and leaves none of them behind. */
class ImportPaceTest {
    private static final int CHUNK_ROWS = 10;
    private static final int CHUNKS_AT_EACH_NODE = 16;

    /** A row costs a look-up and two facts, and each of the six nodes holds half of the shards. */
    private static final long SLOWEST_FACT_NANOS = Nanos.micros(55);

    private static final long SLOWEST_ROWS_A_SECOND = Nanos.seconds(1) / (SLOWEST_FACT_NANOS * 3 / 2);

    private int chunks;
    private int loadedRows;
    private boolean importing = true;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void theSlowestWriterSetsThePace(long seed) {
        var cluster = importingOnSlowMachines(seed);
        cluster.runFor(ofSeconds(2));
        int before = loadedRows;
        cluster.runFor(ofSeconds(3));
        int rowsASecond = (loadedRows - before) / 3;
        importing = false;

        assertThat((long) rowsASecond).isGreaterThan(SLOWEST_ROWS_A_SECOND * 95 / 100);
        long index = cluster.log.lastIndex();
        cluster.runFor(ofMillis(1500));
        assertThat(cluster.hosts).allMatch(host -> host.status().orElseThrow().writtenIndex() >= index);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void itGivesWayToLiveTransfers(long seed) {
        var cluster = importingOnSlowMachines(seed);
        cluster.runFor(ofSeconds(1));
        var sent = cluster.flood(200, ofSeconds(3));
        cluster.runFor(ofSeconds(1));
        int before = loadedRows;
        cluster.runFor(ofSeconds(2));
        assertThat(loadedRows).isGreaterThan(before);
        cluster.runFor(ofSeconds(1));

        assertThat(sent.subList(200, sent.size()))
                .allMatch(transfer -> cluster.clients.outcomes(transfer.id()).getFirst()
                                instanceof Outcome.Decided(var row, boolean _)
                        && !row.timedOut());
    }

    private SimulatedCluster importingOnSlowMachines(long seed) {
        var cluster = SimulatedCluster.withSeed(seed, new Shape(6, 0, 12, ofSeconds(30), ofMinutes(10)));
        for (var host : cluster.hosts) {
            cluster.faults.slowNetwork(host, Nanos.millis(3));
            cluster.faults.slowDisk(host, Nanos.millis(1), SLOWEST_FACT_NANOS / (1 + host.id % 3));
            cluster.faults.lagInLog(host, Nanos.millis(8));
        }
        cluster.faults.starve(cluster.hosts.get(2), 0.5);
        for (int i = 0; i < CHUNKS_AT_EACH_NODE; i++) {
            cluster.hosts.forEach(host -> loadOn(cluster, host));
        }
        return cluster;
    }

    private void loadOn(SimulatedCluster cluster, Host host) {
        var rows = new ArrayList<Event>();
        Stream.generate(cluster.world::harmless).limit(CHUNK_ROWS).forEach(row -> rows.add(new Event.History(row)));
        var chunk = new Chunk("history", chunks++);
        host.call(node -> node.intake().load(chunk, host.amendment(rows)), receipt -> {
            assertThat(receipt).containsInstanceOf(Receipt.Loaded.class);
            loadedRows += CHUNK_ROWS;
            if (importing) {
                loadOn(cluster, host);
            }
        });
    }
}
