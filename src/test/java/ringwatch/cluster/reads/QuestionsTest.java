package ringwatch.cluster.reads;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Since;
import ringwatch.base.wire.Weight;
import ringwatch.base.wire.WireId;

class QuestionsTest {
    @WireId(987)
    record Grown(int old, @Since(7) int added) implements Question<Grown> {}

    @ParameterizedTest
    @CsvSource({"6, 0", "7, 2"})
    void questionsAndAnswersLeaveOutWhatTheFormatInForceLacks(int format, int added) {
        var questions = new Questions();
        questions.serve(Grown.class, Grown.class, (_, question) -> question);
        var sent = new Grown(1, 2);
        var slots = new Questions.Slots(new Questions.Kind[] {questions.kindOf(sent)}, new Object[] {sent}, null);
        var label = new Questions.Label(1, 0, Question.Lane.QUICK, 1, false);
        var asks = questions.asksCodec().upTo(format);
        var replies = questions.repliesCodec(() -> 0).upTo(format);

        var asked = asks.decode(asks.encode(new Questions.Asks(label, false, 0, new long[0], new int[1], slots)));
        var replied = replies.decode(replies.encode(new Questions.Replies(label, false, 0, slots, 0)));

        assertThat(asked.questions().values()).containsExactly(new Grown(1, added));
        assertThat(replied.answers().values()).containsExactly(new Grown(1, added));
    }

    @WireId(2)
    record Wordy(String text, long[] numbers) implements Question<Wordy> {}

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 100_000})
    void aQuerysAnswerWeighsTheSameWhereItIsMadeAndWhereItIsRead(int size) {
        var questions = new Questions();
        questions.serve(Wordy.class, Wordy.class, (_, question) -> question);
        var sent = new Wordy("aé".repeat(size), new long[size]);
        var slots = new Questions.Slots(new Questions.Kind[] {questions.kindOf(sent)}, new Object[] {sent}, null);
        var label = new Questions.Label(1, 0, Question.Lane.QUERY, 1, false);
        var replies = questions.repliesCodec(() -> 0);

        var replied = replies.decode(replies.encode(new Questions.Replies(label, false, 0, slots, 0)));

        assertThat(replied.answers().weights()).containsExactly(Weight.bytesOf(sent));
        assertThat(Weight.bytesOf(sent)).isGreaterThan(3 * 11L * size);
    }
}
