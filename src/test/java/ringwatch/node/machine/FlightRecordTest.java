package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlightRecordTest {
    private final FlightRecord flight = new FlightRecord();
    private final List<String> stored = new ArrayList<>();
    private int tenths;

    @Test
    void aSteadyTailIsNoBurst() {
        pass(1_000, 6_000, 6);
        pass(1_000, 10, 0);
        pass(1, 10, 9);
        pass(100, 10, 0);

        assertThat(stored).isEmpty();
    }

    @Test
    void aBurstIsStoredWithWhatLedToItAndHowItEnded() {
        pass(1_000, 6_000, 0);
        pass(1, 6_000, 300);
        pass(1_000, 6_000, 0);

        assertThat(stored).isEqualTo(lines(751, 1_050));
    }

    @Test
    void aLongOverloadIsStoredAsItGoesAndNoLineTwice() {
        pass(1_020, 6_000, 600);

        assertThat(stored).isEqualTo(lines(0, 1_019));
    }

    private void pass(int lines, long transfers, long timeouts) {
        for (int i = 0; i < lines; i++) {
            stored.addAll(flight.add(Integer.toString(tenths++), transfers, timeouts));
        }
    }

    private static List<String> lines(int first, int last) {
        return IntStream.rangeClosed(first, last).mapToObj(Integer::toString).toList();
    }
}
