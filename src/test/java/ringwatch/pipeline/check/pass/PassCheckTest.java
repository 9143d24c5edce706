package ringwatch.pipeline.check.pass;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.pipeline.check.Graded;

/** The rule at its edges, with answers worked out by hand. */
final class PassCheckTest {
    private static final long DAY = TimeUnit.DAYS.toMicros(1);
    private static final long NOW = 100 * DAY;
    private static final long EURO = 100;

    private final Books books = new Books(new Keys(1, 8));

    @ParameterizedTest
    @CsvSource({
        "200000, 160000, weak",
        "200000, 159999, none",
        "200000, 220000, weak",
        "200000, 220001, none",
        "199999, 199999, none"
    })
    void holdsWhenMostOfALargeIncomeIsPaidOn(long income, long outgo, String finding) {
        books.pay("A", "M", income, NOW - 1);

        assertThat(findingOf(books.pay("M", "B", outgo, NOW))).isEqualTo(finding);
    }

    @ParameterizedTest
    @CsvSource({"0, none", "1, weak", "259200000000, weak", "259200000001, none"})
    void theIncomeCameEarlierAndWithinThreeDays(long microsBefore, String finding) {
        books.pay("A", "M", 3000 * EURO, NOW - microsBefore);

        assertThat(findingOf(books.pay("M", "B", 3000 * EURO, NOW))).isEqualTo(finding);
    }

    @ParameterizedTest
    @CsvSource({"63, strong", "64, none"})
    void anAccountWithOver64PartsHasNone(int payers, String finding) {
        collect("M", payers, 100 * EURO);

        assertThat(findingOf(books.pay("M", "B", 5000 * EURO, NOW))).isEqualTo(finding);
    }

    @ParameterizedTest
    @CsvSource({"399999, strong", "400000, weak"})
    void aFunnelIsStrongOnlyIfItsIncomeIsUnusual(long earlierIncome, String finding) {
        books.pay("EMPLOYER", "M", earlierIncome, NOW - 90 * DAY);
        collect("M", 4, 1000 * EURO);

        assertThat(findingOf(books.pay("M", "B", 4000 * EURO, NOW))).isEqualTo(finding);
    }

    @Test
    void tenSmallSumsThatGoAbroadAreCitedInTimeOrder() {
        books.save(new Event.Account(Name.of("B"), null, null, Books.RISKY));
        for (int i = 0; i < 10; i++) {
            books.pay("A", "M", 900 * EURO, NOW - 1 - i);
        }

        var found = books.judge(books.pay("M", "B", 8900 * EURO, NOW)).orElseThrow();

        assertThat(found.weak()).isFalse();
        assertThat(found.transfers())
                .map(Name::toString)
                .startsWith("T10", "T9")
                .endsWith("T1", "T11")
                .hasSize(11);
    }

    @Test
    void aRelayCitesWhatItsFeederReceived() {
        books.pay("A", "F", 3000 * EURO, NOW - 2);
        assertThat(findingOf(books.pay("F", "M", 2900 * EURO, NOW - 1))).isEqualTo("weak");

        var found = books.judge(books.pay("M", "B", 2800 * EURO, NOW)).orElseThrow();

        assertThat(found.weak()).isFalse();
        assertThat(found.transfers()).map(Name::toString).containsExactly("T1", "T2", "T3");
    }

    @ParameterizedTest
    @CsvSource({"1, false, weak", "2, false, strong", "2, true, weak"})
    void aPayeeGathersFromThreePayersUnlessExempt(int others, boolean isExempt, String finding) {
        books.save(new Event.Flagged(Name.of("B"), Flag.EXEMPT_ACCOUNT, !isExempt));
        collect("B", others, 1500 * EURO);
        books.pay("A", "M", 3000 * EURO, NOW - 1);

        assertThat(findingOf(books.pay("M", "B", 3000 * EURO, NOW))).isEqualTo(finding);
    }

    @Test
    void aRejectedAttemptDoesNotHideTheNextOne() {
        collect("M", 4, 1000 * EURO);
        books.save(Graded.reject(books.pay("M", "B", 4000 * EURO, NOW)));

        assertThat(findingOf(books.pay("M", "C", 4000 * EURO, NOW + 1))).isEqualTo("strong");
    }

    @ParameterizedTest
    @CsvSource({"1000, strong", "250, none"})
    void incomeThatWasImportedAndAlsoSentByItsBankCountsOnce(long each, String finding) {
        for (int i = 0; i < 4; i++) {
            books.payTwice("P" + i, "M", each * EURO, NOW - 1);
        }

        assertThat(findingOf(books.pay("M", "B", 4 * each * EURO, NOW))).isEqualTo(finding);
        assertThat(findingOf(books.pay("M", "C", 4 * each * EURO, NOW))).isEqualTo("none");
    }

    @Test
    void aPaymentIsNotHiddenByItsOwnImportedCopy() {
        collect("M", 4, 1000 * EURO);

        assertThat(findingOf(books.payTwice("M", "B", 4000 * EURO, NOW))).isEqualTo("strong");
    }

    @Test
    void anImportedPaymentThatOnlyLooksAlikeCounts() {
        books.imports("H1", books.pay("A", "M", 1000 * EURO, NOW - 1).transfer());

        assertThat(findingOf(books.pay("M", "B", 2000 * EURO, NOW))).isEqualTo("weak");
    }

    @Test
    void anOrdinaryTransferCostsOneQuestion() {
        books.pay("EMPLOYER", "M", 3000 * EURO, NOW - 1);

        assertThat(findingOf(books.pay("M", "SHOP", 900 * EURO, NOW))).isEqualTo("none");
        assertThat(books.graph.reads().questions()).isEqualTo(1);
    }

    @Test
    void noPartIsReadIfAllStandAndTheirSumsRuleItOut() {
        collect("M", 4, 1000 * EURO);
        books.pay("M", "B", 4000 * EURO, NOW);

        assertThat(findingOf(books.pay("M", "C", 4000 * EURO, NOW + 1))).isEqualTo("none");
        assertThat(books.graph.reads().questions()).isEqualTo(1);
    }

    private void collect(String account, int payers, long each) {
        for (int i = 0; i < payers; i++) {
            books.pay("P" + i, account, each, NOW - 10 - i);
        }
    }

    private String findingOf(Subject subject) {
        var found = books.judge(subject);
        found.ifPresent(evidence ->
                assertThat(books.oracle.fault(subject.position(), evidence)).isEmpty());
        return found.map(Evidence::strength).orElse("none");
    }
}
