package ringwatch.cluster.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.cluster.reads.Fleet.Fetch;
import ringwatch.cluster.reads.Fleet.Knock;
import ringwatch.cluster.reads.Question.Lane;
import ringwatch.cluster.reads.Shards.Sent;

/** Shard 0 has its copies on nodes 0, 1 and 2. Node 0 is the home copy for itself and for node 3. */
class DiskReadsTest {
    private final Fleet fleet = Fleet.answeringOnSockets(9, 12);
    private final Fleet.Node home = fleet.nodes.getFirst();
    private final List<Fleet.Node> copies = fleet.nodes.subList(0, 3);
    private final List<Integer> answered = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void otherMessagesAndOtherReadsGoOnWhileOneWaitsForTheDisk(int asker) {
        home.disk.getFirst().hold(true);
        ask(asker, new Fetch(1));
        ask(asker, new Knock(2, Lane.QUICK));
        fleet.run(2);
        ask(asker, new Knock(3, Lane.QUICK));
        fleet.run(2);
        ask(asker, new Fetch(4));
        fleet.run(2);
        assertThat(answered).containsExactly(3, 4);

        home.disk.getFirst().hold(false);
        fleet.run(2);

        assertThat(answered).containsExactly(3, 4, 1, 2);
        assertThat(home.worked).containsExactlyInAnyOrder(1, 2, 3, 4);
        assertThat(home.shards.diskWaits()).isEqualTo(2);
    }

    @Test
    void aMessageThatWaitsForTheDiskIsNotTakenForLost() {
        copies.forEach(copy -> holdDisk(copy, true));
        ask(3, new Fetch(1));
        fleet.run(38);
        holdDisk(home, false);
        fleet.run(1);

        assertThat(answered).containsExactly(1);
        assertThat(fleet.nodes.get(3).shards.messagesSent(Sent.PING)).isPositive();
        assertThat(home.shards.diskWaits()).isOne();
    }

    /** They are far more than may be hedged. */
    @Test
    void aDiskThatHangsHandsItsMessagesToOtherCopiesAndDoesNotWorkOnThemLater() {
        holdDisk(home, true);
        for (int number = 0; number < 1_000; number++) {
            ask(3, new Fetch(number));
            fleet.run(1);
        }
        fleet.run(100);
        assertThat(answered)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, 1_000).boxed().toList());

        holdDisk(home, false);
        fleet.run(100);

        assertThat(answered).hasSize(1_000);
        assertThat(home.worked).isEmpty();
    }

    @Test
    void whatWasReadWhileTheShardWasDroppedIsNoAnswer() {
        holdDisk(home, true);
        copies.subList(1, 3).forEach(copy -> copy.lose(0));
        ask(3, new Fetch(1));
        fleet.run(2);

        home.lose(0);
        holdDisk(home, false);
        fleet.run(100);

        assertThat(home.worked).containsExactly(1);
        assertThat(answered).isEmpty();
    }

    @Test
    void aHardSearchMayWaitLongForTheDiskAndHoldsUpNobody() {
        var slow = fleet.nodes.get(3).shards.slow().reads(new Job(0));
        holdDisk(home, true);
        slow.ask(0, new Fetch(1, Lane.SLOW), answered::add);
        fleet.run(200);
        slow.ask(0, new Knock(2, Lane.SLOW), answered::add);
        for (int number = 3; number <= 5; number++) {
            ask(3, new Fetch(number));
            fleet.run(2);
        }
        home.disk.getFirst().hold(false);
        fleet.run(2);
        assertThat(answered).containsExactly(2, 3, 4, 5);

        holdDisk(home, false);
        fleet.run(2);
        assertThat(answered).endsWith(1);
        assertThat(home.worked).containsExactly(2, 3, 4, 5, 1);
    }

    private void ask(int asker, Question<Integer> question) {
        fleet.nodes.get(asker).shards.quick().getFirst().reads(new Job(0)).ask(0, question, answered::add);
    }

    private static void holdDisk(Fleet.Node node, boolean hold) {
        node.disk.forEach(loop -> loop.hold(hold));
    }
}
