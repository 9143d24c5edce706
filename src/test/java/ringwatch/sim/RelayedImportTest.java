package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;

/** Graph nodes pass a large import on to each other. Long names make it large with few rows. */
class RelayedImportTest {
    private static final int MEMBERS = 6;
    private static final int GRAPH_NODES = 16;
    private static final int CHUNK_ROWS = 120;
    private static final Duration CHUNK_GAP = ofMillis(10);

    private final SimulatedCluster cluster =
            SimulatedCluster.withSeed(1, new Shape(MEMBERS + GRAPH_NODES, MEMBERS, 12, ofSeconds(1), ofMinutes(10)));

    /** The first of these relays to the ninth. */
    private final List<Host> graph = cluster.hosts.subList(MEMBERS, MEMBERS + GRAPH_NODES);

    private int chunks;
    private boolean isHistory;

    @Test
    void theMembersFeedOnlyEightNodesUntilLiveTransfersCome() {
        importFor(ofSeconds(2));
        assertThat(copiesThatMembersSend()).isBetween(7.0, 9.0);

        var sent = cluster.flood(50, ofSeconds(1));
        importFor(ofMillis(200));
        assertThat(copiesThatMembersSend()).isGreaterThan(GRAPH_NODES - 2.0);

        cluster.runFor(ofSeconds(1));
        assertThat(sent)
                .allMatch(transfer -> cluster.clients.outcomes(transfer.id()).getFirst()
                                instanceof Outcome.Decided(var row, boolean _)
                        && !row.timedOut());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeLeavesAFrozenRelayWhichLaterCatchesUp(boolean isHistory) {
        this.isHistory = isHistory;
        importFor(ofSeconds(2));
        var thaw = cluster.faults.freeze(graph.getFirst());
        importFor(ofMillis(200));
        long missed = cluster.log.lastIndex();
        assertThat(writtenIndex(graph.get(8))).isLessThan(writtenIndex(graph.get(9)) - 10);

        importFor(ofSeconds(1));
        assertThat(writtenIndex(graph.get(8))).isGreaterThan(missed);

        thaw.run();
        importFor(ofMillis(500));
        long last = cluster.log.lastIndex();
        importFor(ofMillis(300));
        assertThat(graph).allMatch(host -> writtenIndex(host) >= last);
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRelayThatHasRestartedTurnsItsReaderAwayAndCostsItNoData(boolean isHistory) {
        this.isHistory = isHistory;
        importFor(ofSeconds(2));
        cluster.faults.kill(graph.getFirst()).run();

        importFor(ofMillis(1500));

        assertThat(graph.get(8).isReady()).isTrue();
        assertThat(writtenIndex(graph.get(8))).isGreaterThan(cluster.log.lastIndex() - 20);
        cluster.healAndCheck();
    }

    /** Over the next half second, as a multiple of what one node gets. */
    private double copiesThatMembersSend() {
        long sent = sentByMembers();
        long got = cluster.network.bytesSentTo(graph.getLast().id);
        importFor(ofMillis(500));
        return (double) (sentByMembers() - sent) / (cluster.network.bytesSentTo(graph.getLast().id) - got);
    }

    private long sentByMembers() {
        return IntStream.range(0, MEMBERS)
                .mapToLong(cluster.network::bytesSentBy)
                .sum();
    }

    private static long writtenIndex(Host host) {
        return host.status().orElseThrow().writtenIndex();
    }

    private void importFor(Duration duration) {
        for (long i = 0; i < duration.dividedBy(CHUNK_GAP); i++) {
            var rows = Stream.generate(this::row).limit(CHUNK_ROWS).toList();
            var chunk = new Chunk(isHistory ? "history" : "accounts", chunks++);
            cluster.clients.save(graph.get(1 + chunks % 7), chunk, rows);
            cluster.runFor(CHUNK_GAP);
        }
    }

    private Event row() {
        var plain = cluster.world.harmless();
        var payer = lengthened(plain.payer());
        var payee = lengthened(plain.payee());
        return isHistory
                ? new Event.History(new Transfer(plain.id(), payer, payee, plain.amountMinor(), 1, false, null))
                : new Event.Account(payer, payee, null, null);
    }

    private static Name lengthened(Name account) {
        return Name.of(account + "x".repeat(100));
    }
}
