package ringwatch.sim;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(longs = {3061, 6061, 15_061})
    void aStallWithASlowLog(long seed) {
        SlowLogTest.assertThatAStallTimesOutOnlyItsOwn(seed);
    }

    @ParameterizedTest
    @EnumSource
    void aFifthAboveTheCapacity(Bottleneck bottleneck) {
        OverloadAtItsEdgesTest.assertThatAFifthTooMuchIsRefused(bottleneck, 16_032);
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
