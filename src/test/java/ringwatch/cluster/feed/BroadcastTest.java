package ringwatch.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.ManualLoop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledgers;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Transport.Way;
import ringwatch.cluster.mesh.Wires;

/** The first six nodes have the seats, and the first four feed the others. */
class BroadcastTest {
    private static final int NODES = 37;

    @WireId(9000)
    record Word(int sender) {}

    private final ManualLoop loop = new ManualLoop();
    private final Wires wires = new Wires(loop);
    private final int[] feeders = IntStream.range(0, NODES)
            .map(node -> node < 6 ? ReplicatedLog.NOBODY : node % 4)
            .toArray();
    private final List<Integer> hearers = new ArrayList<>();
    private final List<Broadcast> nodes =
            IntStream.range(0, NODES).mapToObj(this::start).toList();

    @ParameterizedTest
    @ValueSource(ints = {0, 4, 5, 6, 36})
    void reachesEachNodeOnceInAtMostOnePacketOfItsOwnForEachSeat(int sender) {
        sendFrom(sender);

        assertThat(hearers).containsExactlyInAnyOrderElementsOf(allBut(-1));
        assertThat(wires.hops).filteredOn(hop -> hop.way() != Way.ALONG).hasSizeLessThanOrEqualTo(6);
    }

    @Test
    void aNodeWithNoFeederTellsEachItself() {
        feeders[9] = ReplicatedLog.NOBODY;

        sendFrom(9);

        assertThat(hearers).containsExactlyInAnyOrderElementsOf(allBut(-1));
    }

    @Test
    void aNodeTakesNothingFromAFeederThatItHasLeft() {
        feeders[9] = 2;

        sendFrom(20);

        assertThat(hearers).containsExactlyInAnyOrderElementsOf(allBut(9));
    }

    private void sendFrom(int sender) {
        nodes.get(sender).send(new Word(sender));
        loop.runFor(Nanos.millis(10));
    }

    private static List<Integer> allBut(int missing) {
        return IntStream.range(0, NODES).filter(node -> node != missing).boxed().toList();
    }

    private Broadcast start(int id) {
        var mesh = wires.meshOf(id);
        int[] readers =
                IntStream.range(0, NODES).filter(node -> feeders[node] == id).toArray();
        mesh.listen(Word.class, loop, (from, word) -> {
            assertThat(from).isEqualTo(word.sender);
            hearers.add(id);
        });
        mesh.open();
        return new Broadcast(mesh, Ledgers.ofNodes(NODES), () -> feeders[id], () -> readers);
    }
}
