package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import ringwatch.tools.command.NodeReport;

class NodesCommandTest {
    @Test
    void aRemovalNamesTheNodesThatHoldItUpButNotTheOneThatLeaves() {
        var nodes = List.of(node(2, null, false), node(4, 44L, true), node(5, 55L, false), node(6, null, false));

        assertThat(NodesCommand.progress(List.of(2), 0, nodes))
                .isEqualTo(
                        "Waiting until other nodes hold the log's seats, and any archive has the imported rows. Node 5 is not ready."
                                + " Node 6 is down: start it, or remove it too");
        assertThat(NodesCommand.progress(List.of(2, 5, 6), 7, nodes)).isEqualTo("7 copies are still to move");
    }

    private static NodeReport node(int id, @Nullable Long pid, boolean ready) {
        return new NodeReport(
                id, "", null, null, pid, "", ready, null, 0, 0, 0, false, null, null, null, List.of(), null);
    }
}
