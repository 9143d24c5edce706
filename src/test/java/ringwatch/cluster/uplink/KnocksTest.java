package ringwatch.cluster.uplink;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.base.loop.Nanos.millis;

import org.junit.jupiter.api.Test;
import ringwatch.base.loop.ManualLoop;
import ringwatch.cluster.ledger.Ledgers;
import ringwatch.cluster.mesh.Leadership;
import ringwatch.cluster.mesh.Wires;

class KnocksTest {
    private static final int LEADER = 0;
    private static final int NODE = 7;

    private final ManualLoop loop = new ManualLoop();
    private final Wires wires = new Wires(loop);
    private final Detours node = start(NODE);

    KnocksTest() {
        for (int member = 0; member < NODE; member++) {
            start(member);
        }
        loop.every(millis(5), () -> node.onSilence(millis(25)));
    }

    @Test
    void aSlowLeaderThatAnswersIsKnockedAtFourTimesASecond() {
        loop.runFor(millis(1000));

        assertThat(wires.hops).filteredOn(KnocksTest::isDirect).hasSize(4);
        assertThat(node.route().isDetour()).isFalse();
    }

    @Test
    void aRouteThatIsCutJustAfterItAnsweredIsLeft() {
        loop.runFor(millis(20));

        wires.lose(KnocksTest::isDirect);
        loop.runFor(millis(260));

        assertThat(node.route().isDetour()).isTrue();
    }

    private static boolean isDirect(Wires.Hop hop) {
        return hop.from() == NODE && hop.to() == LEADER;
    }

    private Detours start(int id) {
        var mesh = wires.meshOf(id);
        var leadership = new Leadership(id);
        leadership.hear(LEADER, 1, LEADER);
        var detours = new Detours(loop, mesh, Ledgers.ofNodes(38), leadership);
        mesh.open();
        return detours;
    }
}
