package ringwatch.serve.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;

class ForecastTest {
    private static final long START = 1_000_000_000;

    private final Forecast forecast = new Forecast(0, START);
    private long second;

    @Test
    void aSteadyFallGivesItsHoursThroughTheSawToothOfTrimming() {
        run(7200, at -> START - 10_000 * at - 1_000_000 * (at % 30));

        assertThat(forecast.hoursLeft()).isCloseTo(START / 10_000.0 / 3600 - 2, withinPercentage(2));
    }

    @Test
    void nothingIsForecastInTheFirstMinutesOrOnceTheFallIsAnHourPast() {
        run(150, at -> START - 1_000_000 * at);
        assertThat(forecast.hoursLeft()).isInfinite();
        run(60, at -> START - 1_000_000 * at);
        assertThat(forecast.hoursLeft()).isLessThan(1);
        run(3800, _ -> START / 2);
        assertThat(forecast.hoursLeft()).isInfinite();
    }

    @Test
    void whatIsFullHasNoTimeLeft() {
        run(1, _ -> 0);

        assertThat(forecast.hoursLeft()).isZero();
    }

    private void run(int seconds, LongUnaryOperator freeAt) {
        for (int i = 0; i < seconds; i++) {
            second++;
            forecast.note(Nanos.seconds(second), freeAt.applyAsLong(second));
        }
    }
}
