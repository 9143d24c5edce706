package ringwatch.cluster.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.reads.Fleet.Knock;
import ringwatch.cluster.reads.Question.Lane;
import ringwatch.cluster.reads.Shards.Sent;

/** Node 3 asks about shard 0. The quick loops of its copies are held, so only the loops of their sockets can answer. */
class SocketDeskTest {
    private final Fleet fleet = Fleet.answeringOnSockets(9, 12);
    private final Fleet.Node asker = fleet.nodes.get(3);
    private final Fleet.Node home = fleet.nodes.getFirst();
    private final List<Fleet.Node> copies = fleet.nodes.subList(0, 3);
    private final Reads reads = asker.shards.quick().getFirst().reads(new Job(0));
    private final List<Integer> answered = new ArrayList<>();

    SocketDeskTest() {
        copies.forEach(copy -> copy.holdQuickLoops(true));
    }

    @Test
    void aSmallMessageNeedsNoOtherLoop() {
        knock(1);
        fleet.run(1);

        assertThat(answered).containsExactly(1);
    }

    @Test
    void aLargeMessageAndALongQuestionAreLeftToTheOthers() {
        for (int number = 0; number < 17; number++) {
            knock(number);
        }
        fleet.run(1);
        reads.ask(0, new Fleet.Fill(100), answer -> answered.add(answer.length));
        fleet.run(1);
        assertThat(answered).isEmpty();

        home.holdQuickLoops(false);
        fleet.run(1);

        assertThat(answered).hasSize(18);
    }

    @Test
    void itAnswersForAQuarterOfTheTime() {
        home.sockets.taskNanos = Nanos.micros(500);
        for (int number = 0; number < 14; number++) {
            knock(number);
            fleet.run(1);
        }

        assertThat(home.worked).hasSizeBetween(7, 9);
    }

    @Test
    void aReminderDoesNotOvertakeAMessageThatWaitsThere() {
        copies.forEach(copy -> copy.holdQuickLoops(false));
        copies.forEach(copy -> copy.sockets.hold(true));
        knock(1);
        fleet.run(1000);
        copies.forEach(copy -> copy.sockets.hold(false));
        fleet.run(100);

        assertThat(answered).containsExactly(1);
        assertThat(asker.shards.messagesSent(Sent.RETRY)).isZero();
    }

    private void knock(int number) {
        reads.ask(0, new Knock(number, Lane.QUICK), answered::add);
    }
}
