package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Effect;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.Graded;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.ApprovalAnswer;

/** Payments from mules and to reported payees, trusted accounts, and what each reason does. The checkers hold all to the oracle. */
class PartiesTest {
    private static final Name PAYEE = Name.of("PAYEE");

    @Test
    void randomRunsKeepEveryPromiseWhileReportsVerdictsAndRulesRaceTheChecks() {
        Set<String> seen = new ConcurrentSkipListSet<>();

        var failures = Seeds.failuresAmong(Long.getLong("firstSeed", 0), Long.getLong("seeds", 36), seed -> {
            var sevenOrMore = new Shape(7 + (int) seed % 3, 0, 12, ofMillis(300), ofMinutes(10));
            var cluster = new SimulatedCluster(
                    seed,
                    scheduler -> (seed % 2 == 0 ? sevenOrMore : Shape.draw(scheduler))
                            .withLatecomers(seed % 3 == 0 ? 1 : 0));
            new Casework(cluster).begin();
            Seeds.play(seed, cluster, mischief -> {
                if (seed % 3 == 0) {
                    mischief.playResizing();
                } else if (seed % 3 == 1) {
                    mischief.changeRetentionDuring(Mischief::play);
                } else {
                    mischief.play();
                }
            });
            cluster.witness.alerts.forEach(alert ->
                    seen.add((alert.watched() ? "watched" : alert.evidence().strength()) + " "
                            + alert.evidence().kind()));
        });

        assertThat(failures).isEmpty();
        for (var reason : List.of(Reason.RING, Reason.MULE, Reason.FROM_MULE, Reason.REPORTED)) {
            assertThat(seen).contains("strong " + reason, "weak " + reason, "watched " + reason);
        }
    }

    /** No node of the new cluster has heard the report, so each must load it from the shards. */
    @Test
    void aReportInABackupStillStands() {
        var source = SimulatedCluster.withSeed(1);
        var staff = new Staff(source);
        staff.save(null, Graded.change(Graded.DEFAULTS));
        staff.save(null, report(saved(source, "SCAM"), "ana", false, true));
        var backup = new SimulatedBackup(source);
        backup.start();
        source.runUntil("the backup is done", backup::isDone);

        var cluster = SimulatedCluster.restoredFrom(backup, 2);
        cluster.runUntilCalm();

        for (var host : cluster.hosts) {
            assertThat(cluster.decide(host, payment("NEXT" + host.id)).reasons())
                    .containsExactly(Reason.REPORTED);
        }
        cluster.healAndCheck();
    }

    /** They are more than one page, and only the last that it lists is a second bank's. */
    @Test
    void oneBanksManyReportsInCasesOfTheirOwnAreNotEnough() {
        var cluster = SimulatedCluster.withSeed(1);
        var staff = new Staff(cluster);
        staff.save(null, Graded.change(Graded.DEFAULTS));
        var payments = IntStream.range(0, 150).mapToObj(i -> payment("P" + i)).toList();
        cluster.save(payments);
        cluster.runFor(ofSeconds(1));
        var reports = payments.stream()
                .map(paid -> cluster.witness.first(paid.id()).orElseThrow())
                .sorted(Comparator.comparing(
                        first -> Alert.ofReport(first.transfer(), 1, false).caseId()))
                .toList();
        reports.subList(0, 149).forEach(first -> staff.save(null, report(first, "north", true, false)));
        assertThat(cluster.decide(cluster.leader(), payment("BEFORE")).reasons())
                .isEmpty();

        staff.save(null, report(reports.getLast(), "south", true, false));

        assertThat(cluster.decide(cluster.leader(), payment("AFTER")).reasons()).containsExactly(Reason.REPORTED);
    }

    @Test
    void aReportThatRepeatsOneFromBeforeFormat6IsJudgedByTheVerdictsSinceThat() {
        for (var verdict : List.of(Action.Verb.CONFIRM, Action.Verb.FALSE_ALARM)) {
            var cluster = sevenNodes();
            var staff = new Staff(cluster);
            staff.save(null, Graded.change(Graded.DEFAULTS));
            var scam = saved(cluster, "SCAM");
            var caseId = Alert.ofReport(scam.transfer(), scam.position(), false).caseId();
            staff.save(null, onCase(caseId, verdict));

            // By itself, a bank's would not be enough, and an analyst's would.
            var again = new Action.Report(PAYEE, caseId, verdict == Action.Verb.CONFIRM, scam.position());
            staff.save(
                    null,
                    new Event.Acted(Action.reporting(scam.transfer(), scam.position(), "north", 1, "a scam")
                            .counting(again, null)));

            assertThat(cluster.decide(cluster.leader(), payment("NEXT")).reasons())
                    .isEqualTo(verdict == Action.Verb.CONFIRM ? List.of(Reason.REPORTED) : List.of());
            cluster.healAndCheck();
        }
    }

    @Test
    void aNewReportHidesNoConfirmedOneOnceTheFalseAlarmBetweenThemIsUndone() {
        var cluster = sevenNodes();
        var staff = new Staff(cluster);
        staff.save(null, Graded.change(Graded.DEFAULTS));
        var scam = saved(cluster, "SCAM");
        var caseId = Alert.ofReport(scam.transfer(), scam.position(), false).caseId();

        staff.save(null, report(scam, "north", true, false));
        staff.save(null, onCase(caseId, Action.Verb.CONFIRM));
        staff.save(null, onCase(caseId, Action.Verb.FALSE_ALARM));
        staff.save(null, report(scam, "north", true, false));
        staff.save(null, onCase(caseId, Action.Verb.REOPEN));

        assertThat(cluster.decide(cluster.leader(), payment("NEXT")).reasons()).containsExactly(Reason.REPORTED);
        cluster.healAndCheck();
    }

    @Test
    void trustingAnAccountAndWatchingAReasonWaitForASecondName() {
        var staff = new Staff(SimulatedCluster.withSeed(1));
        var ada = staff.hire("ada", Grant.Role.ADMIN);
        staff.save(ada, Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1000));
        var watch = new Event.RulesChanged(Rules.DEFAULT.with(Reason.RING, Effect.WATCH), List.of());

        assertThat(staff.save(ada, watch)).isInstanceOf(Receipt.Requested.class);
        assertThat(staff.save(ada, new Event.Flagged(PAYEE, Flag.TRUSTED, false)))
                .isInstanceOf(Receipt.Requested.class);
        assertThat(staff.save(ada, new Event.Flagged(PAYEE, Flag.TRUSTED, true)))
                .isInstanceOf(Receipt.Stored.class);
    }

    @Test
    void onlyAnAdminMayBeTheSecondNameThatTrustsAnAccount() {
        var staff = new Staff(SimulatedCluster.withSeed(1));
        var ada = staff.hire("ada", Grant.Role.ADMIN);
        staff.save(ada, Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1000));

        var receipt = (Receipt.Requested) staff.save(ada, new Event.Flagged(PAYEE, Flag.TRUSTED, false));

        var request = receipt.requests().getFirst();
        assertThat(request.barTo("ben", Grant.Role.ANALYST, true, 6)).isPresent();
        assertThat(request.barTo("ben", Grant.Role.ADMIN, true, 6)).isEmpty();
    }

    @Test
    void soAlsoIfAnAnalystHasAskedForIt() {
        var staff = new Staff(SimulatedCluster.withSeed(1));
        var ana = staff.hire("ana", Grant.Role.ANALYST);
        var ben = staff.hire("ben", Grant.Role.ANALYST);
        var ada = staff.hire("ada", Grant.Role.ADMIN);
        staff.save(ada, Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1000));
        var trust = new Action(Action.Target.ACCOUNT, PAYEE, Action.Verb.TRUST, "ana", 1, "A treasury", 0, 0);

        staff.save(ana, new Event.Acted(trust));

        assertThat(staff.answer(ben, staff.waiting().getFirst(), true))
                .isInstanceOf(ApprovalAnswer.Fate.Forbidden.class);
        assertThat(staff.answer(ada, staff.waiting().getFirst(), true)).isInstanceOf(ApprovalAnswer.Fate.Counted.class);
    }

    @Test
    void underSecondApprovalsOneNameEndsNoReport() {
        var cluster = SimulatedCluster.withSeed(1);
        var staff = new Staff(cluster);
        staff.save(null, Graded.change(Graded.DEFAULTS));
        var ana = staff.hire("ana", Grant.Role.ANALYST);
        staff.save(staff.hire("ada", Grant.Role.ADMIN), Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1000));
        var scam = saved(cluster, "SCAM");
        Stream.of("north", "south").forEach(bank -> staff.save(null, report(scam, bank, true, true)));
        assertThat(cluster.decide(cluster.leader(), payment("BEFORE")).reasons())
                .containsExactly(Reason.REPORTED);

        staff.save(
                ana,
                onCase(Alert.ofReport(scam.transfer(), scam.position(), true).caseId(), Action.Verb.FALSE_ALARM));

        assertThat(cluster.decide(cluster.leader(), payment("AFTER")).reasons())
                .as("after one name's false alarm")
                .containsExactly(Reason.REPORTED);
    }

    @Test
    void anUpgradedClusterLetsAMulePayUntilTheReasonIsSet() {
        var cluster = SimulatedCluster.inFormat(5, 1);
        var staff = new Staff(cluster);
        var hold = new Event.RulesChanged(Rules.DEFAULT.with(Reason.FROM_MULE, Effect.HOLD), List.of());
        staff.save(null, new Event.Flagged(PAYEE, Flag.EXEMPT_ACCOUNT, false));
        Stream.of("A", "B")
                .forEach(id -> staff.save(null, new Event.Flagged(payment(id).payer(), Flag.MULE, false)));
        cluster.ask(node -> node.controls().raiseFormat());
        cluster.runFor(ofSeconds(1));
        assertThat(cluster.decide(cluster.leader(), payment("A")).reasons()).isEmpty();

        staff.save(null, hold);

        assertThat(cluster.decide(cluster.leader(), payment("B")).reasons()).containsExactly(Reason.FROM_MULE);
    }

    private static Witness.First saved(SimulatedCluster cluster, String id) {
        cluster.decide(cluster.leader(), payment(id));
        return cluster.witness.first(Name.of(id)).orElseThrow();
    }

    private static SimulatedCluster sevenNodes() {
        return new SimulatedCluster(1, _ -> new Shape(7, 0, 12, ofMillis(300), ofMinutes(10)));
    }

    private static Event onCase(String id, Action.Verb verb) {
        return new Event.Acted(new Action(Action.Target.CASE, Name.of(id), verb, "ana", 1, "", 0, 0));
    }

    private static Transfer payment(String id) {
        return new Transfer(Name.of(id), Name.of("PAYER OF " + id), PAYEE, 1000, 1, false, null);
    }

    /** Like a second report of its transfer, it raises no alert. */
    private static Event report(Witness.First first, String by, boolean isOfBank, boolean joinsPayeesCase) {
        var caseId = Alert.ofReport(first.transfer(), first.position(), joinsPayeesCase)
                .caseId();
        return new Event.Acted(Action.reporting(first.transfer(), first.position(), by, 1, "a scam")
                .counting(new Action.Report(first.transfer().payee(), caseId, isOfBank), null));
    }

    /** Follows saved transfers closely, so that it races the next ones' checks. */
    private static final class Casework {
        private static final List<String> BANKS = List.of("north", "south");

        private final SimulatedCluster cluster;
        private final Scheduler scheduler;
        private final List<String> cases = new ArrayList<>();
        private int left = 120;

        Casework(SimulatedCluster cluster) {
            this.cluster = cluster;
            this.scheduler = cluster.scheduler;
        }

        void begin() {
            send(Graded.change(Graded.DEFAULTS));
            cluster.witness.onSaved = cluster.witness.onSaved.andThen(saved -> {
                if (saved.event() instanceof Event.Live && scheduler.chance(0.5) && left-- > 0) {
                    scheduler.after(
                            0, () -> send(anyEvent(scheduler.pick(List.copyOf(cluster.witness.byPosition.values())))));
                }
            });
        }

        private Event anyEvent(Witness.First any) {
            var payee = any.transfer().payee();
            return switch (scheduler.random.nextInt(cases.isEmpty() ? 7 : 10)) {
                case 0 ->
                    Graded.change(Graded.anyRules(scheduler.random, 50, 800)
                            .with(Graded.anyReasonRules(scheduler.random, 1000, Subject.HUB)));
                case 1 -> new Event.Account(payee, null, scheduler.pick(BANKS), null);
                case 2, 3 -> new Event.Flagged(payee, Flag.TRUSTED, scheduler.chance(0.1));
                case 4, 5, 6 -> {
                    boolean isOfBank = scheduler.chance(0.8);
                    boolean joinsPayeesCase = scheduler.chance(0.7);
                    cases.add(Alert.ofReport(any.transfer(), any.position(), joinsPayeesCase)
                            .caseId());
                    yield report(any, isOfBank ? scheduler.pick(BANKS) : "ana", isOfBank, joinsPayeesCase);
                }
                default -> {
                    var verb =
                            scheduler.pick(List.of(Action.Verb.CONFIRM, Action.Verb.FALSE_ALARM, Action.Verb.REOPEN));
                    yield onCase(scheduler.pick(cases), verb);
                }
            };
        }

        private void send(Event event) {
            cluster.clients.save(scheduler.pick(cluster.hosts), null, List.of(event));
        }
    }
}
