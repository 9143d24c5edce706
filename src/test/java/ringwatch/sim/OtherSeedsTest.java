package ringwatch.sim;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.KnownBug;

/** Stories of overload, on seeds on which they have failed: see journal/bugs/overload/overload-stories-turn-on-their-seeds.md. */
class OtherSeedsTest {
    @ParameterizedTest
    @MethodSource
    void noisyHosts(Bottleneck bottleneck, long seed) {
        SurgeTest.assertThatNoisyHostsRefuseNothingNeedlessly(bottleneck, seed);
    }

    static Stream<Arguments> noisyHosts() {
        return Stream.concat(
                LongStream.rangeClosed(1, 20).mapToObj(shift -> Arguments.of(Bottleneck.WRITERS, 1000 * shift + 54)),
                Stream.of(Arguments.of(Bottleneck.CHECKS, 5054L)));
    }

    @ParameterizedTest
    @CsvSource({"WRITERS, 5056", "CHECKS, 6056", "WRITERS, 8056", "CHECKS, 14056"})
    @CsvSource({"WRITERS, 12056", "CHECKS, 12056", "WRITERS, 15056", "CHECKS, 15056", "WRITERS, 16056", "CHECKS, 16056"
    })
    void busyHosts(Bottleneck bottleneck, long seed) {
        SurgeTest.assertThatBusyHostsWorkOffTheResends(bottleneck, seed);
    }

    @Test
    @KnownBug("On busy hosts, slightly less can be decided while load is shed than before")
    void busyHostsOnEverySeed() {
        for (long seed = 24_056; seed < 100_000; seed += 1000) {
            busyHosts(Bottleneck.WRITERS, seed);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"check", "write", "front"})
    void aFloodBehindAWave(String loop) {
        for (long seed : new long[] {5041, 6041, 7041}) {
            FloodThatLooksLikeAStallTest.assertThatAFloodDoesNotPassForTheUsualRate(loop, seed);
        }
    }

    @ParameterizedTest
    @CsvSource({"write, 1021", "check, 2021", "check, 7021", "check, 8021", "check, 10021", "check, 14021"})
    void aStallOfASecond(String loop, long seed) {
        NoNeedlessRefusalTest.assertThatAStallOfASecondPasses(Bottleneck.CHECKS, loop, 2, seed);
    }

    /** Any change of timing moves the failures to other seeds, so it goes on until one fails. */
    @ParameterizedTest
    @CsvSource({"check, 3021", "front, 7021"})
    @KnownBug("A few new transfers time out over 2 s after a stall of a second")
    void aStallOfASecondOnEverySeed(String loop, long firstSeed) {
        for (long seed = firstSeed; seed < 100_000; seed += 1000) {
            aStallOfASecond(loop, seed);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {3061, 6061, 15_061})
    void aStallWithASlowLog(long seed) {
        SlowLogTest.assertThatAStallTimesOutOnlyItsOwn(seed);
    }

    @Test
    @KnownBug("If all banks turn to one node after a stall, some of their new transfers time out too")
    void aStallWithASlowLogOnEverySeed() {
        for (long seed = 104_061; seed < 200_000; seed += 1000) {
            aStallWithASlowLog(seed);
        }
    }

    @Test
    @KnownBug("When hosts turn slow just after a burst, part of a load that they could carry times out")
    void hostsThatTurnSlowOnEverySeed() {
        for (long seed = 101_055; seed < 200_000; seed += 1000) {
            SurgeTest.assertThatHostsThatTurnSlowCarryTheirLoad(Bottleneck.WRITERS, seed);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aFifthAboveTheCapacity(Bottleneck bottleneck) {
        OverloadAtItsEdgesTest.assertThatAFifthTooMuchIsRefused(bottleneck, 16_032);
    }

    @Test
    @KnownBug("A lasting overload can time out over 0.1 percent of what is decided")
    void aFifthAboveTheCapacityOnEverySeed() {
        for (long seed = 106_032; seed < 200_000; seed += 1000) {
            OverloadAtItsEdgesTest.assertThatAFifthTooMuchIsRefused(Bottleneck.CHECKS, seed);
        }
    }

    @Test
    @KnownBug("On a slow network, a lasting flood can time out over 1 percent of what is decided")
    void tenTimesTheCapacityOnEverySeed() {
        for (long seed = 102_031; seed < 200_000; seed += 1000) {
            OverloadAtItsEdgesTest.assertThatTenTimesTooMuchIsRefused(Bottleneck.WRITERS, true, 75, seed);
        }
    }

    @ParameterizedTest
    @EnumSource
    void banksOverTheirShare(Bottleneck bottleneck) {
        OverloadTest.assertThatBanksOverTheirShareGetEqualParts(bottleneck, 5014);
    }

    @ParameterizedTest
    @ValueSource(longs = {7010, 7020, 7034})
    void aWriterThatFallsBehind(long seed) {
        StallTest.assertThatNoCheckIsLeft(seed);
    }
}
