package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Lineage;
import ringwatch.cluster.ledger.Clusters;

class CursorsTest {
    private static final Lineage.Fork AT_10 = new Lineage.Fork("aaaaaaaa", 10, 0, 0);
    private static final Lineage.Fork AT_20 = new Lineage.Fork("bbbbbbbb", 20, 0, 0);

    @Test
    void aCursorHasTheMarkOfTheClusterThatMadeItsItem() {
        var cursors = after(AT_10, AT_20);

        assertThat(LongStream.of(0, 10, 11, 20, 21).mapToObj(cursors::text))
                .containsExactly("00", "10", "11-aaaaaaaa", "20-aaaaaaaa", "21-bbbbbbbb");
        assertThat(LongStream.range(0, 30)).allMatch(number -> cursors.parse("after", cursors.text(number)) == number);
    }

    @Test
    void aCursorBeyondItsClustersBackupIsToldWhereTheOtherItemsBegin() {
        var cursors = after(AT_10, AT_20);

        assertThatThrownBy(() -> cursors.parse("after", "11")).hasMessageEndingWith("cursor 10");
        assertThatThrownBy(() -> cursors.parse("after", "25")).hasMessageEndingWith("cursor 10");
        assertThatThrownBy(() -> cursors.parse("after", "21-aaaaaaaa")).hasMessageEndingWith("cursor 20-aaaaaaaa");
    }

    @Test
    void afterABackupOfAnEmptyFeedTheCursorThatIsNamedLetsNoForgottenItemPassUnsaid() {
        var cursors = after(new Lineage.Fork("aaaaaaaa", 0, 0, 0));

        assertThatThrownBy(() -> cursors.parse("after", "3")).hasMessageEndingWith("cursor 00");
    }

    @Test
    void aRestoreThatWasGivenUpLeavesNoGoodCursor() {
        var cursor = after(AT_10).text(15);

        assertThatThrownBy(() -> after(AT_20).parse("after", cursor)).hasMessageContaining("another cluster's");
        assertThatThrownBy(() -> after().parse("after", cursor)).hasMessageContaining("another cluster's");
    }

    @Test
    void aClusterThatAddedNothingBeforeItsOwnBackupLeavesNoMark() {
        var cursors = after(AT_10, new Lineage.Fork("cccccccc", 10, 0, 0));

        assertThat(LongStream.of(10, 11).mapToObj(cursors::text)).containsExactly("10", "11-cccccccc");
    }

    @Test
    void aClusterThatTheThirdReleaseRestoredVouchesOnlyForMarkedCursors() {
        var old = Clusters.of(5);
        var config = new ClusterConfig(
                old.id(),
                1,
                1,
                old.currency(),
                old.zone(),
                old.members(),
                "",
                old.rebuildAfter(),
                new UUID(7, 7),
                true,
                false,
                new Lineage(List.of(new Lineage.Fork("aaaaaaaa", 10, 0, 10))),
                null,
                null);
        var cursors = Cursors.of(config.withAdminTokenHash("another").lineage(), Lineage.Fork::rows);

        assertThatThrownBy(() -> cursors.parse("after", "7")).hasMessageEndingWith("cursor 00");
        assertThat(cursors.parse("after", cursors.text(7))).isEqualTo(7);
        assertThat(cursors.parse("after", "11-aaaaaaaa")).isEqualTo(11);
    }

    private static Cursors after(Lineage.Fork... forks) {
        return Cursors.of(new Lineage(List.of(forks)), Lineage.Fork::rows);
    }
}
