package ringwatch.tools.bench;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Share;

class AnswersTest {
    private final Answers answers =
            new Answers(new Meridian(21, 0.000_02), new Schedule(0, Share.WHOLE, 10, 1, ofSeconds(0), ofSeconds(1)));

    /** The first transfer's first attempt got no answer, and its later ones were refused until after the third's. */
    @Test
    void noTransferWasSavedBeforeOneBelowItWasSent() {
        answer(0, 30, 1);
        answer(1, 10, 0);
        answer(2, 20, 22_000);
        answer(3, 40, 29_000);

        assertThat(answers.notSavedBeforeMillis(new long[] {10, 30}))
                .containsExactly(answers.dueMillis(1), answers.dueMillis(2) + 22_000);
    }

    private void answer(int turn, long position, long unsavedMillis) {
        answers.onRow(turn, position, 0);
        answers.onEnded(turn, answers.dueMillis(turn) + unsavedMillis, unsavedMillis > 0);
    }
}
