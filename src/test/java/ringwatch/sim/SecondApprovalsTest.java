package ringwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Action;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Ground;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Signature;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.ApprovalAnswer.Fate;
import ringwatch.serve.casework.ResolutionRules;
import ringwatch.serve.casework.Ruling;
import ringwatch.serve.casework.Standing;
import ringwatch.serve.casework.Viewpoint;

class SecondApprovalsTest {
    private static final Name MULE = Name.of("MULE");
    private static final Event.Flagged FLAG = new Event.Flagged(MULE, Flag.MULE, false);
    private static final Event.Flagged UNFLAG = new Event.Flagged(MULE, Flag.MULE, true);

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final Staff staff = new Staff(cluster);
    private final Grant ada = staff.hire("ada", Grant.Role.ADMIN);
    private final Grant ana = staff.hire("ana", Grant.Role.ANALYST);
    private final Grant ben = staff.hire("ben", Grant.Role.ANALYST);

    @BeforeEach
    void askForASecondNameFromAThousand() {
        staff.save(ada, FLAG, Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1000));
    }

    @Test
    void aReleaseWaitsFromTheAmountOnAndThenCountsUnderBothNames() {
        var small = hold("small", 999);
        var large = hold("large", 1000);

        assertThat(staff.save(ana, staff.resolution(ana, Action.Verb.RELEASE, small)))
                .isInstanceOf(Receipt.Stored.class);
        var request = ask(ana, staff.resolution(ana, Action.Verb.RELEASE, large));

        assertThat(staff.resolutionsOf(large)).isEmpty();
        assertThat(staff.answer(ana, request, true)).isInstanceOf(Fate.Forbidden.class);
        assertThat(staff.answer(ben, request, true))
                .isInstanceOf(Fate.Counted.class)
                .isEqualTo(staff.answer(ben, request, true));
        assertThat(staff.answer(ada, request, true)).isEqualTo(new Fate.Refused("ben has approved it already"));
        assertThat(staff.resolutionsOf(large))
                .extracting(Action::by, Action::approvedBy)
                .containsExactly(tuple("ana", "ben"));
        assertThat(staff.changes().reversed().get(1).signature())
                .extracting(Signature::who, Signature::approvedBy)
                .containsExactly("ana", "ben");
        cluster.healAndCheck();
    }

    @Test
    void aClusterWithFullDisksTakesTheApprovalsThatFreeThem() {
        var eve = staff.hire("eve", Grant.Role.ADMIN);
        cluster.hosts.forEach(host -> host.drive.freeBytes = 1000);
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(cluster.submit(cluster.leader(), cluster.world.harmless()))
                .isEqualTo(new Outcome.Refused("Disks are nearly full"));

        var shorter = ask(ada, new Event.RetentionChanged(new Retention(7_000_000, Retention.FOREVER)));
        var off = ask(ada, Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, Rules.NO_AMOUNT));

        assertThat(staff.answer(eve, shorter, true)).isInstanceOf(Fate.Counted.class);
        assertThat(staff.answer(eve, off, true)).isInstanceOf(Fate.Counted.class);
    }

    @Test
    void onlyWhatLoosensTheControlsWaits() {
        var exempt = new Event.Flagged(MULE, Flag.EXEMPT_ACCOUNT, false);
        var phone = new Event.Flagged(Name.of("phone:1"), Flag.EXEMPT_IDENTIFIER, false);
        var analyst = new Event.TokenGranted(new Grant("1", "cy", Grant.Role.ANALYST));
        var admin = new Event.TokenGranted(new Grant("2", "di", Grant.Role.ADMIN));
        var bank = new Event.TokenGranted(new Grant("3", "north", Grant.Role.BANK));
        var off = Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, Rules.NO_AMOUNT);
        var rejection = staff.resolution(ada, Action.Verb.REJECT, hold("large", 5000));

        staff.save(
                ada,
                FLAG,
                UNFLAG,
                exempt,
                new Event.Flagged(MULE, Flag.EXEMPT_ACCOUNT, true),
                phone,
                analyst,
                admin,
                bank,
                off,
                rejection);

        assertThat(staff.waiting())
                .extracting(request -> request.change().event())
                .containsExactly(UNFLAG, exempt, phone, analyst, admin, bank, off);
        assertThat(staff.waiting())
                .filteredOn(request -> request.barTo("ana", Grant.Role.ANALYST, true, Formats.NEWEST)
                        .isEmpty())
                .hasSize(2);
        assertThat(staff.save(null, admin, bank)).isInstanceOf(Receipt.Stored.class);
        assertThat(staff.save(null, analyst)).isInstanceOf(Receipt.Requested.class);
    }

    @Test
    void theLedgerItselfTakesNoChunkAndNoAnswerThatGoesRoundTheSecondName() {
        var request = ask(ana, UNFLAG);
        var otherChange = new Event.Flagged(Name.of("OTHER"), Flag.MULE, true);

        Receipt ofChunk = staff.await(then -> staff.keepTrying(
                (host, node) -> node.intake().load(new Chunk("file", 0), host.amendment(List.of(UNFLAG))),
                _ -> true,
                then));

        assertThat(List.of(
                        ofChunk,
                        staff.save(ana, UNFLAG, new Event.Answered(request.id(), true, "ana", 1, false)),
                        staff.save(ana, UNFLAG, new Event.Answered(request.id(), true, "ben", 1, false)),
                        staff.save(ben, otherChange, new Event.Answered(request.id(), true, "ben", 1, false))))
                .hasOnlyElementsOfType(Receipt.Objected.class);
        assertThat(staff.waiting()).containsExactly(request);
    }

    @Test
    void aRotationEndsTheRequestsOfTheOldFolderTokenAndNoOthers() {
        var analyst = new Event.TokenGranted(new Grant("1", "cy", Grant.Role.ANALYST));
        cluster.hosts.forEach(host -> host.rotateAdminToken("leaked"));
        var ofFolder = ask(new Grant("leaked", Signature.FOLDER, Grant.Role.ADMIN), analyst);
        var hers = ask(ana, UNFLAG);

        cluster.hosts.forEach(host -> host.rotateAdminToken("rotated"));
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(staff.waiting()).containsExactly(hers);
        assertThat(staff.answer(ada, ofFolder, true))
                .isEqualTo(new Fate.Refused("the token that asked for it is no longer in force"));
    }

    @Test
    void anApprovalUndoesNothingThatCameAfterItsRequest() {
        var request = ask(ana, UNFLAG);
        staff.save(ada, FLAG);

        assertThat(staff.answer(ben, request, true)).isInstanceOf(Fate.InConflict.class);
        assertThat(ask(ana, UNFLAG).id()).isEqualTo(request.id());
        assertThat(staff.answer(ben, request, true)).isInstanceOf(Fate.Counted.class);
    }

    @Test
    void aLateCopyCarriesNoExemptionAndNoActionPastAMuleFlag() {
        var exempt = new Event.Flagged(MULE, Flag.EXEMPT_ACCOUNT, false);
        var unflag = new Event.Acted(
                new Action(Action.Target.ACCOUNT, MULE, Action.Verb.UNFLAG_MULE, "ana", 1, "why", 0, 0));

        for (var change : List.<Event>of(exempt, unflag)) {
            var request = ask(ana, change);
            staff.save(ada, FLAG);

            assertThat(staff.answer(ben, request, true)).isInstanceOf(Fate.InConflict.class);
            assertThat(ask(ana, change).id()).isEqualTo(request.id());
            assertThat(staff.answer(ben, request, true)).isInstanceOf(Fate.InConflict.class);
            assertThat(staff.answer(ben, request, false)).isInstanceOf(Fate.Counted.class);
            assertThat(staff.answer(ben, ask(ana, change), true)).isInstanceOf(Fate.Counted.class);
        }
    }

    @Test
    void anObjectionThatAroseAfterTheRequestStopsItsApproval() {
        var large = hold("large", 1000);
        var request = ask(ana, staff.resolution(ana, Action.Verb.RELEASE, large));
        staff.save(ada, new Event.Flagged(large.payer(), Flag.MULE, false));

        assertThat(staff.answer(ben, request, true))
                .isEqualTo(new Fate.Refused("the payer large is flagged as a mule"));
        assertThat(staff.resolutionsOf(large)).isEmpty();
    }

    @Test
    void aResentReleaseDoesNotVouchForWhatCameSinceItsFirstCopy() {
        var large = hold("large", 1000);
        var release = staff.resolution(ana, Action.Verb.RELEASE, large);
        var request = ask(ana, release);
        long position = cluster.witness.first(large.id()).orElseThrow().position();
        staff.save(ada, new Event.Acted(Action.reporting(large, position, "ada", 1, "a scam")));

        assertThat(ask(ana, release).id()).isEqualTo(request.id());
        assertThat(staff.answer(ben, request, true)).isInstanceOf(Fate.Refused.class);
    }

    @Test
    void aRequestEndsWithItsTokenAndWithItsTransfersRejection() {
        var large = hold("large", 1000);
        var release = ask(ben, staff.resolution(ben, Action.Verb.RELEASE, large));
        var unflag = ask(ana, UNFLAG);

        staff.save(ada, staff.resolution(ada, Action.Verb.REJECT, large), new Event.TokenRevoked(ana.tokenHash()));

        assertThat(staff.waiting()).isEmpty();
        assertThat(List.of(staff.answer(ada, release, true), staff.answer(ada, unflag, true)))
                .hasOnlyElementsOfType(Fate.Refused.class);
    }

    @Test
    void askingAgainTakesNoFurtherRoom() {
        var many = IntStream.range(0, Approvals.MAX_WAITING)
                .mapToObj(i -> new Event.Flagged(Name.of("A" + i), Flag.EXEMPT_ACCOUNT, false))
                .toArray(Event[]::new);
        staff.save(ana, many);

        assertThat(staff.save(ana, many)).isInstanceOf(Receipt.Requested.class);
        assertThat(staff.waiting()).hasSize(Approvals.MAX_WAITING);
    }

    @Test
    void aReleaseIsAskedForAnewOnlyByWhoeverHasSeenItsFirstRequest() {
        var large = hold("large", 1000);
        LongFunction<Event> release = seen -> new Event.Acted(
                new Action(Action.Target.TRANSFER, large.id(), Action.Verb.RELEASE, "ben", 1, "why", seen, 0)
                        .ofAmount(1000));
        var first = ask(ben, release.apply(0));

        ask(ben, release.apply(first.position() - 1));
        assertThat(staff.waiting()).containsExactly(first);

        var anew = ask(ben, release.apply(first.position()));
        assertThat(staff.waiting()).containsExactly(anew);
    }

    @Test
    void noNameCrowdsOutAnother() {
        var many = IntStream.range(0, Approvals.MAX_WAITING)
                .mapToObj(i -> new Event.Flagged(Name.of("A" + i), Flag.EXEMPT_ACCOUNT, false));
        staff.save(ana, many.toArray(Event[]::new));

        assertThat(staff.save(ana, UNFLAG)).isInstanceOf(Receipt.Objected.class);
        assertThat(staff.save(ben, UNFLAG)).isInstanceOf(Receipt.Requested.class);
    }

    @Test
    void requestsAndTheFeedSurviveABackup() {
        var request = ask(ana, UNFLAG);
        var before = staff.changes();
        var backup = new SimulatedBackup(cluster);
        backup.start();
        cluster.runUntil("it is taken", backup::isDone);

        var restored = new Staff(SimulatedCluster.restoredFrom(backup, 2));

        assertThat(restored.changes()).isEqualTo(before);
        assertThat(restored.waiting()).containsExactly(request);
        assertThat(restored.save(null, new Event.TokenEnabled(ada.tokenHash()))).isInstanceOf(Receipt.Stored.class);
        assertThat(restored.save(ada, new Event.TokenEnabled(ben.tokenHash()))).isInstanceOf(Receipt.Requested.class);
        assertThat(restored.save(
                        ada, request.answeredBy("ada", true, 1, Formats.NEWEST).toArray(Event[]::new)))
                .isInstanceOf(Receipt.Objected.class);
        assertThat(restored.save(null, new Event.TokenEnabled(ana.tokenHash()))).isInstanceOf(Receipt.Stored.class);
        assertThat(restored.answer(ada, request, true)).isInstanceOf(Fate.Counted.class);
    }

    @Test
    void aRequestOfTheEarlierFoldersTokenIsNotApprovedWhileThatIsDisabled() {
        var request = ask(null, UNFLAG);
        var backup = new SimulatedBackup(cluster);
        backup.start();
        cluster.runUntil("it is taken", backup::isDone);

        var restored = new Staff(SimulatedCluster.restoredFrom(backup, 2));

        assertThat(restored.save(null, new Event.TokenEnabled(ada.tokenHash()))).isInstanceOf(Receipt.Stored.class);
        assertThat(restored.save(
                        ada, request.answeredBy("ada", true, 1, Formats.NEWEST).toArray(Event[]::new)))
                .isInstanceOf(Receipt.Objected.class);
        assertThat(restored.save(
                        ada, request.answeredBy("ada", false, 1, Formats.NEWEST).toArray(Event[]::new)))
                .isInstanceOf(Receipt.Stored.class);
    }

    @Test
    void aRejectionThatWaitsIsAnObjectionUntilItIsDeclinedAndOutdatesEarlierReads() {
        var small = hold("small", 999);
        var before = standingOf(small);
        List<Event> release = List.of(staff.resolution(ana, Action.Verb.RELEASE, small));

        var request = ask(
                ada,
                new Event.OutcomeTold(new PaymentOutcome(
                        small.id(),
                        before.file().position(),
                        PaymentOutcome.Kind.REJECTED,
                        "",
                        0,
                        "",
                        true,
                        "ada",
                        1,
                        0,
                        0,
                        0)));

        assertThat(standingOf(small).objections())
                .map(Standing.Objection::ground)
                .containsExactly(Ground.UNDONE);
        assertThat(staff.<Receipt>await(then -> staff.keepTrying(
                        (host, node) -> node.intake()
                                .save(new Amendment(
                                        release, Staff.author(host, ana), before.precondition(Action.Verb.RELEASE))),
                        _ -> true,
                        then)))
                .isInstanceOf(Receipt.Outdated.class);
        staff.answer(staff.hire("eve", Grant.Role.ADMIN), request, false);
        assertThat(standingOf(small).objections()).isEmpty();
    }

    @Test
    void aRejectionThatIsSentAgainIsTheObjectionThatAReleaseHasOverruled() {
        var large = hold("large", 1000);
        long position = standingOf(large).file().position();
        var rejection = new Event.OutcomeTold(new PaymentOutcome(
                large.id(), position, PaymentOutcome.Kind.REJECTED, "", 0, "", true, "ada", 1, 0, 0, 0));
        ask(ada, rejection);
        var wish = ((Event.Acted) staff.resolution(ana, Action.Verb.RELEASE, large)).action();
        var view = Viewpoint.ofAll("ana");
        var objected = (Ruling.Objected) ResolutionRules.forOne(wish, view, 0, standingOf(large));
        var allowed = (Ruling.Allowed)
                ResolutionRules.forOne(wish, view, objected.needed().despite(), standingOf(large));
        var request = ask(ana, new Event.Acted(allowed.action()));

        ask(ada, rejection);

        assertThat(staff.answer(ben, request, true)).isInstanceOf(Fate.Counted.class);
    }

    @Test
    void aDeclineOutlastsTheLedgersMemoryOfItsRequest() {
        var large = hold("large", 1000);
        staff.answer(ben, ask(ana, staff.resolution(ana, Action.Verb.RELEASE, large)), false);
        var many = IntStream.range(0, Approvals.MAX_WAITING)
                .mapToObj(i -> new Event.Flagged(Name.of("A" + i), Flag.EXEMPT_ACCOUNT, false));
        staff.save(ana, many.toArray(Event[]::new));
        staff.save(ada, new Event.TokenRevoked(ana.tokenHash()));

        assertThat(standingOf(large).requests()).isEmpty();
        assertThat(standingOf(large).objections())
                .map(Standing.Objection::text)
                .containsExactly("ben has declined its release");
        cluster.healAndCheck();
    }

    @Test
    void inFormat5TheLogTakesNoWithdrawalAndADeclineAddsNothingToItYetBothCountAfterwards() {
        var old = SimulatedCluster.inFormat(5, 1);
        var people = new Staff(old);
        var asker = people.hire("ada", Grant.Role.ADMIN);
        var other = people.hire("eve", Grant.Role.ADMIN);
        people.save(asker, FLAG, Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1000));
        var large = new Transfer(Name.of("large"), Name.of("P"), MULE, 1000, 1, false, null);
        old.decide(old.leader(), large);
        people.save(asker, people.resolution(asker, Action.Verb.RELEASE, large), UNFLAG);
        var release = people.waiting().getFirst();
        var unflag = people.waiting().getLast();

        assertThat(people.answer(asker, unflag, false)).isInstanceOf(Fate.Forbidden.class);
        assertThat(people.save(asker, new Event.Answered(unflag.id(), false, "ada", 1, false)))
                .isInstanceOf(Receipt.Objected.class);
        people.answer(other, release, false);
        old.ask(node -> node.controls().raiseFormat());
        old.runFor(Duration.ofSeconds(1));

        var standing = people.read(node -> node.casework().standings(List.of(large.id())))
                .getFirst();
        assertThat(standing.file().history().entries()).isEmpty();
        assertThat(standing.objections()).map(Standing.Objection::ground).containsExactly(Ground.DECLINED);
        assertThat(people.answer(asker, unflag, false)).isInstanceOf(Fate.Counted.class);
    }

    private Standing standingOf(Transfer transfer) {
        return staff.read(node -> node.casework().standings(List.of(transfer.id())))
                .getFirst();
    }

    private ApprovalRequest ask(Grant by, Event change) {
        return ((Receipt.Requested) staff.save(by, change)).requests().getFirst();
    }

    private Transfer hold(String id, long amountMinor) {
        var transfer = new Transfer(Name.of(id), Name.of(id), MULE, amountMinor, 1, false, null);
        assertThat(cluster.decide(cluster.leader(), transfer).decision()).isEqualTo(Decision.HOLD);
        return transfer;
    }
}
