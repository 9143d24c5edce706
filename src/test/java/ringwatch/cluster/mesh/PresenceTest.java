package ringwatch.cluster.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.ManualLoop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Ledgers;

/** Two nodes of five run. */
class PresenceTest {
    private final ManualLoop loop = new ManualLoop();
    private final Wires wires = new Wires(loop);
    private final Presence[] nodes = {start(0), start(1)};

    PresenceTest() {
        wires.lose(hop -> hop.to() > 1);
        loop.runFor(Nanos.seconds(1));
    }

    @Test
    void onePingAndItsAnswerServeBothNodes() {
        wires.hops.clear();

        for (int step = 0; step < 1000; step++) {
            loop.runFor(Nanos.millis(10));
            assertThat(nodes[0].isUp(1) && nodes[1].isUp(0)).isTrue();
            assertThat(Math.max(nodes[0].awayNanos(1), nodes[1].awayNanos(0))).isLessThan(Nanos.millis(260));
        }

        assertThat(wires.hops).filteredOn(hop -> hop.to() <= 1).hasSize(2 * 40);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aNodeFindsThatItIsNotHeardThoughItHears(int unheard) {
        wires.lose(hop -> hop.to() > 1 || hop.from() == unheard);

        loop.runFor(Nanos.millis(700));

        assertThat(nodes[0].isSilent(1)).isTrue();
        assertThat(nodes[1].isSilent(0)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aDoubtIsSettledAtOnceWhicheverNodeUsuallyAsks(int unheard) {
        wires.lose(hop -> hop.to() > 1 || hop.from() == unheard);

        nodes[unheard].doubt(1 - unheard);
        loop.runFor(Nanos.millis(140));

        assertThat(nodes[unheard].isSilent(1 - unheard)).isTrue();
    }

    private Presence start(int id) {
        var mesh = wires.meshOf(id);
        var presence = new Presence(loop, mesh, Ledgers.ofNodes(5), new Leadership(id));
        presence.hear(Statuses.ready(id));
        mesh.open();
        loop.after(Nanos.millis(5L * id), () -> loop.every(Nanos.millis(10), presence::tick));
        return presence;
    }
}
