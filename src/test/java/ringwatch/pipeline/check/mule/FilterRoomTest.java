package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.KnownBug;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.Thresholds;

/** However many transfers the mules have, a filter keeps no more of them than it has room for. */
class FilterRoomTest extends MuleStory {
    private static final int FULL_BYTES = 40_000;
    private static final int SHARED_BYTES = 300_000;
    private static final Thresholds SMALL =
            new Thresholds(100, 10_000, 2_000, 100, 64, 64, 0, 10, FULL_BYTES, 2, 10, SHARED_BYTES);

    @BeforeEach
    void start() {
        startWith(SMALL);
    }

    @ParameterizedTest
    @CsvSource({"10, 1900", "200, 50"})
    void mulesThatAreFlaggedAfterTheirTransfers(int mules, int each) {
        payMules(mules, each);
        flagMules(mules);

        assertThat(check.filters().bytes()).isLessThan(SHARED_BYTES);
        assertExact(mules, each);
    }

    @ParameterizedTest
    @CsvSource({"10, 1900", "200, 50", "1, 20000"})
    void mulesThatAreFlaggedBeforeTheirTransfers(int mules, int each) {
        flagMules(mules);
        payMules(mules, each);

        assertThat(check.filters().bytes()).isLessThan(SHARED_BYTES);
        assertExact(mules, each);
    }

    @Test
    void aFilterThatWasReplacedStopsGrowingAtOnce() {
        keepIdleFiltersForLong();
        flagMules(1);
        payMules(1, 20_000);

        assertThat(check.filters().bytes()).isLessThan(SHARED_BYTES);
    }

    @Test
    void lateChecksBringNoThirdFilter() {
        keepIdleFiltersForLong();
        payMules(200, 50);
        flagMules(200);
        var late = IntStream.range(0, 3).mapToObj(i -> pay("P" + i, "LATE" + i)).toList();
        pay("A", "B");
        graph.settle();
        keepIdleFiltersForLong();
        graph.settle();
        long withOne = check.filters().bytes();

        for (var subject : late.reversed()) {
            assertThat(judge(subject)).isPresent();
            assertThat(check.filters().bytes()).isGreaterThan(withOne).isLessThan(withOne * 5 / 2);
        }
    }

    @Test
    void filtersStayInTheirRoomWhileAnImportOutrunsTheirReads() {
        flagMules(1);
        payMules(1, 3_000);
        for (int i = 3_000; i < 30_000; i++) {
            pay("P" + i, "M0");
            if (i % 200 == 199) {
                graph.announce();
                assertThat(check.filters().bytes()).isLessThan(SHARED_BYTES);
            }
        }

        assertExact(1, 30_000);
    }

    @Test
    void hundredsOfSketchesGiveAnInnocentHubHardlyAFalseLead() {
        startWith(new Thresholds(100, 100_000, 100, 100, 4_096, 64, 0, 10, 1 << 30, 2_000, 10, 1 << 30));
        payMules(400, 150);
        flagMules(400);
        IntStream.range(0, 50_000).forEach(i -> pay("CUSTOMER" + i, "SHOP"));
        assertThat(judge(pay("A", "SHOP"))).isEmpty();

        assertThat(questionsToJudge(pay("B", "SHOP"), false)).isLessThan(12);

        pay("CUSTOMER77", "M399");
        assertThat(judge(pay("C", "SHOP")).map(Evidence::accounts)).contains(names("SHOP", "CUSTOMER77", "M399"));
    }

    @Test
    @KnownBug(
            value = "After an import of very many transfers to flagged accounts, checks wait for a new filter",
            failsWith = "the filter after")
    void aCheckAfterSuchAnImportFindsAFilterThatServesIt() {
        flagMules(1);
        payMules(1, 3_000);
        for (int i = 3_000; i < 30_000; i++) {
            var last = pay("P" + i, "M0");
            if (i % 200 == 199) {
                graph.announce();
                assertThat(check.filters().neighboursAt(last.position()))
                        .as("the filter after %d", i)
                        .isNotNull();
            }
        }
    }

    @Test
    @KnownBug(
            value =
                    "When another hub is flagged, a payment to a large innocent hub waits until all its edges are tested again",
            failsWith = "questions after the second flag")
    void anotherSketchCostsAKeptHubNoFurtherQuestion() {
        startWith(new Thresholds(100, 100_000, 100, 100, 64, 64, 0, 10, 1 << 30, 2_000, 10, 1 << 30));
        payMules(2, 150);
        flagMules(1);
        manyPay("SHOP");
        assertThat(judge(pay("A", "SHOP"))).isEmpty();
        long before = questionsToJudge(pay("B", "SHOP"), false);

        flagMules(2);

        assertThat(questionsToJudge(pay("C", "SHOP"), false))
                .as("questions after the second flag")
                .isLessThanOrEqualTo(before);
    }

    @Test
    void theLiveCheckKeepsSixMillionEdges() {
        assertThat(Thresholds.DEFAULT.keptEdges()).isEqualTo(6_000_000);
    }

    private void keepIdleFiltersForLong() {
        startWith(new Thresholds(100, 10_000, 2_000, 100, 64, 64, 0, 10, FULL_BYTES, 2_000, 10, SHARED_BYTES));
    }

    private void startWith(Thresholds limits) {
        graph.stop(check);
        check = graph.start(MuleChecks.alone(
                graph.keys(), graph.edges(), graph.facts(), holdings, limits, Optional.empty(), Turns.UNCOUNTED));
    }

    private void flagMules(int mules) {
        IntStream.range(0, mules).forEach(mule -> flag("M" + mule, Flag.MULE));
        graph.settle();
    }

    private void payMules(int mules, int each) {
        for (int i = 0; i < mules * each; i++) {
            pay("P" + i, "M" + i % mules);
            if (i % 200 == 199) {
                graph.settle();
            }
        }
        for (int notices = 0; notices < 5; notices++) {
            pay("A", "B");
            graph.settle();
        }
    }

    private void assertExact(int mules, int each) {
        for (int i = 0; i < mules * each; i += 97) {
            assertThat(judge(pay("P" + i, "F" + i)).map(Evidence::accounts))
                    .contains(names("F" + i, "P" + i, "M" + i % mules));
            assertThat(judge(pay("F" + i, "G" + i))).isEmpty();
        }
    }
}
