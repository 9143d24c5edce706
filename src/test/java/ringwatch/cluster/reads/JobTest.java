package ringwatch.cluster.reads;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class JobTest {
    private long now;

    @ParameterizedTest
    @CsvSource({"3, 25, 5, 0, OWN_WORK", "9, 1, 9, 0, MANY_ROUNDS", "2, 1, 40, 0, ONE_WAIT", "4, 1, 5, 60, ONE_WAIT"})
    void namesWhatMostOfItsTimeWentOn(int rounds, long work, long wait, long lastWait, Job.Delay delay) {
        var job = new Job(1);
        var failureLog = new FailureLog(() -> now);
        for (int round = 0; round < rounds; round++) {
            job.step(nanos -> now += nanos, work, failureLog);
            now += wait;
        }
        now += lastWait;

        assertThat(job.mainDelay(now, now)).isEqualTo(delay);
    }
}
