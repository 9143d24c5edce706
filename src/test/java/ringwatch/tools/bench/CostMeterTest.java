package ringwatch.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CostMeterTest {
    @ParameterizedTest
    @CsvSource({"620, 2", "450, 2", "10, 0"})
    void aRunHasCostsIfItSentBeyondItsWarmUp(int sendsUntil, int expectedScrapes) {
        var scrapes = new AtomicInteger();
        var meter = new CostMeter(() -> new Scrape(scrapes.incrementAndGet(), 0, List.of()), 20, 600, 1_000);

        IntStream.rangeClosed(1, sendsUntil + 3).forEach(second -> meter.onSecond(second, second < sendsUntil));

        assertThat(meter.costs().isPresent()).isEqualTo(expectedScrapes > 0);
        assertThat(scrapes).hasValue(expectedScrapes);
    }
}
