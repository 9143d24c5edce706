package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.model.Action;
import ringwatch.base.model.Action.Target;
import ringwatch.base.model.Action.Verb;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Signature;
import ringwatch.store.MemoryFacts;

/** A warning is found from all that it protects, at a cost that does not grow with its case. */
class WarningSearchTest {
    private static final Name MULE = Name.of("MULE");

    private final Office office = new Office(1, 3, new MemoryFacts());
    private int payments;

    @Test
    void aLargeCaseIsReadOnceAndThenOnlyAsFarAsItIsNew() {
        var id = muleCase(3000);
        var page = page();
        assertThat(missed(page, id, Verb.FALSE_ALARM)).isEmpty();
        act(Target.ACCOUNT, Name.of("PAYER7"), Verb.NOTE, "ben");
        act(Target.ACCOUNT, Name.of("STRANGER"), Verb.NOTE, "ben");
        muleCase(1);
        long before = office.reads.questions();

        assertThat(missed(page, id, Verb.FALSE_ALARM).orElseThrow())
                .contains("PAYER7")
                .doesNotContain("STRANGER");
        assertThat(office.reads.questions() - before).isLessThan(10);
    }

    @Test
    void aNoteCountsThoughItsTransferJoinsTheCaseOnlyLater() {
        var id = muleCase(100);
        office.caseStanding(id);
        var late = office.timeout("late", "ANN", "MULE");
        act(Target.TRANSFER, late, Verb.NOTE, "ben");
        office.caseStanding(id);

        office.alert(late, Reason.MULE, "MULE", 1);

        assertThat(missed(Viewpoint.blind("ana"), id, Verb.FALSE_ALARM).orElseThrow())
                .contains("transfer late");
    }

    @ParameterizedTest
    @CsvSource({"3, 6", "3, 7", "100, 6", "100, 7"})
    void aRowThatChangesAFlagOfACaseIsNewsToAFalseAlarmButNoRepeatIs(int size, int format) {
        office.format = format;
        office.flag("MULE");
        office.flag("PAYER2", Flag.EXEMPT_ACCOUNT, false);
        var id = muleCase(size);
        var page = page();
        office.caseStanding(id);

        office.flag("MULE");
        office.flag("STRANGER");
        office.flag("PAYER1", Flag.EXEMPT_ACCOUNT, true);
        assertThat(missed(page, id, Verb.FALSE_ALARM)).isEmpty();

        office.flag("PAYER1");
        office.flag("PAYER2", Flag.EXEMPT_ACCOUNT, true);
        assertThat(missed(page, id, Verb.FALSE_ALARM).orElse(""))
                .contains("PAYER1 has been flagged as a mule", "PAYER2 has lost its exemption");
        assertThat(missed(page, id, Verb.CONFIRM)).isEmpty();
        assertThat(missed(page(), id, Verb.FALSE_ALARM)).isEmpty();
    }

    @Test
    void anIndexThatHasMissedActionsIsMadeAnew() {
        var id = muleCase(100);
        var page = page();
        office.caseStanding(id);

        act(Target.TRANSFER, Name.of("T5"), Verb.NOTE, "ben");
        IntStream.range(0, CaseIndexes.MAX_DEEDS).forEach(i -> act(Target.ACCOUNT, Name.of("X" + i), Verb.NOTE, "cy"));

        assertThat(missed(page, id, Verb.FALSE_ALARM).orElseThrow()).contains("transfer T5");
    }

    @Test
    void reportsCrowdOutNoNoteAndThoseThatAreNotListedStillCount() {
        var id = muleCase(2 * CaseIndex.MAX_LISTED);
        act(Target.TRANSFER, Name.of("T0"), Verb.NOTE, "ana");
        var page = page();
        act(Target.TRANSFER, Name.of("T1"), Verb.REPORT, "ben");
        IntStream.range(2, payments).forEach(i -> act(Target.TRANSFER, Name.of("T" + i), Verb.REPORT, "ana"));

        var around = office.caseStanding(id).around();

        assertThat(around.isWhole()).isFalse();
        assertThat(around.actions())
                .hasSize(CaseIndex.MAX_LISTED)
                .anyMatch(entry -> entry.action().verb() == Verb.NOTE)
                .noneMatch(entry -> entry.action().by().equals("ben"));
        assertThat(missed(page, id, Verb.FALSE_ALARM).orElseThrow()).contains("than its file lists");
        assertThat(missed(page(), id, Verb.FALSE_ALARM)).isEmpty();
    }

    @Test
    void whatTheClusterDoesByItselfOutdatesNoPage() {
        var id = muleCase(3);
        var page = page();

        act(Target.TRANSFER, Name.of("T0"), Verb.REJECT, Signature.EXPIRY);
        act(Target.TRANSFER, Name.of("T1"), Verb.RELEASE, Signature.LATE_CHECK);
        assertThat(missed(page, id, Verb.CONFIRM)).isEmpty();
        assertThat(missed(page, id, Verb.FALSE_ALARM)).isEmpty();

        act(Target.TRANSFER, Name.of("T2"), Verb.RELEASE, "ben");
        assertThat(missed(page, id, Verb.CONFIRM)).isPresent();
    }

    @Test
    void aNewMuleOrANoteInAWeakRingDisputesItsTimeout() {
        var leg = office.timeout("leg", "X", "Y");
        var closing = office.weakRing(leg, "MIDDLE").transfer();
        assertThat(office.standing(closing, office.position).isClean()).isTrue();
        office.flag("MIDDLE");
        assertThat(office.standing(closing, office.position).isClean()).isFalse();

        var second = office.weakRing(leg, "OTHER").transfer();
        assertThat(office.standing(second, office.position).isClean()).isTrue();
        act(Target.TRANSFER, leg, Verb.NOTE, "ben");
        assertThat(office.standing(second, office.position).isClean()).isFalse();
    }

    @Test
    void aReportOfAnotherPaymentToItsPayeeDisputesATimeoutUntilItIsDismissed() {
        var other = office.timeout("other", "BOB", "SHOP");
        var waiting = office.timeout("waiting", "ANN", "SHOP");
        var caseId = Alert.caseOfReportsAgainst(Name.of("SHOP"));

        office.save(new Action(Target.TRANSFER, other, Verb.REPORT, "north", 1, "why", 0, 0)
                .counting(new Action.Report(Name.of("SHOP"), caseId, true), null));

        assertThat(office.standing(waiting, office.position).isClean()).isFalse();
        assertThat(office.standing(office.timeout("later", "CY", "SHOP"), office.position)
                        .isClean())
                .as("its check has weighed the report")
                .isTrue();
        office.act(Target.CASE, Name.of(caseId), Verb.FALSE_ALARM);
        assertThat(office.standing(waiting, office.position).isClean()).isTrue();
    }

    @Test
    void aReportAgainstAnAccountReachesWhatItPaysOutAndTheCaseOfItsRing() {
        var stolen = office.timeout("stolen", "VICTIM", "CROOK");
        var leaving = office.timeout("leaving", "CROOK", "ABROAD");
        var ring = office.ring("CROOK", office.timeout("leg"));
        var page = page();

        office.save(new Action(Target.TRANSFER, stolen, Verb.REPORT, "north", 1, "why", 0, 0)
                .counting(
                        new Action.Report(Name.of("CROOK"), Alert.caseOfReportsAgainst(Name.of("CROOK")), true), null));

        assertThat(office.standing(leaving, office.position).isClean()).isFalse();
        assertThat(missed(page, ring, Verb.FALSE_ALARM).orElseThrow()).contains("transfer stolen");
    }

    @Test
    void aNoteOnARingsCaseIsNewsToTrustingOneOfItsAccounts() {
        var ring = office.ring("TREASURY", office.timeout("leg"));
        var page = page();

        act(Target.CASE, ring, Verb.NOTE, "ben");

        assertThat(page.missed(office.accountStanding("TREASURY").bearings(), Verb.TRUST))
                .isPresent();
    }

    @Test
    void aDeclineOnAnAccountStandsAgainstItsFlagsButNotItsPayments() {
        var payment = office.timeout("T", "ANN", "MULE");

        act(Target.ACCOUNT, MULE, Verb.DECLINE, "ben");

        assertThat(Viewpoint.blind("ana").missed(office.accountStanding("MULE").bearings(), Verb.UNFLAG_MULE))
                .isPresent();
        assertThat(office.standing(payment, office.position).isClean()).isTrue();
    }

    @Test
    void aCaseThatIsWorkedForYearsKeepsWhatStillStands() {
        var id = muleCase(1);
        office.act(Target.CASE, id, Verb.NOTE);
        long confirmed = office.act(Target.CASE, id, Verb.CONFIRM);
        for (int round = 0; round < 1000; round++) {
            List.of(Verb.TAKE, Verb.FALSE_ALARM, Verb.REOPEN).forEach(verb -> office.act(Target.CASE, id, verb));
        }

        var history = office.caseStanding(id).state().history();

        assertThat(history.entries()).hasSizeLessThan(1600);
        assertThat(history.confirmation()).map(History.Entry::position).contains(confirmed);
        assertThat(history.hasUnansweredNote()).isTrue();
    }

    private Name muleCase(int further) {
        var id = "";
        for (int i = 0; i < further; i++, payments++) {
            id = office.alert(office.timeout("T" + payments, "PAYER" + payments, "MULE"), Reason.MULE, "MULE", 1)
                    .caseId();
        }
        return Name.of(id);
    }

    private void act(Target target, Name subject, Verb verb, String by) {
        office.save(new Action(target, subject, verb, by, 1, "why", office.position, 0));
    }

    private Viewpoint page() {
        return new Viewpoint("ana", office.mark());
    }

    private Optional<String> missed(Viewpoint view, Name id, Verb verb) {
        return view.missed(office.caseStanding(id).bearings(verb), verb);
    }
}
