package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.KnownBug;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.PaymentOutcome.Kind;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.Graded;
import ringwatch.pipeline.sink.Movement;
import ringwatch.serve.OutcomeRequest;
import ringwatch.serve.casework.Casework;
import ringwatch.serve.casework.Duplicates;
import ringwatch.serve.casework.OutcomeRules;
import ringwatch.serve.casework.Sought;
import ringwatch.serve.casework.Trace;

/** One rule says whether a transfer's money moved. */
class MovementTest {
    private static final Grant ANA = new Grant("", "ana", Grant.Role.ANALYST);

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final Staff staff = new Staff(cluster);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSettlementOutranksARejectionInEitherOrder(boolean settlesFirst) {
        staff.save(null, Graded.change(Graded.DEFAULTS));
        var ring = cluster.openRing(4);
        var leg = ring.legs().get(1);
        var both = List.of(outcome(cluster, leg, Kind.SETTLED, 0), staff.resolution(ANA, Action.Verb.REJECT, leg));

        (settlesFirst ? both : both.reversed()).forEach(event -> staff.save(null, event));

        assertThat(cluster.decide(cluster.leader(), ring.closingLeg()).reasons())
                .containsExactly(Reason.RING);
        assertThat(trace(ring.legs().getFirst()).legs())
                .map(Trace.Leg::transfer)
                .contains(leg);
        cluster.healAndCheck();
    }

    @Test
    void aTraceFollowsWhatWasPaidAndListsWhatWaits() {
        staff.save(null, Graded.change(Graded.DEFAULTS.with(Rules.Field.STRONG_MIN_AMOUNT, 1_000_000)));
        staff.save(null, new Event.Flagged(Name.of("BOSS"), Flag.MULE, false));
        var stolen = pay("V", "M", 1);
        var held = pay("M", "BOSS", 2);
        var cashed = pay("M", "CASH", 3);

        var trace = trace(stolen);

        assertThat(trace.legs()).map(Trace.Leg::transfer).containsExactly(cashed);
        assertThat(trace.waiting()).map(Trace.Leg::transfer).containsExactly(held);
        assertThat(trace.resting()).containsExactly(new Trace.Rest(Name.of("CASH"), 5000, null));
        assertThat(trace.complete()).isTrue();
        assertThat(trace(held).waiting()).map(Trace.Leg::transfer).containsExactly(held);
        assertThat(trace(held).resting()).containsExactly(new Trace.Rest(Name.of("M"), 5000, null));

        staff.save(null, outcome(cluster, held, Kind.SETTLED, 0));

        assertThat(trace(stolen).waiting()).isEmpty();
        assertThat(trace(stolen).resting()).containsExactly(new Trace.Rest(Name.of("BOSS"), 5000, null));
    }

    @Test
    void aWaitingPaymentBeyondTheLastHopLeavesATraceComplete() {
        staff.save(null, Graded.change(Graded.DEFAULTS.with(Rules.Field.STRONG_MIN_AMOUNT, 1_000_000)));
        staff.save(null, new Event.Flagged(Name.of("BOSS"), Flag.MULE, false));
        var stolen = pay("V", "A", 1);
        pay("A", "B", 2);
        pay("B", "BOSS", 3);

        assertThat(trace(stolen, 1).resting()).containsExactly(new Trace.Rest(Name.of("B"), 5000, null));
    }

    @Test
    void anExpiryRejectsOnlyWhatStillWaits() {
        staff.save(null, new Event.Flagged(Name.of("BOSS"), Flag.MULE, false));
        var settled = pay("A", "BOSS", 1);
        var partlyReturned = pay("B", "BOSS", 2);
        var rejected = pay("C", "BOSS", 3);
        var waiting = pay("D", "BOSS", 4);
        staff.save(
                null,
                outcome(cluster, settled, Kind.SETTLED, 0),
                outcome(cluster, partlyReturned, Kind.RETURNED, 1),
                outcome(cluster, rejected, Kind.REJECTED, 0));

        staff.save(null, ExpiryTest.expiry(ofSeconds(1), Action.Verb.REJECT));
        cluster.runFor(ofSeconds(10));

        assertThat(List.of(settled, partlyReturned, rejected, waiting))
                .filteredOn(each -> !staff.resolutionsOf(each).isEmpty())
                .containsExactly(waiting);
    }

    @Test
    void aHoldExpiresOnceItsReturnIsTakenBackThoughExpiryHadPassedIt() {
        staff.save(null, new Event.Flagged(Name.of("BOSS"), Flag.MULE, false));
        var held = pay("A", "BOSS", 1);
        staff.save(null, outcome(cluster, held, Kind.RETURNED, 5000));
        staff.save(null, ExpiryTest.expiry(ofSeconds(1), Action.Verb.REJECT));
        cluster.runFor(ofSeconds(10));
        assertThat(staff.resolutionsOf(held)).isEmpty();

        staff.save(null, outcome(cluster, held, Kind.RETURN_REJECTED, 5000));
        cluster.runFor(ofSeconds(10));

        assertThat(staff.resolutionsOf(held)).map(Action::by).containsExactly("expiry");
    }

    /** An earlier release stored with each outcome what it had meant when it was asked for. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatAnOutcomeSaysOfItsOwnEffectCountsForNothing(boolean isWhole) {
        staff.save(null, Graded.change(Graded.DEFAULTS));
        var ring = cluster.openRing(4);
        var leg = ring.legs().get(1);
        var told = (Event.OutcomeTold) outcome(cluster, leg, Kind.RETURNED, isWhole ? leg.amountMinor() : 1);

        staff.save(null, new Event.OutcomeTold(told.outcome().withEffect(!isWhole, 0)));

        assertThat(cluster.decide(cluster.leader(), ring.closingLeg()).reasons().isEmpty())
                .isEqualTo(isWhole);
        cluster.healAndCheck();
    }

    @Test
    void returnsInPartsAndTheirChargesMakeAWhole() {
        assertThat(afterTwoHalvesLessCharges(cluster, () -> {})).isEqualTo(Movement.UNDONE);
    }

    @Test
    @KnownBug(value = "The charges of a partial return of format 6 are lost", failsWith = "across the upgrade")
    void soTheyDoIfTheFirstWasSavedInFormat6() {
        var old = SimulatedCluster.inFormat(6, 1);

        var movement = afterTwoHalvesLessCharges(old, () -> {
            old.ask(node -> node.controls().raiseFormat());
            old.runFor(ofSeconds(1));
        });

        assertThat(movement).as("across the upgrade").isEqualTo(Movement.UNDONE);
    }

    private static Movement afterTwoHalvesLessCharges(SimulatedCluster hub, Runnable between) {
        var id = Name.of("T");
        hub.decide(hub.leader(), new Transfer(id, Name.of("A"), Name.of("B"), 5000, 1, false, null));
        var people = new Staff(hub);
        for (var returnId : List.of("R1", "R2")) {
            var half = new OutcomeRules.Wish(
                    Kind.RETURNED, List.of(returnId), 2400, 100, "", Duplicates.Sign.NONE, false, 0, 0);
            var lines = List.of(new OutcomeRequest.Line(new Sought.ById(id), half, null));
            List<OutcomeRequest.Fate> fates = people.await(
                    then -> people.keepTrying((host, node) -> Staff.tell(host, node, lines), _ -> true, then));
            assertThat(fates).singleElement().isInstanceOf(OutcomeRequest.Fate.Saved.class);
            if (returnId.equals("R1")) {
                between.run();
            }
        }
        Casework.Files files = people.read(node -> node.casework().files(List.of(id)));
        return files.items().getFirst().movement();
    }

    /** The oracle judges every row, while outcomes and rejections race the checks and nodes fail. */
    @Test
    void randomRunsAgreeWithTheOracle() {
        var failures = Seeds.failuresAmong(Long.getLong("firstSeed", 0), Long.getLong("seeds", 30), seed -> {
            var cluster = new SimulatedCluster(seed, Shape::draw);
            var scheduler = cluster.scheduler;
            var events = new ArrayList<Event>(List.of(Graded.change(Graded.DEFAULTS)));
            cluster.clients.save(cluster.hosts.getFirst(), null, List.copyOf(events));
            cluster.witness.onSaved = cluster.witness.onSaved.andThen(saved -> {
                if (saved.event() instanceof Event.Live(var transfer) && events.size() < 200 && scheduler.chance(0.4)) {
                    scheduler.after(
                            0,
                            () -> cluster.witness
                                    .at(saved.position(), transfer.id())
                                    .ifPresent(first -> {
                                        var kind = scheduler.pick(
                                                List.of(Kind.values()).subList(0, 3));
                                        long returned = scheduler.chance(0.5) ? transfer.amountMinor() : 1;
                                        var both = List.of(
                                                new Staff(cluster).resolution(ANA, Action.Verb.REJECT, transfer),
                                                outcome(cluster, transfer, kind, kind == Kind.RETURNED ? returned : 0));
                                        events.addAll(both);
                                        cluster.clients.save(
                                                scheduler.pick(cluster.hosts),
                                                null,
                                                scheduler.chance(0.5) ? both : both.reversed());
                                    }));
                }
            });
            Seeds.play(seed, cluster, Mischief::play);
        });

        assertThat(failures).isEmpty();
    }

    private Transfer pay(String payer, String payee, long timeMicros) {
        var transfer =
                new Transfer(Name.of(payer + payee), Name.of(payer), Name.of(payee), 5000, timeMicros, false, null);
        assertThat(cluster.decide(cluster.leader(), transfer).timedOut()).isFalse();
        return transfer;
    }

    private Trace trace(Transfer origin) {
        return trace(origin, 5);
    }

    private Trace trace(Transfer origin, int hops) {
        Casework.Files files = staff.read(node -> node.casework().files(List.of(origin.id())));
        return staff.read(node -> node.casework().trace(files.items().getFirst(), hops, TimeUnit.DAYS.toMicros(7)));
    }

    private static Event outcome(SimulatedCluster cluster, Transfer transfer, Kind kind, long returnedMinor) {
        long position = cluster.witness.first(transfer.id()).orElseThrow().position();
        boolean undoes = kind == Kind.REJECTED || (kind == Kind.RETURNED && returnedMinor == transfer.amountMinor());
        return new Event.OutcomeTold(new PaymentOutcome(
                transfer.id(),
                position,
                kind,
                returnedMinor > 0 ? "R1" : "",
                returnedMinor,
                "",
                undoes,
                "north",
                0,
                0,
                0,
                0));
    }
}
