package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.Graded;

/** Strong and weak paths to a mule at the edges of their rules, and what it costs to tell them apart. */
final class StrongPathsTest extends MuleStory {
    private static final long DAY = TimeUnit.DAYS.toMicros(1);

    @BeforeEach
    void grade() {
        graph.save(Graded.change(Graded.DEFAULTS));
        flag("MULE", Flag.MULE);
    }

    @ParameterizedTest
    @CsvSource({"8, strong", "9, weak"})
    void anIdentifierMayHaveTenHoldersHoweverManyItOnceHad(int others, String strength) {
        share("MULE", "phone:1");
        share("PAYEE", "phone:1");
        for (int i = 0; i < 1000; i++) {
            graph.save(new Event.Identifier(Name.of("C" + i), Name.of("phone:1"), false));
            graph.save(new Event.Identifier(Name.of("C" + i), Name.of("phone:1"), i % 100 > 0 || i / 100 >= others));
        }

        assertThat(strengthOf(pay("A", "PAYEE"))).isEqualTo(strength);
    }

    @ParameterizedTest
    @CsvSource({"PAYEE, 5, strong", "PAYEE, 6, weak", "MIDDLE, 5, strong", "MIDDLE, 6, weak", "MULE, 500, strong"})
    void onlyTheMuleMayBeBusy(String account, int others, String strength) {
        pay("MIDDLE", "MULE");
        pay("MIDDLE", "PAYEE");
        for (int i = 0; i < others; i++) {
            pay(account, "SHOP", 1, 0);
            pay(account, account, 1, 0);
        }

        assertThat(strengthOf(pay("A", "PAYEE"))).isEqualTo(strength);
    }

    @ParameterizedTest
    @CsvSource({"100000, 1, strong", "99999, 1, weak", "100000, 0, weak"})
    void aMulesMoneyIsFollowedToAccountsThatBecameBusyOnlyLater(long amount, long busyAfter, String strength) {
        pay("MULE", "MIDDLE", amount, 20 * DAY);
        pay("MIDDLE", "PAYEE", 100_000, 10 * DAY);
        for (int i = 0; i < 100; i++) {
            pay("MIDDLE", "SHOP", 50_000, 20 * DAY + busyAfter);
            pay("PAYEE", "SHOP", 50_000, 10 * DAY + 1);
        }

        assertThat(strengthOf(pay("A", "PAYEE", 1, 100 * DAY))).isEqualTo(strength);
    }

    @Test
    void anOldTransferWithTheMuleDoesNotMaskAStrongPath() {
        pay("PAYEE", "MULE", 1, 0);
        share("MULE", "device:1");
        share("FRIEND", "device:1");
        pay("PAYEE", "FRIEND", 1, 99 * DAY);

        var found = judge(pay("A", "PAYEE", 1, 100 * DAY)).orElseThrow();

        assertThat(found.weak()).isFalse();
        assertThat(found.accounts()).isEqualTo(names("PAYEE", "FRIEND", "MULE"));
    }

    @Test
    void aPathThroughAHubOrAWideIdentifierIsWeakAfterAFewQuestions() {
        manyPay("HUB");
        pay("MULE", "HUB");
        share("MULE", "address:1");
        manyShare("address:1");

        for (var subject : new Subject[] {pay("A", "HUB7"), pay("A", "S7")}) {
            assertThat(strengthOf(subject)).isEqualTo("weak");
            assertThat(questionsToJudge(subject, true)).isLessThan(12);
        }
    }

    private Subject pay(String payer, String payee, long amount, long time) {
        var id = Name.of("T" + ++transfers);
        var transfer = new Transfer(id, Name.of(payer), Name.of(payee), amount, time, false, null);
        return graph.subjectOf(graph.save(new Event.Live(transfer)));
    }

    private String strengthOf(Subject subject) {
        return judge(subject).orElseThrow().strength();
    }
}
