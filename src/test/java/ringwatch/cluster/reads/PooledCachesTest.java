package ringwatch.cluster.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.cluster.reads.Fleet.Knock;
import ringwatch.cluster.reads.Fleet.Visit;
import ringwatch.cluster.reads.Question.Lane;

class PooledCachesTest {
    private static final int SHARDS = 60;

    @ParameterizedTest
    @ValueSource(ints = {5, 6, 7, 8})
    void whileEdgesAreColdOneCopyOfEachShardGetsAllItsQuestions(int nodes) {
        var fleet = cold(new Fleet(nodes, SHARDS, 1));

        var served = shardsServedByEach(fleet, fleet.nodes);

        assertThat(served.stream().flatMap(List::stream)).hasSize(SHARDS);
        assertThat(served).allMatch(shards -> shards.size() <= Math.ceilDiv(SHARDS, nodes));
    }

    @Test
    void onceTheyFitAgainEachNodeAnswersItself() {
        var fleet = new Fleet(5, SHARDS, 1);
        var before = shardsServedByEach(fleet, fleet.nodes);
        assertThat(shardsServedByEach(cold(fleet), fleet.nodes)).isNotEqualTo(before);

        fleet.nodes.forEach(node -> node.copies.setCold(false));

        assertThat(shardsServedByEach(fleet, fleet.nodes)).isEqualTo(before);
    }

    @Test
    void nineNodesKeepToTheirZones() {
        var fleet = new Fleet(9, SHARDS, 1);
        var before = shardsServedByEach(fleet, fleet.nodes);

        assertThat(shardsServedByEach(cold(fleet), fleet.nodes)).isEqualTo(before);
    }

    @Test
    void theOtherCopiesAnswerForAHomeThatIsCutOff() {
        var fleet = cold(new Fleet(5, SHARDS, 1));
        fleet.isCut = (from, to) -> from == 0 || to == 0;

        assertThat(shardsServedByEach(fleet, fleet.nodes.subList(1, 5)).getFirst())
                .isEmpty();
    }

    /** Six nodes have two groups, and then six. */
    @Test
    void noQuestionJoinsABatchThatWasBegunForTheOldGroups() {
        var fleet = new Fleet(6, SHARDS, 1);
        var reads = fleet.nodes.getFirst().shards.quick().getFirst().reads(new Job(0));
        var seen = new ArrayList<Integer>();

        for (int asked = 0; asked < 2 * SHARDS; asked++) {
            fleet.nodes.getFirst().copies.setCold(asked % 7 < 3);
            int shard = asked % SHARDS;
            reads.ask(
                    shard,
                    new Visit(new int[] {shard}),
                    held -> IntStream.of(held).forEach(seen::add));
        }
        fleet.run(100);

        assertThat(seen).hasSize(2 * SHARDS);
    }

    private static Fleet cold(Fleet fleet) {
        fleet.nodes.forEach(node -> node.copies.setCold(true));
        return fleet;
    }

    /** Each asker asks about every shard. */
    private static List<List<Integer>> shardsServedByEach(Fleet fleet, List<Fleet.Node> askers) {
        fleet.nodes.forEach(node -> node.worked.clear());
        var answers = new ArrayList<Integer>();
        for (var asker : askers) {
            var reads = asker.shards.quick().getFirst().reads(new Job(0));
            IntStream.range(0, SHARDS).forEach(shard -> reads.ask(shard, new Knock(shard, Lane.QUICK), answers::add));
        }
        fleet.run(1000);
        assertThat(answers).hasSize(askers.size() * SHARDS);
        return fleet.nodes.stream()
                .map(node -> node.worked.stream().distinct().sorted().toList())
                .toList();
    }
}
