package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Currency;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Saved;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.serve.OutcomeRequest;
import ringwatch.serve.backup.Cursor;
import ringwatch.serve.backup.Horizon;
import ringwatch.serve.casework.BankAlerts;
import ringwatch.serve.casework.CaseQueue;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.Rank;
import ringwatch.serve.casework.Sentence;
import ringwatch.serve.casework.Sought;
import ringwatch.serve.casework.Surroundings;
import ringwatch.serve.casework.TimeoutQueue;
import ringwatch.serve.query.Results;
import ringwatch.store.Direction;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

class RetentionTest {
    private static final Retention TWO_SECONDS = new Retention(2_000_000, 2_000_000);

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);

    @Test
    void aLegCountsUntilItLeavesTheGraphAndItsRecordStaysLonger() {
        cluster.retain(new Retention(2_000_000, Retention.FOREVER));
        var early = cluster.openRing(3);
        var late = cluster.openRing(3);
        cluster.runFor(ofMillis(1800));
        assertThat(cluster.decide(cluster.leader(), early.closingLeg()).reasons())
                .containsExactly(Reason.RING);

        cluster.runFor(ofSeconds(1));
        assertThat(cluster.decide(cluster.leader(), late.closingLeg()).reasons())
                .isEmpty();
        assertThat(cluster.submit(
                        cluster.leader(), cluster.world.rivalOf(late.legs().getFirst())))
                .isInstanceOf(Outcome.Conflict.class);
        cluster.healAndCheck();
    }

    @Test
    void aNeighbourIsNotCountedWithItsForgottenTransfers() {
        cluster.retain(TWO_SECONDS);
        var ring = cluster.openRing(3);
        cluster.runUntil(
                "its legs are forgotten",
                () -> cluster.witness.cutoff.edges()
                        >= cluster.witness
                                .first(ring.legs().get(1).id())
                                .orElseThrow()
                                .position());
        cluster.decide(cluster.leader(), ring.closingLeg());

        var payer = new Surroundings.Thing(
                Surroundings.Kind.ACCOUNT, ring.closingLeg().payer());
        var around = cluster.ask(node -> node.casework().lookups().around(payer, null));

        assertThat(around.groups())
                .flatMap(Surroundings.Group::listed)
                .map(Surroundings.Neighbour::transfers)
                .containsExactly(new Surroundings.Count(1, true));
    }

    @Test
    void aForgottenIdIsFreeAgainAndNoActionPassesToItsNextTransfer() {
        cluster.retain(TWO_SECONDS);
        var transfer = cluster.world.harmless();
        for (int use = 0; use < 4; use++) {
            transfer = cluster.world.rivalOf(transfer);
            var row = cluster.decide(cluster.leader(), transfer);
            assertThat(cluster.decide(cluster.leader(), transfer)).isEqualTo(row);
            assertThat(cluster.ask(node -> node.casework().standings(List.of(row.id())))
                            .getFirst()
                            .file()
                            .history()
                            .entries())
                    .isEmpty();
            var release = new Action(Action.Target.TRANSFER, row.id(), Action.Verb.RELEASE, "ada", 0, "", 0, 0);
            cluster.clients.save(cluster.leader(), null, List.of(new Event.Acted(release)));
            cluster.runFor(ofSeconds(3));
        }
        assertThat(cluster.witness.usesSince(0, transfer.id())).hasSize(4);
        cluster.healAndCheck();
    }

    @Test
    void aBanksFeedKeepsAReportWhosePaymentIsForgotten() {
        cluster.retain(TWO_SECONDS);
        var staff = new Staff(cluster);
        var payment = cluster.world.harmless();
        staff.save(null, new Event.Account(payment.payee(), null, "south", null));
        long position = cluster.decide(cluster.leader(), payment).position();
        cluster.runFor(ofMillis(1500));
        var report = new OutcomeRequest.Line(new Sought.ById(payment.id()), null, "a scam");
        staff.keepTrying((host, node) -> Staff.tell(host, node, List.of(report)), _ -> true, _ -> {});
        cluster.runUntil("the payment is forgotten", () -> cluster.witness.cutoff.records() >= position);
        cluster.runFor(ofMillis(300));

        // The alert itself holds where the money came to rest.
        var arrival = new BankAlerts.Leg(payment.payee(), Direction.IN, payment.amountMinor(), payment.timeMicros());
        assertThat(cluster.ask(node -> node.casework().byBank().alerts("south", 0, 10))
                        .items())
                .singleElement()
                .returns(Reason.REPORT, BankAlerts.Item::kind)
                .returns(List.of(payment.payee()), BankAlerts.Item::accounts)
                .returns(List.of(arrival), BankAlerts.Item::legs);
    }

    @Test
    void aUuidInMixedCaseLeavesNoFactOnceItsTransferIsForgotten() {
        cluster.retain(TWO_SECONDS);
        cluster.decide(cluster.leader(), cluster.world.harmless().under(Name.of("aB" + "0".repeat(30))));
        assertThat(mixedIds()).isEqualTo(1);

        cluster.runFor(ofSeconds(5));
        cluster.healAndCheck();

        assertThat(mixedIds()).isZero();
    }

    private long mixedIds() {
        var horizon = Horizon.of(cluster.ask(node -> node.controls().snapshot()).ledger());
        return IntStream.range(0, Shape.FIVE_NODES.shards())
                .mapToObj(shard -> new Cursor(horizon, shard, Table.ALIASES, FactKey.NONE))
                .flatMap(cursor -> cluster.ask(node -> node.controls().part(cursor)).facts().stream())
                .filter(fact -> fact.table() == Table.ALIASES)
                .count();
    }

    @Test
    void aNodeThatWasCutOffForLongerDoesNotSaveAgainWhatItWasGivenBefore() {
        cluster.retain(new Retention(8_000_000, 8_000_000));
        var transfer = cluster.world.harmless();
        var away = cluster.followers().getFirst();
        var mend = cluster.faults.cutOff(List.of(away), cluster.hosts, Faults.Way.BOTH);
        assertThat(cluster.submit(away, transfer)).isInstanceOf(Outcome.Unknown.class);
        cluster.decide(cluster.leader(), transfer);
        cluster.runFor(ofSeconds(12));

        mend.run();
        cluster.runUntilCalm();
        cluster.decide(away, cluster.world.harmless());

        assertThat(cluster.witness.usesSince(0, transfer.id())).hasSize(1);
        cluster.healAndCheck();
    }

    @Test
    void aCheckThatIsStillOwedFindsItsLegsHoweverLateItRuns() {
        var ring = cluster.openRing(4);
        cluster.runFor(ofSeconds(1));
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "check", Nanos.seconds(3)));
        cluster.save(List.of(ring.closingLeg()));
        cluster.retain(new Retention(1, 1));
        cluster.runFor(ofSeconds(2));
        assertThat(cluster.witness.cutoff.records()).isEqualTo(3);
        assertThat(cluster.witness.alerts).isEmpty();

        cluster.healAndCheck();
        assertThat(cluster.alertsFor(ring.closingLeg())).hasSize(1);
    }

    @Test
    void aTimeoutWaitsInItsQueueForAsLongAsItsTransferIsKept() {
        cluster.retain(TWO_SECONDS);
        var ring = cluster.openRing(4);
        cluster.runFor(ofMillis(500));
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "check", Nanos.seconds(5)));
        long position = cluster.decide(cluster.leader(), ring.closingLeg()).position();
        cluster.runFor(ofSeconds(4));
        assertThat(cluster.witness.cutoff.rows()).isEqualTo(4);
        assertThat(timeouts()).containsExactly(position);

        cluster.runUntil("its check has ended", () -> !cluster.witness.alerts.isEmpty());
        assertThat(timeouts()).containsExactly(position);

        cluster.runUntil("it is forgotten", () -> cluster.witness.cutoff.records() >= position);
        assertThat(timeouts()).isEmpty();
        cluster.healAndCheck();
    }

    private List<Long> timeouts() {
        var all = List.of(TimeoutQueue.LateCheck.values());
        return cluster
                .ask(node -> node.casework().timeouts(new TimeoutQueue.Filter(all, _ -> true), Long.MAX_VALUE, 10))
                .rows()
                .items()
                .stream()
                .map(row -> row.standing().file().position())
                .toList();
    }

    @Test
    void aSlowCopyThatIsRebuiltFromOthersThatHaveErasedAnIdStillKnowsItsResend() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(5, 0, 1, ofMillis(500), Duration.ofMinutes(10)));
        var transfer = cluster.world.harmless();
        cluster.save(List.of(transfer));
        cluster.awaitTrim();
        var slow = cluster.followers().getFirst();
        cluster.faults.emptyDisk(slow).run();
        cluster.runUntil("it has started", () -> slow.status().isPresent());
        cluster.faults.stall(slow, "upkeep", Nanos.seconds(4));
        cluster.runFor(ofSeconds(1));
        cluster.faults.stall(slow, "write", Nanos.seconds(4));

        cluster.decide(cluster.leader(), transfer);
        cluster.retain(new Retention(900_000, 900_000));
        cluster.runUntil("it is forgotten", () -> cluster.witness.cutoff.records() > 0);
        cluster.retain(Retention.KEEP_ALL);
        cluster.runFor(ofSeconds(5));

        assertThat(cluster.witness.resends)
                .singleElement()
                .matches(position -> position > cluster.witness.cutoff.records());
        cluster.healAndCheck();
    }

    @Test
    void theFeedKeepsTheFirstResolutionOfEachTransferThatHadAnId() {
        var counted = resolveThreeTransfersOfOneId(true);

        assertThat(resolvedAt()).isEqualTo(counted);
    }

    @Test
    void aResolutionThatNamesNoTransferStaysInTheFeedWhenItsIdIsUsedAgain() {
        var counted = resolveThreeTransfersOfOneId(false);

        assertThat(resolvedAt()).startsWith(counted.getFirst()).isSubsetOf(counted);
    }

    @Test
    void allResolutionsThatNameNoTransferStayInTheFeed() {
        var counted = resolveThreeTransfersOfOneId(false);

        assertThat(resolvedAt()).isEqualTo(counted);
    }

    /** Each is released, and rejected a moment too late. All but the last are forgotten. Gives the releases' positions. */
    private List<Long> resolveThreeTransfersOfOneId(boolean namingThem) {
        cluster.retain(TWO_SECONDS);
        var transfer = cluster.world.harmless();
        for (int use = 0; use < 3; use++) {
            cluster.runFor(ofSeconds(3));
            transfer = cluster.world.rivalOf(transfer);
            var row = cluster.decide(cluster.leader(), transfer);
            for (var verb : List.of(Action.Verb.RELEASE, Action.Verb.REJECT)) {
                var action = new Action(Action.Target.TRANSFER, row.id(), verb, "ada", use, "", 0, 0);
                var event = new Event.Acted(namingThem ? action.forTransferAt(row.position()) : action);
                cluster.clients.save(cluster.leader(), null, List.of(event));
                cluster.runUntil("it is saved", cluster.clients::areIdle);
            }
        }
        return cluster.witness.saved.stream()
                .filter(saved ->
                        saved.event() instanceof Event.Acted(var action) && action.verb() == Action.Verb.RELEASE)
                .map(Saved::position)
                .toList();
    }

    private List<Long> resolvedAt() {
        return cluster.ask(node -> node.casework().resolutions("", 0, 100)).items().stream()
                .map(History.Entry::position)
                .toList();
    }

    @Test
    void theCursorOfAnEmptyFeedHasMissedWhatIsForgottenSinceAndCasesCanBeHeldToACursorOfAlerts() {
        for (int ring = 0; ring < 2; ring++) {
            cluster.decide(cluster.leader(), cluster.openRing(3).closingLeg());
        }
        var first = cluster.ask(node -> node.results().cases(Results.BEFORE_FIRST, 1, 10));
        assertThat(first.items()).hasSize(1);
        assertThat(first.next()).isEqualTo(1);

        cluster.retain(TWO_SECONDS);
        cluster.runUntil("both are forgotten", () -> cluster.witness.cutoff.alerts() == 2);

        assertThat(cluster.ask(node -> node.results().alerts(Results.BEFORE_FIRST, 10))
                        .missed())
                .isTrue();
        assertThat(cluster.ask(node -> node.results().alerts(0, 10)).missed()).isFalse();
    }

    @Test
    void aCaseOutlivesTheTransfersThatItCitesAndThenLeavesTheQueue() {
        cluster.retain(TWO_SECONDS);
        var ring = cluster.openRing(3);
        cluster.runFor(ofMillis(1500));
        cluster.decide(cluster.leader(), ring.closingLeg());
        cluster.runFor(ofMillis(1400));

        var file = cluster.ask(node ->
                node.casework().caseFile(cluster.witness.alerts.getFirst().caseId(), 0, 10));
        assertThat(Sentence.of(file.exhibits().getFirst(), Currency.getInstance("EUR")))
                .contains("outlived the retention");
        var largest = new CaseQueue.Filter(CaseQueue.View.LARGEST, List.of(Reason.RING), 0, "ada", "");
        assertThat(cluster.ask(node -> node.casework().queue(largest, Rank.FIRST, 10))
                        .items())
                .hasSize(1);

        cluster.runUntil("it is forgotten", () -> cluster.witness.cutoff.alerts() == 1);
        assertThat(cluster.ask(node -> node.casework().queue(largest, Rank.FIRST, 10))
                        .items())
                .isEmpty();
    }

    @Test
    void neitherAnOutageNorAClockThatJumpsByAYearAgesAnythingMuch() {
        cluster.retain(new Retention(130_000_000, 130_000_000));
        var ring = cluster.openRing(3);
        cluster.faults.jumpClock(cluster.leader(), Duration.ofDays(365).toNanos() / 1000);
        cluster.runFor(ofSeconds(1));
        cluster.hosts.forEach(cluster.faults::kill);
        cluster.runFor(ofSeconds(20));
        cluster.faults.healAll();
        cluster.runUntilCalm();

        assertThat(cluster.decide(cluster.leader(), ring.closingLeg()).reasons())
                .containsExactly(Reason.RING);
    }

    @Test
    void aClusterWhoseMemoryIsFullRefusesTransfersButTakesTheRetentionThatFreesIt() {
        cluster.flood(200, ofSeconds(1));
        cluster.runFor(ofSeconds(2));
        cluster.hosts.forEach(host -> host.edgeMemoryBytes = 1000);
        cluster.flood(1, ofSeconds(1));
        cluster.runFor(ofMillis(500));
        assertThat(cluster.submit(cluster.leader(), cluster.world.harmless()))
                .isEqualTo(new Outcome.Refused("Memory is nearly full of edges"));

        cluster.retain(TWO_SECONDS);
        cluster.runFor(ofSeconds(3));
        assertThat(cluster.submit(cluster.leader(), cluster.world.harmless())).isInstanceOf(Outcome.Decided.class);
    }

    @Test
    void noNodeErasesWhatABackupUnderWayStillNeeds() {
        cluster.retain(TWO_SECONDS);
        cluster.save(List.of(cluster.world.harmless()));
        cluster.runFor(ofSeconds(3));
        cluster.flood(200, ofMillis(500));
        cluster.runFor(ofSeconds(1));
        var ledger = cluster.ask(node -> node.controls().snapshot()).ledger();
        cluster.runFor(ofSeconds(5));

        var part = cluster.ask(
                node -> node.controls().part(new Cursor(Horizon.of(ledger), 0, Table.TRANSFERS, FactKey.NONE)));
        assertThat(cluster.witness.cutoff.records()).isGreaterThanOrEqualTo(ledger.lastPosition());
        assertThat(part.facts()).isNotEmpty();
        assertThat(part.erasedSince()).isLessThanOrEqualTo(ledger.erasable().since());
    }

    /** A longer search sets {@code -DfirstSeed} and {@code -Dseeds}. */
    @Test
    void randomRunsThatForgetKeepEveryPromise() {
        assertThat(Seeds.failuresAmong(Long.getLong("firstSeed", 0), Long.getLong("seeds", 40), Seeds::runForgetting))
                .isEmpty();
    }
}
