package ringwatch.pipeline.order;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.ManualLoop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Ledgers;
import ringwatch.cluster.mesh.Leadership;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.mesh.Releases;
import ringwatch.cluster.mesh.Statuses;
import ringwatch.cluster.mesh.Wires;

class EntryFormatTest {
    private static final int OLD = Formats.NEWEST;
    private static final int NEXT = OLD + 1;

    private final ManualLoop loop = new ManualLoop();
    private final Ledger ledger = Ledgers.ofNodes(7);
    private final Wires wires = new Wires(loop);
    private final Presence presence = new Presence(loop, wires.meshOf(0), ledger, new Leadership(0));
    private final EntryFormat format = new EntryFormat(ledger, presence, OLD);

    EntryFormatTest() {
        wires.lose(_ -> true);
        upgrade(7);
    }

    @Test
    void itRisesOnlyAtTheOperatorsWishAndThenStays() {
        assertThat(format.next()).isEqualTo(OLD);

        format.onWish(new Releases.Raise(NEXT));

        assertThat(format.next()).isEqualTo(NEXT);
        assertThat(format.next()).isEqualTo(NEXT);
    }

    @Test
    void aClusterThatWasRestoredFromAnOlderBackupBeginsInItsOwnFormat() {
        assertThat(new EntryFormat(ledger, presence, NEXT).next()).isEqualTo(NEXT);
    }

    @Test
    void aWishThatMeetsANodeWhichWentBackIsForgotten() {
        format.onWish(new Releases.Raise(NEXT));
        presence.hear(Statuses.reading(6, OLD));
        assertThat(format.next()).isEqualTo(OLD);

        upgrade(7);

        assertThat(format.next()).isEqualTo(OLD);
    }

    @Test
    void aSilentNodeMayReturnWithTheOldRelease() {
        loop.every(Nanos.millis(10), presence::tick);
        loop.runFor(Nanos.seconds(1));
        upgrade(6);

        format.onWish(new Releases.Raise(NEXT));

        assertThat(format.next()).isEqualTo(OLD);
        assertThat(Releases.of(ledger, presence).objectionTo(NEXT).orElseThrow())
                .endsWith("but node 6 does not answer");
    }

    @Test
    void aRiseThatWasLostWithItsTermDoesNotComeBack() {
        format.onWish(new Releases.Raise(NEXT));
        assertThat(format.next()).isEqualTo(NEXT);

        format.onNewTerm();

        assertThat(format.next()).isEqualTo(OLD);
    }

    private void upgrade(int nodes) {
        IntStream.range(0, nodes).forEach(id -> presence.hear(Statuses.reading(id, NEXT)));
    }
}
