package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;

/** A retention has all nodes build a new filter at the same moment. */
class RenewalTest extends MuleStory {
    private static final int MULES = 1_000;

    @Test
    void aFilterThatNoCheckWaitsForIsReadSlowly() {
        IntStream.range(0, MULES).forEach(i -> {
            share("M" + i, "phone:" + i);
            pay("P" + i, "M" + i);
            flag("M" + i, Flag.MULE);
        });
        graph.settle();
        long last = pay("A", "B").position();
        graph.settle();
        long questions = graph.background().questions();
        assertThat(graph.background().restedNanos()).isZero();

        graph.save(new Event.Forgot(new Cutoff(last + 1, last, 0, 0, 0, 0, 0)));
        graph.settle();

        assertThat(graph.background().questions() - questions).isGreaterThan(MULES);
        assertThat(graph.background().restedNanos()).isGreaterThan(Nanos.millis(MULES));
    }
}
