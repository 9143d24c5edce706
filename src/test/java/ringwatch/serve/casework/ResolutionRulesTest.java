package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Action;
import ringwatch.base.model.Action.Target;
import ringwatch.base.model.Action.Verb;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Ground;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Signature;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.serve.casework.Ruling.Cause;
import ringwatch.store.MemoryFacts;

/** Ben resolves transfers from a page, while his colleague Ana works too. */
class ResolutionRulesTest {

    private final Office office = new Office(1, 3, new MemoryFacts());

    @Test
    void aLegOfAnOpenCaseIsPaidOnlyWithItsCaseOrBySomeoneWhoOverrulesThat() {
        var leg = office.timeout("leg");
        var ring = office.ring("A", leg);
        var page = page();

        assertThat(ResolutionRules.forCleanTimeout(wish(leg, Verb.RELEASE), page, standing(leg)))
                .isInstanceOf(Ruling.Spared.class);
        var objected = (Ruling.Objected) one(leg, Verb.RELEASE, page, 0);
        assertThat(objected.needed().text()).isEqualTo("the open case " + ring + " cites this transfer");
        assertThat(one(leg, Verb.RELEASE, page, objected.needed().despite())).isInstanceOf(Ruling.Allowed.class);
        assertThat(all(ring, leg, Verb.RELEASE, page)).isInstanceOf(Ruling.Allowed.class);

        office.ring("B", leg);
        assertThat(one(leg, Verb.RELEASE, page(), objected.needed().despite())).isInstanceOf(Ruling.Objected.class);
        assertThat(one(leg, Verb.REJECT, page, 0)).isInstanceOf(Ruling.Refused.class);
        assertThat(all(ring, leg, Verb.RELEASE, page)).isInstanceOf(Ruling.Objected.class);
    }

    @Test
    void expiryReleasesATimeoutOnceTheCaseOfItsWeakAlertIsAFalseAlarm() {
        var rules = Rules.DEFAULT.with(Rules.Field.HOLD_FOR, 1).with(Rules.Field.ON_EXPIRY, 1);
        var weak = office.weakRing(office.timeout("leg"));
        var opened = office.open(weak);
        Supplier<Ruling> expiry =
                () -> ResolutionRules.forExpiry(rules, new ExpiryPause(0), 10, standing(weak.transfer()));
        assertThat(expiry.get()).isInstanceOf(Ruling.Spared.class);

        office.act(Target.CASE, opened, Verb.CONFIRM);
        assertThat(expiry.get()).isInstanceOf(Ruling.Spared.class);

        office.act(Target.CASE, opened, Verb.REOPEN);
        office.act(Target.CASE, opened, Verb.FALSE_ALARM);
        assertThat(expiry.get()).isInstanceOf(Ruling.Allowed.class);

        office.act(Target.CASE, opened, Verb.NOTE);
        assertThat(expiry.get()).isInstanceOf(Ruling.Spared.class);
    }

    @Test
    void overrulingAnOpenCaseDoesNotCoverItsReopening() {
        var leg = office.timeout("leg");
        var ring = office.ring("A", leg);
        long despite =
                ((Ruling.Objected) one(leg, Verb.RELEASE, page(), 0)).needed().despite();
        office.act(Target.CASE, ring, Verb.FALSE_ALARM);
        assertThat(one(leg, Verb.RELEASE, page(), 0)).isInstanceOf(Ruling.Allowed.class);

        office.act(Target.CASE, ring, Verb.REOPEN);

        assertThat(one(leg, Verb.RELEASE, page(), despite)).isInstanceOf(Ruling.Objected.class);
    }

    @Test
    void withNoViewNothingFinalPassesWhatSpeaksAgainstIt() {
        var blind = Viewpoint.blind("ben");
        var id = office.timeout("leg");
        var ring = office.ring("A", id);
        assertThat(all(ring, id, Verb.RELEASE, blind)).isInstanceOf(Ruling.Allowed.class);

        office.act(Target.CASE, ring, Verb.TAKE);
        assertThat(all(ring, id, Verb.RELEASE, blind)).isInstanceOf(Ruling.Refused.class);

        office.act(Target.CASE, ring, Verb.FALSE_ALARM);
        assertThat(one(id, Verb.RELEASE, blind, 0)).isInstanceOf(Ruling.Allowed.class);
        assertThat(one(id, Verb.REJECT, blind, 0)).isInstanceOf(Ruling.Refused.class);

        office.act(Target.TRANSFER, id, Verb.NOTE);
        assertThat(one(id, Verb.RELEASE, blind, 0)).isInstanceOf(Ruling.Refused.class);
    }

    @Test
    void puttingACaseBackHidesNeitherItsClosingNorItsReopening() {
        var blind = Viewpoint.blind("ben");
        var id = office.timeout("leg");
        var ring = office.ring("A", id);
        List.of(Verb.TAKE, Verb.PUT_BACK).forEach(verb -> office.act(Target.CASE, ring, verb));
        assertThat(all(ring, id, Verb.RELEASE, blind)).isInstanceOf(Ruling.Allowed.class);

        List.of(Verb.FALSE_ALARM, Verb.TAKE, Verb.PUT_BACK).forEach(verb -> office.act(Target.CASE, ring, verb));
        assertThat(one(id, Verb.REJECT, blind, 0)).isInstanceOf(Ruling.Refused.class);

        List.of(Verb.REOPEN, Verb.TAKE, Verb.PUT_BACK).forEach(verb -> office.act(Target.CASE, ring, verb));
        assertThat(one(id, Verb.RELEASE, blind, 0)).isInstanceOf(Ruling.Refused.class);
        assertThat(all(ring, id, Verb.RELEASE, blind)).isInstanceOf(Ruling.Refused.class);
    }

    @Test
    void nothingFinalPassesAColleaguesNewNoteOnTheTransferOrItsCase() {
        for (var target : List.of(Target.TRANSFER, Target.CASE)) {
            var id = office.timeout("on" + target);
            var ring = office.ring("R" + target, id);
            office.act(Target.CASE, ring, Verb.FALSE_ALARM);
            var page = page();
            office.act(target, target == Target.CASE ? ring : id, Verb.NOTE);

            for (var verb : List.of(Verb.RELEASE, Verb.REJECT)) {
                assertThat(List.of(one(id, verb, page, 0), all(ring, id, verb, page)))
                        .allMatch(ruling ->
                                ruling instanceof Ruling.Refused(var cause) && cause.startsWith("ana chose note"));
                assertThat(one(id, verb, page(), 0)).isInstanceOf(Ruling.Allowed.class);
            }
            assertThat(ResolutionRules.forCleanTimeout(wish(id, Verb.RELEASE), page, standing(id)))
                    .isEqualTo(new Ruling.Spared(Cause.CHANGED_SINCE));
        }
    }

    @Test
    void nothingFinalPassesAChangedFlag() {
        office.flag("MULE");
        var id = office.timeout("near", "PAYER", "SHOP");
        var mule = Name.of(office.alert(id, Reason.NEAR_MULE, "MULE", 1).caseId());
        var page = page();

        office.flag("MULE", Flag.MULE, true);
        assertThat(List.of(one(id, Verb.REJECT, page, 0), all(mule, id, Verb.REJECT, page)))
                .containsOnly(new Ruling.Refused("MULE has lost its mule flag since"));
        assertThat(one(id, Verb.RELEASE, page, 0)).isInstanceOf(Ruling.Refused.class);
        assertThat(one(id, Verb.RELEASE, Viewpoint.blind("ben"), 0)).isInstanceOf(Ruling.Allowed.class);

        page = page();
        office.flag("SHOP", Flag.EXEMPT_ACCOUNT, false);
        assertThat(one(id, Verb.REJECT, page, 0)).isEqualTo(new Ruling.Refused("SHOP has been exempted since"));

        page = page();
        office.flag("SHOP", Flag.EXEMPT_ACCOUNT, true);
        assertThat(one(id, Verb.RELEASE, page, 0)).isEqualTo(new Ruling.Refused("SHOP has lost its exemption since"));

        page = page();
        office.flag("MULE");
        assertThat(one(id, Verb.RELEASE, page, 0))
                .isEqualTo(new Ruling.Refused("MULE has been flagged as a mule since"));
        assertThat(one(id, Verb.REJECT, page, 0)).isInstanceOf(Ruling.Refused.class);
        assertThat(one(id, Verb.REJECT, page(), 0)).isInstanceOf(Ruling.Allowed.class);
    }

    @Test
    void aTimeoutWhosePayeeHasLostItsExemptionIsNotCleanToAnyView() {
        office.flag("SHOP", Flag.EXEMPT_ACCOUNT, false);
        var id = office.timeout("leg", "PAYER", "SHOP");
        office.flag("SHOP", Flag.EXEMPT_ACCOUNT, true);

        assertThat(ResolutionRules.forCleanTimeout(wish(id, Verb.RELEASE), page(), standing(id)))
                .isEqualTo(new Ruling.Spared(Cause.CHANGED_SINCE));
    }

    @Test
    void rejectingAllOfACaseLeavesALegWhoseOwnAlertIsInAnother() {
        var leg = office.timeout("leg");
        office.alert(leg, Reason.MULE, "MULE", 1);
        var ring = office.ring("A", leg);

        assertThat(all(ring, leg, Verb.REJECT, page())).isEqualTo(new Ruling.Spared(Cause.IN_OTHER_CASES));
    }

    @Test
    void aClosedCaseIsUnresolvedWhileAnEarlierLegWaitsAndAColleaguesRejectionOfThatIsNews() {
        var leg = office.timeout("leg");
        var closing = Name.of("closing" + office.position);
        var ring = office.ring("A", leg);
        office.act(Target.CASE, ring, Verb.CONFIRM);
        office.reject(closing);
        assertThat(unresolved()).containsExactly(ring.toString());
        long seen = office.position;

        office.reject(office.timeout("other"));
        office.reject(leg);

        assertThat(unresolved()).isEmpty();
        assertThat(new Viewpoint("ben", new ReadMark(seen, office.alerts))
                        .missed(office.caseStanding(ring).bearings(Verb.CONFIRM), Verb.CONFIRM))
                .contains("ana has since rejected the case's transfer leg");
    }

    @Test
    void overrulingAFlagDoesNotCoverALateAlertThatNoEventPrecedes() {
        var leg = office.timeout("leg");
        var closing = office.timeout("closing");
        office.flag("A");
        long despite =
                ((Ruling.Objected) one(leg, Verb.RELEASE, page(), 0)).needed().despite();

        office.lateRing(leg, closing);

        assertThat(one(leg, Verb.RELEASE, page(), despite)).isInstanceOf(Ruling.Objected.class);
    }

    @Test
    void aCaseOpenedFromAnOldWeakAlertIsNewsToAViewAndToAnOverruling() {
        var leg = office.timeout("leg");
        var weak = office.weakRing(leg);
        office.flag("A");
        var page = page();
        long despite =
                ((Ruling.Objected) one(leg, Verb.RELEASE, page, 0)).needed().despite();

        office.open(weak);

        assertThat(one(leg, Verb.RELEASE, page(), despite)).isInstanceOf(Ruling.Objected.class);
        assertThat(one(leg, Verb.REJECT, page, 0)).isInstanceOf(Ruling.Refused.class);
        assertThat(one(leg, Verb.REJECT, page(), 0)).isInstanceOf(Ruling.Allowed.class);
    }

    @Test
    void noApprovalOverrulesAnObjectionThatCameBetweenItsRequestsReadAndSave() {
        var leg = office.timeout("leg");
        var release = ((Ruling.Allowed) one(leg, Verb.RELEASE, page(), 0)).action();

        office.ring("A", leg);

        assertThat(barToApproval(release)).isPresent();
    }

    @Test
    void rejectingAllOfACaseIsRefusedOnceAFurtherCaseCitesALeg() {
        var leg = office.timeout("leg");
        var ring = office.ring("A", leg);
        var page = page();

        office.ring("B", leg);

        assertThat(all(ring, leg, Verb.REJECT, page)).isInstanceOf(Ruling.Refused.class);
    }

    @Test
    void aRequestFromReleasingAllOfACaseCanBeApprovedWhileThatCaseIsOpen() {
        var leg = office.timeout("leg");
        var ring = office.ring("A", leg);
        var release = ((Ruling.Allowed) all(ring, leg, Verb.RELEASE, page())).action();

        assertThat(barToApproval(release)).isEmpty();
    }

    @Test
    void aNoteOnOneLegOfARingKeepsAllFromBeingCleanAfterAFalseAlarm() {
        var first = office.timeout("first");
        var second = office.timeout("second");
        var ring = office.ring("R", first, second);
        office.act(Target.CASE, ring, Verb.FALSE_ALARM);
        assertThat(standing(first).isClean()).isTrue();
        var page = page();

        office.act(Target.TRANSFER, second, Verb.NOTE);
        office.act(Target.CASE, ring, Verb.FALSE_ALARM);

        assertThat(standing(first).isUndisputed()).isFalse();
        assertThat(one(first, Verb.RELEASE, page, 0))
                .isInstanceOfSatisfying(
                        Ruling.Refused.class,
                        refused -> assertThat(refused.cause()).startsWith("ana chose note on transfer second"));
        assertThat(one(first, Verb.RELEASE, page(), 0)).isInstanceOf(Ruling.Allowed.class);
    }

    @Test
    void aNoteOnEitherAccountStandsAgainstLaterPaymentsUntilSomeoneWhoSawItClearsTheAccount() {
        var rules = Rules.DEFAULT.with(Rules.Field.HOLD_FOR, 1).with(Rules.Field.ON_EXPIRY, 1);
        office.act(Target.ACCOUNT, Name.of("NOTED"), Verb.NOTE);
        var ids = List.of(office.timeout("to", "A", "NOTED"), office.timeout("from", "NOTED", "B"));

        for (var id : ids) {
            assertThat(ResolutionRules.forExpiry(rules, new ExpiryPause(0), 10, standing(id)))
                    .isInstanceOf(Ruling.Spared.class);
            assertThat(ResolutionRules.forCleanTimeout(wish(id, Verb.RELEASE), page(), standing(id)))
                    .isInstanceOf(Ruling.Spared.class);
            assertThat(one(id, Verb.RELEASE, Viewpoint.blind("ben"), 0)).isInstanceOf(Ruling.Refused.class);
            assertThat(one(id, Verb.RELEASE, page(), 0)).isInstanceOf(Ruling.Allowed.class);
        }
        office.act(Target.ACCOUNT, Name.of("NOTED"), Verb.EXEMPT);
        assertThat(ids).allMatch(id -> standing(id).isClean());
    }

    @Test
    void aRequestOverrulesItsObjectionsHoweverTheyAreWordedAndNoOthers() {
        var id = office.timeout("T");
        office.flag("A");
        var release = overruling(id);

        assertThat(barToApproval(release.despite("other words", release.objections())))
                .isEmpty();
        office.flag("A", Flag.MULE, true);
        office.flag("A");
        assertThat(barToApproval(release)).contains("the payer A is flagged as a mule");
    }

    @Test
    void aRequestOfFormat5KnowsItsObjectionsByTheirSentencesAndKeepsItsMeaning() {
        var id = office.timeout("T");
        office.flag("A");
        var named = overruling(id);
        var release = named.despite(named.overruled(), List.of());

        assertThat(barToApproval(release)).isEmpty();
        office.flag("B");
        assertThat(barToApproval(release)).contains("the payee B has been flagged as a mule since it was checked");
    }

    @Test
    void aDeclineThatOnlyTheLedgerKnowsIsAnObjectionToo() {
        var id = office.timeout("T");
        var request = request(((Ruling.Allowed) one(id, Verb.RELEASE, page(), 0)).action());

        office.requests.add(new Approvals.Entry(request, Approvals.Status.DECLINED, "cy", ++office.position));

        assertThat(office.objectionsTo(id, office.position)).containsExactly(Ground.DECLINED);
    }

    private Action overruling(Name id) {
        long despite =
                ((Ruling.Objected) one(id, Verb.RELEASE, page(), 0)).needed().despite();
        return ((Ruling.Allowed) one(id, Verb.RELEASE, page(), despite)).action();
    }

    private ApprovalRequest request(Action release) {
        var signature = new Signature("ben", "token", 1, null, false);
        return new ApprovalRequest("id", ++office.position, office.alerts, signature, new Event.Acted(release));
    }

    /** For a request that is saved now. */
    private Optional<String> barToApproval(Action release) {
        var request = request(release);
        return ResolutionRules.barToApproval(
                request, release, new Viewpoint("cy", office.mark()), standing(release.subject()));
    }

    private List<String> unresolved() {
        return office.queue(CaseQueue.View.UNRESOLVED, Office.ALL, 0, 10).items().stream()
                .map(row -> row.state().id())
                .toList();
    }

    private Viewpoint page() {
        return new Viewpoint("ben", office.mark());
    }

    private Ruling one(Name id, Verb verb, Viewpoint page, long despite) {
        return ResolutionRules.forOne(wish(id, verb), page, despite, standing(id));
    }

    private Ruling all(Name caseId, Name id, Verb verb, Viewpoint page) {
        return ResolutionRules.forAllOfCase(caseId.toString(), wish(id, verb), page, standing(id));
    }

    private Standing standing(Name id) {
        return office.standing(id, office.position);
    }

    private static Action wish(Name id, Verb verb) {
        return new Action(Target.TRANSFER, id, verb, "ben", 1, "why", 0, 0);
    }
}
