package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.Thresholds;

/** A hub is cleared, paid and flagged again, and the sketch for its first flag is the last to arrive. */
final class OvertakenSketchTest extends MuleStory {
    /** With so much slack the filter is never built anew, which would read the hub once more. */
    private static final Thresholds SLACK =
            new Thresholds(100, 10_000, 200, 100, 64, 64, 0, 1 << 30, 1 << 30, 99, 10, 1 << 30);

    @BeforeEach
    void start() {
        graph.stop(check);
        check = graph.start(MuleChecks.alone(
                graph.keys(), graph.edges(), graph.facts(), () -> graph, SLACK, Optional.empty(), Turns.UNCOUNTED));
        manyPay("HUB");
        graph.settle();
    }

    @Test
    void thePreparedSketchStays() {
        flag("HUB", Flag.MULE);
        graph.background().holdOne("SketchPage");
        graph.settle();

        clearAndPay();
        graph.announce();
        prepareFlag("HUB");
        graph.settle();
        flag("HUB", Flag.MULE);
        assertThat(graph.background().releaseOne()).isTrue();
        graph.settle();

        assertThat(judge(pay("A", "BETWEEN0"))).isPresent();
    }

    private void clearAndPay() {
        graph.save(new Event.Flagged(Name.of("HUB"), Flag.MULE, true));
        for (int i = 0; i < MANY; i++) {
            pay("BETWEEN" + i, "HUB");
        }
    }
}
