package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.config.ClusterConfig;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class PlacementTest {
    @Test
    void everyShardIsOnThreeNodesAndNoNodeHoldsMuchMoreThanItsShare() {
        for (int nodes = 5; nodes <= 64; nodes++) {
            var placement = Placement.first(Clusters.of(nodes));
            double share = 3.0 * placement.copies().size() / nodes;

            assertThat(placement.copies())
                    .allSatisfy(copies -> assertThat(copies).hasSize(3).doesNotHaveDuplicates());
            for (int node = 0; node < nodes; node++) {
                assertThat((double) placement.shardsOf(node).cardinality()).isBetween(0.75 * share, 1.25 * share);
            }
        }
    }

    @Test
    void aNewClusterHasFewGroupsAndItsNodesDifferByOneShardAtMost() {
        for (int nodes = 9; nodes <= 64; nodes++) {
            var placement = Placement.first(Clusters.of(nodes));
            var loads = IntStream.range(0, nodes)
                    .map(node -> placement.shardsOf(node).cardinality())
                    .summaryStatistics();

            assertThat(Set.copyOf(placement.copies())).hasSizeLessThanOrEqualTo(nodes / 3 + 4);
            assertThat(loads.getMax() - loads.getMin()).as("%d nodes", nodes).isLessThanOrEqualTo(1);
        }
    }

    /** Its nodes may replay the log from its first entry. */
    @Test
    void aClusterFromBeforeTheGroupsKeepsItsFirstPlacement() {
        var now = Clusters.of(10);
        var json = new JsonMapper();
        ObjectNode stored = json.valueToTree(now);
        assertThat(json.treeToValue(stored, ClusterConfig.class)).isEqualTo(now);
        stored.remove("groupsOfThree");

        var old = json.treeToValue(stored, ClusterConfig.class).withAdminTokenHash("new");

        assertThat(Placement.first(old).copies())
                .startsWith(List.of(0, 1, 2), List.of(3, 4, 5), List.of(6, 7, 8), List.of(9, 1, 2), List.of(0, 4, 5));
    }
}
