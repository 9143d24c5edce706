package ringwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Stories of overload that miss their limits on some seeds: see docs/known-issues.md. Any change of timing moves the misses to other
 * seeds, so each story bounds how many there are. journal/strict-tests.md has the rates that the bounds come from.
 */
class MissRatesTest {
    @Test
    void busyHostsSeldomDecideLessWhileShedding() {
        assertThat(Seeds.missesOfThirty(
                        List.of("decided in time while shedding", "late refusals"),
                        24_056,
                        seed -> SurgeTest.assertThatBusyHostsWorkOffTheResends(Bottleneck.WRITERS, seed)))
                .hasSizeLessThanOrEqualTo(8);
    }

    @ParameterizedTest
    @CsvSource({"check, 3021, 5", "front, 7021, 8"})
    void timeoutsSeldomGoOnTwoSecondsAfterAStall(String loop, long firstSeed, int most) {
        assertThat(Seeds.missesOfThirty(
                        List.of("timeouts after the recovery"),
                        firstSeed,
                        seed -> NoNeedlessRefusalTest.assertThatAStallOfASecondPasses(
                                Bottleneck.CHECKS, loop, 2, seed)))
                .hasSizeLessThanOrEqualTo(most);
    }

    @Test
    void banksThatTurnToOneNodeAfterAStallSeldomTimeOut() {
        assertThat(Seeds.missesOfThirty(
                        List.of("timeouts after the stall"),
                        104_061,
                        seed -> SlowLogTest.assertThatAStallTimesOutOnlyItsOwn(seed)))
                .hasSizeLessThanOrEqualTo(5);
    }

    @Test
    void hostsThatTurnSlowAfterABurstMostlyCarryTheirLoad() {
        assertThat(Seeds.missesOfThirty(
                        List.of("share of timeouts"),
                        101_055,
                        seed -> SurgeTest.assertThatHostsThatTurnSlowCarryTheirLoad(Bottleneck.WRITERS, seed)))
                .hasSizeLessThanOrEqualTo(13);
    }

    @Test
    void aLastingOverloadSeldomTimesOutMoreThanItsShare() {
        assertThat(Seeds.missesOfThirty(
                        List.of("share of timeouts"),
                        106_032,
                        seed -> OverloadAtItsEdgesTest.assertThatAFifthTooMuchIsRefused(Bottleneck.CHECKS, seed)))
                .hasSizeLessThanOrEqualTo(5);
    }

    @Test
    void norDoesAFloodOnASlowNetwork() {
        assertThat(Seeds.missesOfThirty(
                        List.of("share of timeouts"),
                        102_031,
                        seed -> OverloadAtItsEdgesTest.assertThatTenTimesTooMuchIsRefused(
                                Bottleneck.WRITERS, true, 75, seed)))
                .hasSizeLessThanOrEqualTo(5);
    }
}
