package ringwatch.tools.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;

class RequestSizeTest {
    @Test
    void aClusterThatIsOnlyFarAwayGetsGrowingRequests() {
        assertThat(requests(100, _ -> 70)).containsExactly(1, 2, 4, 8, 16, 32, 37);
    }

    @Test
    void aClusterThatIsSlowAtEachLineGetsNoMoreThanItCanDecideInTime() {
        assertThat(requests(100, lines -> 30 + 10 * lines)).allMatch(lines -> lines <= 8);
        assertThat(requests(100, lines -> 100 * lines)).containsOnly(1);
    }

    @Test
    void whatTheNodePacesGoesWhole() {
        assertThat(requests(101, _ -> 500)).containsExactly(101);
    }

    private static List<Integer> requests(int allLines, IntUnaryOperator millisFor) {
        var size = new RequestSize(allLines);
        var sent = new ArrayList<Integer>();
        for (int left = allLines; left > 0; left -= sent.getLast()) {
            sent.add(Math.min(left, size.lines()));
            size.onAnswered(Nanos.millis(millisFor.applyAsInt(sent.getLast())));
        }
        return sent;
    }
}
