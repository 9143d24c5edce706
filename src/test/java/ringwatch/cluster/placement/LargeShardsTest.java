package ringwatch.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One shard is much larger than the average, by which nodes judge their room. */
class LargeShardsTest {
    private final PaperCluster cluster = new PaperCluster("aaaaaaaaa", new Random(1));
    private final int large = cluster.placement.shardsOf(0).nextSetBit(0);

    @Test
    void itGoesToTheOneNodeThatHasRoomForIt() {
        cluster.fits = (node, shard) -> shard != large || node == 8;
        cluster.down.add(0);

        cluster.settle();

        assertThat(cluster.onDisk(large)).hasSize(3).contains(8).doesNotContain(0);
    }

    @Test
    void itLeavesTheLastRoomToAShardThatFits() {
        int held = cluster.placement.shardsOf(8).cardinality();
        IntStream.range(0, 9).forEach(node -> cluster.capacities.put(node, node == 8 ? held + 1 : 0));
        cluster.fits = (_, shard) -> shard != large;
        cluster.down.add(0);

        cluster.settle();

        assertThat(cluster.placement.shardsOf(8).stream())
                .hasSize(held + 1)
                .allMatch(shard -> cluster.hasOnDisk(8, shard));
    }

    @Test
    void aNewNodeGetsItsShareThoughTheFirstShardDoesNotFit() {
        assertThatANewNodeGetsItsShare(1);
    }

    @Test
    void orNoneOfTheFirst() {
        assertThatANewNodeGetsItsShare(Integer.MAX_VALUE);
    }

    private void assertThatANewNodeGetsItsShare(int mostTooLarge) {
        cluster.fits = (node, _) -> node != 9;
        cluster.resize(new Resize.Add(PaperCluster.member(9, 'a')));
        cluster.round();
        var tooLarge = cluster.placement.shardsOf(9).stream()
                .limit(mostTooLarge)
                .boxed()
                .toList();
        cluster.fits = (_, shard) -> !tooLarge.contains(shard);

        cluster.settle();

        assertThat(cluster.placement.shardsOf(9).stream()).hasSize(3).allMatch(shard -> cluster.hasOnDisk(9, shard));
    }
}
