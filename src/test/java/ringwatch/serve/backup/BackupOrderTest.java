package ringwatch.serve.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.cluster.ledger.Clusters;
import ringwatch.cluster.ledger.Placement;

class BackupOrderTest {
    @Test
    void everyShardIsReadOnceAndThoseReadTogetherKeepMostNodesAtWork() {
        for (int nodes = 9; nodes <= 64; nodes++) {
            var copies = Placement.first(Clusters.of(nodes)).copies();
            int atOnce = nodes / 2;

            var order = Backup.inTurns(copies);

            assertThat(order)
                    .containsExactlyInAnyOrderElementsOf(
                            IntStream.range(0, copies.size()).boxed().toList());
            var serving = order.stream().limit(atOnce).flatMap(shard -> copies.get(shard).stream());
            assertThat(serving.distinct()).as("%d nodes", nodes).hasSizeGreaterThanOrEqualTo(nodes * 2 / 3);
        }
    }
}
