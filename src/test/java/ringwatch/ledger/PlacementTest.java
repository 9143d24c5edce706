package ringwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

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
}
