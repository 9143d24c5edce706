package ringwatch.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.loop.Nanos;

class ChunkWindowTest {
    @ParameterizedTest
    @CsvSource({"3, 128, 128", "100, 9, 11", "5000, 2, 2"})
    void itSettlesAtASecondOfTheClustersWork(int millisEach, int least, int most) {
        var window = new ChunkWindow();
        for (int chunk = 0; chunk < 200; chunk++) {
            window.take();
            window.onAnswered(Nanos.millis((long) millisEach * window.size()));
        }

        assertThat(window.size()).isBetween(least, most);
    }
}
