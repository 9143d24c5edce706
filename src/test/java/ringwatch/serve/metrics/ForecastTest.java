package ringwatch.serve.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;

class ForecastTest {
    private static final long START = 1_000_000_000;

    private final Forecast forecast = new Forecast(0, -START);
    private long freeBytes;
    private long second;

    @Test
    void aSteadyFallGivesItsHoursThroughTheSawToothOfTrimming() {
        run(7200, at -> START - 10_000 * at - 1_000_000 * (at % 30));

        assertThat(hoursLeft()).isCloseTo(START / 10_000.0 / 3600 - 2, withinPercentage(2));
    }

    @Test
    void nothingIsForecastInTheFirstMinutesOrOnceTheFallIsAnHourPast() {
        run(150, at -> START - 1_000_000 * at);
        assertThat(hoursLeft()).isInfinite();
        run(60, at -> START - 1_000_000 * at);
        assertThat(hoursLeft()).isLessThan(1);
        run(3800, _ -> START / 2);
        assertThat(hoursLeft()).isInfinite();
    }

    @Test
    void whatIsFullHasNoTimeLeft() {
        run(1, _ -> 0);

        assertThat(hoursLeft()).isZero();
    }

    @Test
    void bulkWorkAndTheTrimAfterItLeaveThePaceAsItWas() {
        run(600, at -> START - 1000 * at);

        run(300, at -> START - 1_000_000 * (at - 600), true);
        run(45, _ -> START - 400_000_000);
        for (int i = 0; i < 10; i++) {
            run(60, at -> START - 200_000_000 - 1000 * at);
            assertThat(hoursLeft()).isCloseTo(freeBytes / 1000.0 / 3600, withinPercentage(1));
        }
    }

    @Test
    void bulkWorkThatGoesOnForAnHourIsThePace() {
        run(3500, at -> START - 1000 * at, true);
        assertThat(hoursLeft()).isInfinite();

        run(200, at -> START - 1000 * at, true);
        assertThat(hoursLeft()).isCloseTo(freeBytes / 1000.0 / 3600, withinPercentage(1));
    }

    private double hoursLeft() {
        return forecast.hoursToFill(freeBytes);
    }

    private void run(int seconds, LongUnaryOperator freeAt) {
        run(seconds, freeAt, false);
    }

    private void run(int seconds, LongUnaryOperator freeAt, boolean isBulk) {
        for (int i = 0; i < seconds; i++) {
            freeBytes = freeAt.applyAsLong(++second);
            forecast.note(Nanos.seconds(second), -freeBytes, isBulk);
        }
    }
}
