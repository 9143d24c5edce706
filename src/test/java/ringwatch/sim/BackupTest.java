package ringwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import ringwatch.serve.backup.Cursor;
import ringwatch.serve.backup.Horizon;
import ringwatch.serve.backup.Part;
import ringwatch.serve.query.Read;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

class BackupTest {
    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final EveryTable story = new EveryTable(cluster);

    @Test
    void whatIsSavedAfterASnapshotNeverShowsInItsPagesWhateverTheTable() {
        story.write("before");
        var horizon = Horizon.of(cluster.ask(node -> node.controls().snapshot()).ledger());
        var then = story.facts();

        story.write("after");
        cluster.faults.kill(cluster.followers().getFirst());

        assertThat(story.facts(horizon)).isEqualTo(then);
        var now = story.facts();
        // Only an upgrade writes stray ids, and no page is served until it has.
        assertThat(Table.values())
                .filteredOn(table -> table != Table.STRAY_IDS)
                .allSatisfy(table -> assertThat(now.get(table))
                        .as("%s", table)
                        .hasSizeGreaterThan(then.get(table).size()));
    }

    @Test
    void aCursorFromBeyondThisClustersPastIsRefused() {
        var cursor = new Cursor(new Horizon(9, 9, 0, 0), 0, null, FactKey.NONE);
        var answers = new ArrayList<Read<Part>>();

        cluster.leader().call(node -> node.controls().part(cursor), answer -> answers.add(answer.orElseThrow()));
        cluster.runUntil("it is answered", () -> !answers.isEmpty());

        assertThat(answers).containsExactly(new Read.Missing<>());
    }
}
