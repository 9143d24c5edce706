package ringwatch.base.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoalescerTest {
    private final ManualLoop loop = new ManualLoop();
    private final List<Long> runs = new ArrayList<>();
    private final Coalescer coalescer = new Coalescer(loop, 10, () -> runs.add(loop.nowNanos()));

    @Test
    void runsAtOnceWhenIdleAndOtherwiseAtTheEndOfTheGap() {
        for (long nanos : List.of(0L, 0L, 3L, 7L, 12L, 35L, 46L)) {
            loop.after(nanos, coalescer::request);
        }

        loop.runFor(100);

        assertThat(runs).containsExactly(0L, 10L, 20L, 35L, 46L);
    }

    @Test
    void aRequestThatCannotWaitEndsTheGapAndBeginsANewOne() {
        loop.after(0, coalescer::request);
        loop.after(2, coalescer::request);
        loop.after(6, coalescer::requestNow);
        loop.after(8, coalescer::request);
        loop.after(40, coalescer::requestNow);

        loop.runFor(100);

        assertThat(runs).containsExactly(0L, 6L, 16L, 40L);
    }
}
