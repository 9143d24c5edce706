package ringwatch.pipeline.check.trail;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Subject;
import ringwatch.pipeline.check.Graded;

/** Strong and weak rings and chains at the edges of their rules, and what it costs to tell them apart. */
final class StrongFindingsTest {
    private static final long HOUR = TimeUnit.HOURS.toMicros(1);
    private static final long DAY = 24 * HOUR;

    private final Bank bank = new Bank();
    private int strangers;

    @BeforeEach
    void grade() {
        bank.save(Graded.change(Graded.DEFAULTS));
        bank.save(new Event.HighRisk(Bank.RISKY, false));
    }

    @ParameterizedTest
    @CsvSource({"5, 451, strong", "6, 451, weak", "6, 450, strong"})
    void anAccountIsBusyWithSixTransfersOfHalfTheSmallerLeg(int others, long amount, String strength) {
        bank.pay("A", "B", 1000, 0);
        pad("B", others, amount, DAY);
        bank.pay("B", "C", 901, DAY);

        assertThat(strengthOf(bank.ring(bank.pay("C", "A", 900, 2 * DAY)))).isEqualTo(strength);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, strong", "1, 0, weak", "0, 6, weak"})
    void oneAccountMayBeBusyForAnHour(long overtime, int othersOfC, String strength) {
        bank.pay("A", "B", 1000, 0);
        pad("B", 6, 1000, 1);
        bank.pay("B", "C", 1000, HOUR + overtime);
        pad("C", othersOfC, 1000, HOUR + 2);

        assertThat(strengthOf(bank.ring(bank.pay("C", "A", 1000, HOUR + 3)))).isEqualTo(strength);
    }

    @ParameterizedTest
    @CsvSource({"5, strong", "6, weak"})
    void aPaymentThatIsAlsoImportedMakesAnAccountBusyOnce(int others, String strength) {
        imports(bank.pay("A", "B", 1000, 0));
        for (int i = 0; i < others; i++) {
            imports(bank.pay("PAYER", "B", 1000, 1 + i));
        }
        imports(bank.pay("B", "C", 950, DAY));

        assertThat(strengthOf(bank.ring(bank.pay("C", "A", 900, 2 * DAY)))).isEqualTo(strength);
    }

    @Test
    void theImportedCopyOfARejectedPaymentMakesNoRingStrong() {
        var first = bank.pay("A", "B", 1000, 0);
        imports(first);
        bank.save(Graded.reject(first));
        bank.pay("B", "C", 950, DAY);

        assertThat(strengthOf(bank.ring(bank.pay("C", "A", 900, 2 * DAY)))).isEqualTo("weak");
    }

    private void imports(Subject paid) {
        bank.save(new Event.History(
                paid.transfer().under(Name.of("south:" + paid.transfer().id()))));
    }

    /** Both A and B are padded, and a ring may have one crowded account. */
    @ParameterizedTest
    @CsvSource({
        "50000, 10, 50000, strong",
        "50000, 11, 50000, weak",
        "49999, 10, 50000, weak",
        "50000, 11, 39999, strong",
        "50000, 11, 40000, weak",
        "50000, 11, 62500, weak",
        "50000, 11, 62501, strong"
    })
    void aLargeRingIsWeakOnlyWithElevenRivalsAtTwoAccounts(long amount, int others, long size, String strength) {
        bank.pay("A", "B", amount, 0);
        pad("A", others, size, DAY);
        pad("B", others, size, DAY);
        bank.pay("B", "C", amount, 2 * DAY);

        assertThat(strengthOf(bank.ring(bank.pay("C", "A", amount, 3 * DAY)))).isEqualTo(strength);
    }

    @ParameterizedTest
    @CsvSource({"false, strong", "true, weak"})
    void aLargeRingMayRestInOneHubAndAnExemptAccountIsOne(boolean isExempt, String strength) {
        bank.save(new Event.Flagged(Name.of("C"), Flag.EXEMPT_ACCOUNT, !isExempt));
        bank.pay("A", "HUB", 50_000, 0);
        pad("HUB", 1000, 50_000, DAY);
        bank.pay("HUB", "C", 50_000, 20 * DAY);

        assertThat(strengthOf(bank.ring(bank.pay("C", "A", 50_000, 21 * DAY)))).isEqualTo(strength);
    }

    @Test
    void aShortRingThroughAHubDoesNotMaskALongStrongOne() {
        bank.pay("A0", "HUB", 1000, 0);
        pad("HUB", 1000, 1000, DAY);
        bank.pay("HUB", "A7", 1000, 2 * DAY);
        assertThat(strengthOf(bank.ring(bank.pay("A7", "A0", 1000, 3 * DAY)))).isEqualTo("weak");

        for (int leg = 0; leg < 7; leg++) {
            bank.pay("A" + leg, "A" + (leg + 1), 1000, (4 + leg) * DAY);
        }
        var found = bank.ring(bank.pay("A7", "A0", 1000, 11 * DAY)).orElseThrow();

        assertThat(found.weak()).isFalse();
        assertThat(found.accounts()).hasSize(8).doesNotContain(Name.of("HUB"));
    }

    @Test
    void aRingOfTrustedAccountsIsWeakAndMasksNoneWithAStranger() {
        Stream.of("A", "B", "C", "D").forEach(name -> bank.save(new Event.Flagged(Name.of(name), Flag.TRUSTED, false)));
        bank.pay("A", "B", 1000, 1);
        bank.pay("B", "C", 1000, 4);
        bank.pay("C", "D", 1000, 5);
        assertThat(strengthOf(bank.ring(bank.pay("D", "A", 1000, 6)))).isEqualTo("weak");

        bank.pay("A", "STRANGER", 1000, 2);
        bank.pay("STRANGER", "B", 1000, 3);
        var found = bank.ring(bank.pay("D", "A", 1000, 6)).orElseThrow();

        assertThat(found.weak()).isFalse();
        assertThat(found.accounts()).contains(Name.of("STRANGER"));
    }

    @Test
    void onlyAFirstResolutionThatRejectsThisTransferEarlierUndoesALeg() {
        var first = bank.pay("A", "B", 1000, 1);
        var second = bank.pay("B", "C", 1000, 2);
        bank.save(Graded.act(Action.Verb.RELEASE, first, first.position()));
        bank.save(Graded.reject(first));
        bank.save(Graded.act(Action.Verb.REJECT, second, 1));
        var before = bank.pay("C", "A", 1000, 3);
        bank.save(Graded.reject(second));
        var after = bank.pay("C", "A", 1000, 3);

        assertThat(strengthOf(bank.ring(before))).isEqualTo("strong");
        assertThat(strengthOf(bank.ring(after))).isEqualTo("weak");
    }

    @Test
    void aStrongChainIsTracedBackPastManyRejectedLegs() {
        bank.pay("ORIGIN", "A", 1000, 0);
        for (int i = 0; i < 1000; i++) {
            bank.save(Graded.reject(bank.pay("VICTIM" + i, "A", 1000, 1 + i)));
        }
        bank.pay("A", "B", 1000, DAY);

        var found = bank.flow(bank.pay("B", "C", 1000, 2 * DAY, Bank.RISKY)).orElseThrow();

        assertThat(found.weak()).isFalse();
        assertThat(found.accounts()).map(Name::toString).containsExactly("ORIGIN", "A", "B", "C");
    }

    @ParameterizedTest
    @CsvSource({"0, 5, strong", "1, 5, weak", "0, 6, weak"})
    void aChainIsStrongIfItIsRecentAndPassesNoBusyAccount(long overtime, int others, String strength) {
        long now = 100 * DAY;
        pad("B", others, 500, now + 90 * DAY);
        pad("B", 10, 500, now - 90 * DAY - 1);
        bank.pay("A", "B", 1000, now - 7 * DAY - overtime);

        assertThat(strengthOf(bank.flow(bank.pay("B", "C", 1000, now, Bank.RISKY))))
                .isEqualTo(strength);
    }

    @Test
    void aTransferWithNoFindingAsksNoMoreThanUnderTheStrictPolicy() {
        pad("PAYER", 3, 1000, 1);
        bank.pay("SHOP", "SUPPLIER", 1000, 2);

        var graded = costOf(bank.pay("PAYER", "SHOP", 1000, 3));
        bank.save(Graded.change(Rules.DEFAULT));

        assertThat(graded).isEqualTo(costOf(bank.pay("PAYER", "SHOP", 1000, 3)));
    }

    @Test
    void gradingARingBetweenTwoHubsReadsLittleOfEither() {
        for (int i = 0; i < 20_000; i++) {
            bank.pay("PAYROLL", "PERSON" + i, 1000, i);
            bank.pay("PERSON" + i, "SHOP", 1000, DAY + i);
        }
        pad("PAYROLL", 6, 1000, 2 * DAY);
        var graded = bank.pay("SHOP", "PAYROLL", 1000, 3 * DAY);

        assertThat(strengthOf(bank.ring(graded))).isEqualTo("weak");
        assertThat(bank.work()).isLessThan(1000);
    }

    /** Each account has ten legs in and ten out, so none is busy, and a million walks lead through the layers. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDenseGroupOfQuietAccountsIsAHardSearchWithTheRightEnd(boolean isStrong) {
        bank.save(Graded.change(Graded.DEFAULTS.with(Rules.Field.BUSY_LIMIT, Rules.MAX_BUSY_LIMIT)));
        for (int from = 0; from < 10; from++) {
            bank.pay("PAYEE", "L0-" + from, 1000, 0);
            for (int layer = 0; layer < 5; layer++) {
                for (int to = 0; to < 10; to++) {
                    bank.pay("L" + layer + "-" + from, "L" + (layer + 1) + "-" + to, 1000, (layer + 1) * DAY);
                }
            }
            bank.pay("L5-" + from, "PAYER", 1000, 7 * DAY - HOUR - (isStrong && from == 9 ? 0 : 1));
        }
        pad("PAYER", 30, 1000, 7 * DAY - 1);

        var found = bank.ring(bank.pay("PAYER", "PAYEE", 1000, 7 * DAY));

        assertThat(strengthOf(found)).isEqualTo(isStrong ? "strong" : "weak");
        assertThat(bank.hard.totals()).containsEntry(Subject.HUB, 1L);
        assertThat(bank.graph.reads().questions()).isLessThan(10_000);
    }

    /** In questions and rounds. */
    private List<Long> costOf(Subject subject) {
        var reads = bank.graph.reads();
        long questions = reads.questions();
        long rounds = reads.rounds();
        assertThat(bank.ring(subject)).isEmpty();
        return List.of(reads.questions() - questions, reads.rounds() - rounds);
    }

    private void pad(String account, int transfers, long amount, long time) {
        for (int i = 0; i < transfers; i++) {
            bank.pay("STRANGER" + strangers++, account, amount, time);
        }
    }

    private static String strengthOf(Optional<Evidence> found) {
        return found.orElseThrow().strength();
    }
}
