package ringwatch.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.esotericsoftware.kryo.io.Input;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.loop.ManualLoop;
import ringwatch.loop.Nanos;
import ringwatch.model.Member;
import ringwatch.wire.WireId;

/** A node that holds no shard asks copies that say they are ready, but answer nothing. */
class RouterTest {
    private static final int SELF = 5;
    private static final int QUESTIONS = 10_000;

    @WireId(901)
    record Knock(int number) implements Question<Knock> {}

    private final ManualLoop loop = new ManualLoop();
    private final Questions questions = new Questions();
    private final Presence presence;
    private final Reads reads;
    private int sent;

    RouterTest() {
        var ledger = Ledgers.ofNodes(SELF);
        var mesh = new Mesh(SELF, new CountingTransport());
        presence = new Presence(loop, mesh, ledger, new Leadership(SELF));
        questions.serve(Knock.class, Knock.class, (_, knock) -> knock);
        var loops = new Shards.Loops(loop, List.of(loop), loop, loop, loop, loop);
        reads = new Shards(loops, mesh, ledger, presence, new Copies(), questions, 1)
                .quick()
                .getFirst()
                .reads(new Job(0));
        allSay("");
    }

    @Test
    void aFewSlowQuestionsAllGoToAnotherCopy() {
        ask(100);

        assertThat(sentWithin(25)).isEqualTo(200);
    }

    @Test
    void whenAllAreSlowOnlyABurstAndThenOneInTwentyIsAskedAgainEarly() {
        ask(QUESTIONS);
        assertThat(sentWithin(50)).isEqualTo(QUESTIONS + 1000);

        ask(QUESTIONS);
        assertThat(sentWithin(50)).isEqualTo(QUESTIONS + QUESTIONS / 20);
    }

    @Test
    void theLimitHoldsNoQuestionBackForLong() {
        ask(QUESTIONS);

        assertThat(sentWithin(300)).isGreaterThanOrEqualTo(2 * QUESTIONS);
    }

    @Test
    void theLimitDoesNotHoldForACopyThatIsDown() {
        ask(QUESTIONS);
        allSay("stopping");

        assertThat(sentWithin(25)).isEqualTo(2 * QUESTIONS);
    }

    private void ask(int count) {
        IntStream.range(0, count).forEach(number -> reads.ask(0, new Knock(number), _ -> {}));
    }

    private int sentWithin(long millis) {
        sent = 0;
        loop.runFor(Nanos.millis(millis));
        return sent;
    }

    private void allSay(String problem) {
        for (int id = 0; id < SELF; id++) {
            presence.hear(new NodeStatus(
                    id, problem, 1, 0, true, 0, 0, 0, 0, 0, 0, List.of(), 0, new int[1], new int[1], 0, "", false));
        }
    }

    private final class CountingTransport implements Transport {
        @Override
        public void listen(Receiver receiver) {}

        @Override
        public void meet(List<Member> members) {}

        @Override
        public void send(int to, byte[] frame) {
            var in = new Input(frame);
            assertThat(in.readInt()).isEqualTo(Mesh.tagOf(Questions.Asks.class));
            sent += questions.asksCodec().read(in).asks().size();
        }
    }
}
