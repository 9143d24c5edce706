package ringwatch.tools.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.loop.Nanos;

class ChunkWindowTest {
    @ParameterizedTest
    @CsvSource({"1, 600, 512, 512", "100, 200, 9, 11", "5000, 200, 2, 2"})
    void itSettlesAtASecondOfTheClustersWork(int millisEach, int chunks, int least, int most) {
        var window = new ChunkWindow();
        for (int chunk = 0; chunk < chunks; chunk++) {
            window.take();
            window.onAnswered(Nanos.millis((long) millisEach * window.size()));
        }

        assertThat(window.size()).isBetween(least, most);
    }

    @Test
    void aLoaderThatStartsLateGetsItsShare() {
        var early = new ChunkWindow();
        var late = new ChunkWindow();
        for (int round = 0; round < 100; round++) {
            var windows = round < 10 ? List.of(early) : List.of(early, late);
            long tookNanos = Nanos.millis(
                    10L * windows.stream().mapToInt(ChunkWindow::size).sum());
            for (var window : windows) {
                for (int left = window.size(); left > 0; left--) {
                    window.take();
                    window.onAnswered(tookNanos);
                }
            }
        }

        assertThat(late.size()).isCloseTo(early.size(), withinPercentage(20));
    }
}
