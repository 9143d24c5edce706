package ringwatch.pipeline.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.pipeline.check.Timeline.Cause;
import ringwatch.pipeline.check.Timeline.Stage;

class TimelineTest {
    private static final int SELF = 3;

    @Test
    void aTimeoutIsPutDownToWhereMostOfItsTimeWent() {
        assertThat(causeAfter(SELF, 1, 120)).isEqualTo(Cause.LOG);
        assertThat(causeAfter(SELF, 1, 10)).isEqualTo(Cause.WRITER);
        assertThat(causeAfter(SELF, 100, 110)).isEqualTo(Cause.QUEUE);
        assertThat(causeAfter(SELF, 1, 10, 20)).isEqualTo(Cause.QUEUE);
        assertThat(causeAfter(SELF, 1, 10, 20, 21)).isEqualTo(Cause.ROUNDS);
        assertThat(causeAfter(SELF + 1, 1, 10, 20)).isEqualTo(Cause.HELPER);
    }

    @Test
    void aNoticeThatIsOnlyAsSlowAsTheLogIsNotTheWritersFault() {
        assertThat(causeAfter(SELF, 1, 55)).isEqualTo(Cause.LOG);
    }

    /** The request was read at 0, and its first stages ended at these times. */
    private static Cause causeAfter(int checker, long... endedMillis) {
        var timeline = new Timeline(1, 0, Timeline.BUDGET_NANOS);
        timeline.checker = checker;
        for (int i = 0; i < endedMillis.length; i++) {
            timeline.end(Stage.values()[i], Nanos.millis(endedMillis[i]));
        }
        return timeline.cause(Timeline.BUDGET_NANOS, SELF, Cause.ROUNDS);
    }
}
