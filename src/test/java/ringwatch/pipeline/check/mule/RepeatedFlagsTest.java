package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;

/** A flag that says what is in force already takes no memory. */
class RepeatedFlagsTest extends MuleStory {
    @ParameterizedTest
    @EnumSource(Flag.class)
    void aListThatIsSentAgainTakesNoMoreOfTheHeap(Flag flag) {
        send(flag, 1);
        long once = check.filters().bytes();

        send(flag, 50);

        assertThat(check.filters().bytes()).isEqualTo(once);
    }

    @ParameterizedTest
    @EnumSource(names = {"MULE", "EXEMPT_ACCOUNT"})
    void norDoesItWhenItsVersionsAreLoadedInManyPages(Flag flag) {
        send(flag, 1);
        long once = bytesAfterLoading();

        send(flag, 1_000);

        assertThat(bytesAfterLoading()).isEqualTo(once);
    }

    @Test
    void aFlagCountsFromTheFirstOfItsRepeats() {
        var random = new SplittableRandom(1);
        var wasMule = new LinkedHashMap<Subject, Boolean>();
        boolean isMule = false;
        for (int i = 0; i < 2_000; i++) {
            isMule ^= random.nextInt(20) == 0;
            graph.save(new Event.Flagged(Name.of("M"), Flag.MULE, !isMule));
            wasMule.put(pay("M", "M"), isMule);
        }
        Runnable judgeAll = () -> wasMule.forEach(
                (paid, was) -> assertThat(judge(paid).isPresent()).isEqualTo(was));

        judgeAll.run();
        var _ = bytesAfterLoading();
        judgeAll.run();
    }

    private void send(Flag flag, int times) {
        IntStream.range(0, 20 * times).forEach(i -> flag("F" + i % 20, flag));
        graph.settle();
    }

    private long bytesAfterLoading() {
        graph.stop(check);
        check = graph.start(newCheck(graph.edges()));
        graph.settle();
        return check.filters().bytes();
    }
}
