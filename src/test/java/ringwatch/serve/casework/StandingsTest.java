package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.KnownBug;
import ringwatch.base.model.Action;
import ringwatch.base.model.Action.Target;
import ringwatch.base.model.Action.Verb;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Ground;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Reason;
import ringwatch.cluster.ledger.BatchId;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Clusters;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.cluster.ledger.Outcomes;
import ringwatch.cluster.ledger.Permit;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.ledger.Verdict;
import ringwatch.serve.casework.TimeoutQueue.LateCheck;
import ringwatch.store.MemoryFacts;

/** What speaks against a release, when it is read and at its place in the log. */
class StandingsTest {
    private final Office office = new Office(1, 3, new MemoryFacts());

    @Test
    void aNoteOnAnyCaseThatNamesAnAccountStandsAgainstItsExemption() {
        var wide = new Office(1, 16, new MemoryFacts());
        var oldest = ringsThrough(wide, "SHOP", wide.timeout("leg"), 40).getFirst();

        wide.act(Action.Target.CASE, oldest, Action.Verb.NOTE);

        assertThat(Viewpoint.blind("ben").missed(wide.accountStanding("SHOP").bearings(), Action.Verb.EXEMPT))
                .isPresent();
    }

    @Test
    void aNoteInTheTwentiethCaseThatCitesATransferIsNewsToItsRelease() {
        assertThat(missedInLastCaseOf(20)).isPresent();
    }

    @Test
    @KnownBug(value = "A release weighs the other transfers of only 32 cases that cite it", failsWith = "the note")
    void andSoIsOneInTheFortieth() {
        assertThat(missedInLastCaseOf(40)).as("the note").isPresent();
    }

    private static Optional<String> missedInLastCaseOf(int count) {
        var wide = new Office(1, 16, new MemoryFacts());
        var leg = wide.timeout("leg");
        ringsThrough(wide, "SHOP", leg, count);
        var page = new Viewpoint("ben", wide.mark());
        wide.act(Action.Target.ACCOUNT, Name.of("MATE" + (count - 1)), Action.Verb.NOTE);
        return page.missed(wide.standing(leg, wide.position).bearings(), Action.Verb.RELEASE);
    }

    /** Each has a transfer between other accounts too. Gives their cases. */
    private static List<Name> ringsThrough(Office in, String account, Name leg, int count) {
        var cases = new ArrayList<Name>();
        for (int i = 0; i < count; i++) {
            var other = in.timeout("other" + i, "MATE" + i, "FRIEND" + i);
            var closing = in.timeout("closing" + i);
            var accounts = List.of(Name.of(account), Name.of("RING" + i));
            var evidence = new Evidence(Reason.RING, List.of(leg, other, closing), accounts, List.of(), in.position);
            var alert = new Alert(++in.alerts, closing, in.position, 1, evidence, in.position, 1);
            in.facts.write(in.factsOf(alert, true));
            cases.add(Name.of(alert.caseId()));
        }
        return cases;
    }

    @Test
    void aMulesOwnPaymentIsNotCleanWhetherTheFlagCameBeforeOrAfter() {
        var before = office.timeout("before", "MULE", "SHOP");
        office.flag("MULE");
        var after = office.timeout("after", "MULE", "SHOP");
        var other = office.timeout("other");

        assertThat(office.objectionsTo(before, office.position)).containsExactly(Ground.PAYER_FLAGGED);
        assertThat(listed(office, LateCheck.FLAGGED)).containsExactly(before, after);
        assertThat(listed(office, LateCheck.CLEAN)).containsExactly(other);
    }

    @Test
    void aLegOfAForgottenCaseIsNotCleanThoughTheCutoffDoesNotSayWhatItsAlertsWereAbout() {
        var leg = office.timeout("leg");
        var weakLeg = office.timeout("weak leg");
        var other = office.timeout("other");
        office.ring("A", leg);
        office.open(office.weakRing(weakLeg));
        var cutoff = new Cutoff(++office.position, 0, 0, 0, office.alerts, 0, 0);

        office.cutoffs.add(cutoff);
        assertThat(office.objectionsTo(leg, office.position)).containsExactly(Ground.OPEN_CASE);

        office.announcedCutoff = cutoff;
        assertThat(office.objectionsTo(leg, office.position)).containsExactly(Ground.OPEN_CASE);
        assertThat(office.objectionsTo(weakLeg, office.position)).containsExactly(Ground.OPEN_CASE);
        assertThat(office.objectionsTo(other, office.position)).isEmpty();
    }

    @Test
    void aLaterAlertOfItsOwnHidesNoConfirmedOneThatCitesIt() {
        var leg = office.timeout("leg");
        var other = office.timeout("other");
        office.act(Target.CASE, office.ring("A", leg), Verb.CONFIRM);

        office.lateRing(other, leg);

        assertThat(office.objectionsTo(leg, office.position)).containsExactly(Ground.CONFIRMED_FRAUD);
    }

    @Test
    void aFlagThatIsOnlyRepeatedHasNotChanged() {
        office.flag("MULE");
        office.flag("SHOP", Flag.EXEMPT_ACCOUNT, false);
        var id = office.timeout("T", "SHOP", "MULE");

        office.flag("MULE");
        office.flag("SHOP", Flag.EXEMPT_ACCOUNT, false);
        office.flag("SHOP", Flag.MULE, true);
        assertThat(office.standing(id, office.position).flagChanges()).isEmpty();

        office.flag("MULE", Flag.MULE, true);
        office.flag("MULE");
        office.flag("MULE");
        office.flag("SHOP", Flag.EXEMPT_ACCOUNT, true);
        assertThat(office.standing(id, office.position).flagChanges())
                .containsExactly("SHOP has lost its exemption since", "MULE has been flagged as a mule since");
    }

    @Test
    void aTimeoutThatItsBankHasUndoneWaitsNoLonger() {
        var rejected = office.timeout("rejected");
        var returned = office.timeout("returned");
        var other = office.timeout("other");
        office.undo(rejected, PaymentOutcome.Kind.REJECTED);
        office.undo(returned, PaymentOutcome.Kind.RETURNED);

        assertThat(listed(office, LateCheck.FLAGGED)).isEmpty();
        assertThat(listed(office, LateCheck.CLEAN)).containsExactly(other);
    }

    @Test
    void aTimeoutWithANoteIsNotCleanUnlessThatIsOnACaseWhichWasClosedAfterIt() {
        var noted = office.timeout("noted");
        var leg = office.timeout("leg");
        var ring = office.ring("A", leg);
        office.act(Target.TRANSFER, noted, Verb.NOTE);
        office.act(Target.CASE, ring, Verb.NOTE);
        office.act(Target.CASE, ring, Verb.FALSE_ALARM);
        assertThat(listed(office, LateCheck.CLEAN)).containsExactly(leg);

        office.act(Target.CASE, ring, Verb.NOTE);

        assertThat(listed(office, LateCheck.FLAGGED)).containsExactly(noted, leg);
    }

    @Test
    void aLegThatMoreCasesCiteThanAreReadIsNotClean() {
        var leg = office.timeout("leg");
        for (int i = 0; i < 4 * CitingCases.MAX_CASES_OF_A_SHARD; i++) {
            office.act(Target.CASE, office.ring("A" + i, leg), Verb.FALSE_ALARM);
        }

        assertThat(office.objectionsTo(leg, office.position)).containsExactly(Ground.OPEN_CASE);
    }

    @Test
    void oneReadTakesInABoundedNumberOfCitationsAndNamesTheTransfersThatItLeft() {
        var wide = new Office(1, 48, new MemoryFacts());
        var legs =
                IntStream.range(0, 120).mapToObj(i -> wide.timeout("leg" + i)).toList();
        legs.forEach(leg -> IntStream.range(0, 500).forEach(i -> wide.ring("A" + i, leg)));

        var read = wide.firstStandings(legs, wide.position);

        assertThat(read)
                .isNotEmpty()
                .allSatisfy(standing -> assertThat(standing.cases()).hasSize(500));
        assertThat(500 * read.size()).isLessThanOrEqualTo(3 * CitingCases.BUDGET);
        assertThat(Standing.unread(legs, read)).isEqualTo(legs.subList(read.size(), legs.size()));
    }

    @Test
    void aLegIsNotCleanWhileACaseThatCitesItIsOpenOrTheAlertThatDoesIsConfirmed() {
        for (int seed = 0; seed < 20; seed++) {
            var random = new SplittableRandom(seed);
            var busy = new Office(seed, 1 + random.nextInt(5), new MemoryFacts());
            var legs = new ArrayList<Name>();
            var cited = new HashMap<Name, Set<Name>>();
            var confirmed = new HashMap<Name, Set<Name>>();
            var open = new HashSet<Name>();
            var dismissed = new HashSet<Name>();
            for (int round = 0; round < 60; round++) {
                legs.add(busy.timeout("leg" + round));
                var leg = legs.get(random.nextInt(legs.size()));
                var ring = busy.ring("A" + random.nextInt(8), leg);
                cited.computeIfAbsent(ring, _ -> new HashSet<>()).add(leg);
                open.add(ring);
                if (dismissed.contains(ring) || (random.nextInt(8) == 0 && dismissed.add(ring))) {
                    busy.act(Target.CASE, ring, Verb.FALSE_ALARM);
                    open.remove(ring);
                } else if (random.nextInt(3) == 0 && confirmed.putIfAbsent(ring, Set.copyOf(cited.get(ring))) == null) {
                    busy.act(Target.CASE, ring, Verb.CONFIRM);
                    open.remove(ring);
                } else if (random.nextInt(3) == 0 && confirmed.remove(ring) != null) {
                    busy.act(Target.CASE, ring, Verb.REOPEN);
                }

                assertThat(listed(busy, LateCheck.FLAGGED))
                        .as("seed %d", seed)
                        .isEqualTo(legs.stream()
                                .filter(id -> open.stream()
                                                .anyMatch(
                                                        each -> cited.get(each).contains(id))
                                        || confirmed.values().stream().anyMatch(fraud -> fraud.contains(id)))
                                .toList());
            }
        }
    }

    @Test
    void moreConfirmationsAndAlertsThanOneQuestionReadsAreAllFound() {
        var legs = IntStream.range(0, 7000)
                .mapToObj(i -> office.timeout("leg" + i))
                .toList();
        legs.subList(0, 3500).forEach(leg -> office.act(Target.CASE, office.ring(leg.toString(), leg), Verb.CONFIRM));
        var huge = legs.subList(3500, 6999).stream()
                .map(leg -> office.ring("HUGE", leg))
                .toList();
        office.act(Target.CASE, huge.getFirst(), Verb.CONFIRM);
        office.act(Target.CASE, office.ring("HUGE", legs.getLast()), Verb.FALSE_ALARM);

        assertThat(listed(office, LateCheck.FLAGGED)).isEqualTo(legs.subList(0, 6999));
    }

    @Test
    void aFewWithAnObjectionAreFoundBehindThousandsOfCleanOnes() {
        var wide = new Office(1, 60, new MemoryFacts());
        IntStream.range(0, 10_000).forEach(i -> wide.timeout("T" + i));
        wide.timeout("last", "MULE");
        wide.flag("MULE");

        assertThat(wide.timeouts(List.of(LateCheck.FLAGGED), wide.position, 100).items())
                .hasSize(1);
    }

    @Test
    void noReleaseIsSavedAfterAConfirmationOfACaseThatWasNotKnownWhenItWasRead() {
        var id = office.timeout("T");
        var running = office.standing(id, 0);
        var clean = office.standing(id, office.position);

        assertThat(isSavedAfter(onCase(Verb.CONFIRM), running, Verb.RELEASE)).isFalse();
        assertThat(isSavedAfter(onCase(Verb.FALSE_ALARM), running, Verb.REJECT)).isFalse();
        assertThat(isSavedAfter(onCase(Verb.CONFIRM), clean, Verb.RELEASE)).isFalse();
        assertThat(isSavedAfter(new Event.Flagged(Name.of("A"), Flag.MULE, false), clean, Verb.RELEASE))
                .isFalse();
        assertThat(isSavedAfter(onCase(Verb.TAKE), clean, Verb.RELEASE)).isTrue();
        assertThat(isSavedAfter(onCase(Verb.CONFIRM), clean, Verb.REJECT)).isTrue();
    }

    @Test
    void noReleaseIsSavedAfterAlertsThatMayCiteItWereForgotten() {
        var clean = office.standing(office.timeout("T"), office.position);
        long position = clean.file().position();

        assertThat(isSavedAfter(new Event.Forgot(new Cutoff(2, 0, 0, 0, 1, 0, 0, position)), clean, Verb.RELEASE))
                .isFalse();
        assertThat(isSavedAfter(new Event.Forgot(new Cutoff(2, 0, 0, 0, 1, 0, 0, position - 1)), clean, Verb.RELEASE))
                .isTrue();
    }

    @Test
    void noRejectionIsSavedAfterARowThatItRestsOnWasWithdrawn() {
        var standing = office.standing(office.timeout("T"), office.position);
        var country = new Event.HighRisk("IR", false);
        var phone = new Event.Identifier(Name.of("c"), Name.of("phone:1"), false);
        var read = Precondition.at(1, new Precondition.Thing.Row(country), new Precondition.Thing.Row(phone));

        assertThat(List.<Event>of(
                        new Event.HighRisk("IR", true),
                        new Event.Identifier(phone.customer(), phone.identifier(), true)))
                .noneMatch(change -> isSavedAfter(change, standing, Verb.REJECT, read));
        assertThat(List.<Event>of(country, phone, new Event.HighRisk("SY", true)))
                .allMatch(change -> isSavedAfter(change, standing, Verb.REJECT, read));
    }

    @Test
    void noReleaseIsSavedOnceARetentionHasForgottenItsTransfer() {
        var older = office.standing(office.timeout("older"), office.position);
        var newer = office.standing(office.timeout("newer"), office.position);
        long last = older.file().position();
        var forgot = new Event.Forgot(new Cutoff(2, last, last, 0, 0, 0, 0));

        assertThat(isSavedAfter(forgot, older, Verb.RELEASE)).isFalse();
        assertThat(isSavedAfter(forgot, newer, Verb.RELEASE)).isTrue();
    }

    @Test
    void aReleaseThatWasReadBeforeAnAlertCitedItsTransferNoLongerHolds() {
        var leg = office.standing(office.timeout("leg"), 1);
        var closing = office.standing(office.timeout("closing"), 2).file().transfer();
        var ring =
                new Evidence(Reason.RING, List.of(Name.of("leg"), closing.id()), List.of(Name.of("A")), List.of(), 2);
        var ledger = new Ledger(LedgerState.first(Clusters.of(5)));
        var proposals = List.<Proposal>of(
                new Proposal.Transfers(new BatchId(7, 1), List.of(leg.file().transfer(), closing)),
                new Proposal.Notice(0, 2, new long[0]),
                new Outcomes.Writer(_ -> 0)
                        .add(Outcomes.Kind.VOUCHED, new Verdict(2, List.of(ring)))
                        .take());

        ledger.apply(new Envelope.Opened(1, 1, 1, proposals, 0));

        boolean passesTheAlert = ledger.owed().alerts() == 1
                && ledger.holds(leg.precondition(Verb.RELEASE), new Events.Plain(List.of()), null);
        assertThat(passesTheAlert).isFalse();
    }

    private static boolean isSavedAfter(Event change, Standing standing, Verb verb) {
        return isSavedAfter(change, standing, verb, standing.precondition(verb));
    }

    private static boolean isSavedAfter(Event change, Standing standing, Verb verb, Precondition read) {
        var id = standing.file().transfer().id();
        var resolution = new Event.Acted(new Action(Target.TRANSFER, id, verb, "ana", 1, "why", 0, 0)
                .forTransferAt(standing.file().position()));
        var beforeTheRead = new Event.HighRisk("KP", false);
        var batches =
                List.<Proposal>of(amended(1, Precondition.at(0), beforeTheRead, change), amended(2, read, resolution));
        return new Ledger(LedgerState.first(Clusters.of(5)))
                .apply(new Envelope.Opened(1, 1, 1, batches, 0)).stream()
                        .filter(Change.Accepted.class::isInstance)
                        .flatMap(accepted -> ((Change.Accepted) accepted).events().stream())
                        .anyMatch(saved -> saved.event().equals(resolution));
    }

    private static Proposal amended(long sequence, Precondition precondition, Event... events) {
        var batch = new Proposal.Batch(new BatchId(7, sequence), null, List.of(events));
        return new Proposal.Amended(batch, new Permit(1, Long.MAX_VALUE, null), precondition);
    }

    private static Event onCase(Verb verb) {
        return new Event.Acted(new Action(Target.CASE, Name.of("mule-1"), verb, "ben", 1, "why", 0, 1));
    }

    private static List<Name> listed(Office office, LateCheck check) {
        return office.timeouts(List.of(check), office.position, 10_000).items().stream()
                .map(row -> row.standing().file().transfer().id())
                .toList();
    }
}
