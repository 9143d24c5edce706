package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.pipeline.check.Graded;
import ringwatch.serve.backtest.Backtests;
import ringwatch.serve.backtest.Backtests.Judged;
import ringwatch.serve.backtest.Backtests.Result;
import ringwatch.serve.query.Read;
import ringwatch.tools.oracle.Oracle;

/** Steps of backtests on a simulated cluster, whose checkers watch the live decisions meanwhile. */
class BacktestTest {
    private static final Event.RulesChanged CHANGE =
            new Event.RulesChanged(new Rules(0, 25, 20, 3, true), List.of(Rules.Field.values()));

    @Test
    void everyOutcomeAgreesWithTheOracleWhileFlagsAndCountriesComeAndGo() {
        var seen = new ArrayList<Reason>();
        for (long seed = 0; seed < 12; seed++) {
            var cluster = SimulatedCluster.withSeed(seed);
            for (var host : cluster.hosts.subList(0, 3)) {
                cluster.keepBusyFor(ofMillis(400));
                cluster.runFor(ofMillis(300));
                long through = cluster.witness.announcedThrough();

                var result = found(step(cluster, host, through));

                assertThat(result.judged())
                        .as("seed %d", seed)
                        .allMatch(judged ->
                                judged.inForce().finished() && judged.tried().finished())
                        .extracting(Judged::position)
                        .isEqualTo(cluster.witness.firsts.values().stream()
                                .map(Witness.First::position)
                                .filter(position -> position <= through)
                                .toList());
                compareWithOracles(cluster, result);
                result.judged().forEach(judged -> seen.addAll(kinds(judged.tried())));
            }
            cluster.healAndCheck();
        }
        assertThat(seen).contains(Reason.RING, Reason.MULE, Reason.NEAR_MULE, Reason.HIGH_RISK_FLOW);
    }

    @Test
    void gradedRulesAreTriedWithTheRejectionsOfEachTransfersOwnTime() {
        var seen = new ArrayList<String>();
        for (long seed = 0; seed < 12; seed++) {
            var cluster = SimulatedCluster.withSeed(seed);
            var tried = Graded.DEFAULTS.with(Rules.Field.BUSY_LIMIT, seed).with(Rules.Field.MULE_MONEY, 800);
            GradedPolicyTest.changeAndReject(cluster);
            Stream.of(1, 2).forEach(_ -> cluster.keepBusyFor(ofMillis(500)));
            cluster.runFor(ofSeconds(1));

            var change = new Event.RulesChanged(tried, Rules.Field.ALL);
            var result = found(step(cluster, cluster.leader(), cluster.witness.announcedThrough(), change));

            compareWithOracles(cluster, result, tried);
            result.judged()
                    .forEach(judged ->
                            judged.tried().findings().forEach(one -> seen.add(one.strength() + " " + one.kind())));
        }
        assertThat(seen).contains("strong RING", "weak RING", "strong NEAR_MULE", "weak NEAR_MULE");
    }

    @Test
    void itNeedsNoLoopThatLiveChecksOrPeopleUseOnAnyNode() {
        var cluster = settledAfterWork();
        for (var host : cluster.hosts) {
            cluster.faults.stall(host, "check", Nanos.seconds(20));
            cluster.faults.stall(host, "slow", Nanos.seconds(20));
            cluster.faults.stall(host, "query", Nanos.seconds(20));
        }

        var result = found(step(cluster, cluster.leader(), cluster.witness.announcedThrough()));

        assertThat(result.judged())
                .hasSize(cluster.witness.firsts.size())
                .allMatch(
                        judged -> judged.inForce().finished() && judged.tried().finished());
    }

    @Test
    void aSearchThatGetsNoAnswersIsUnfinishedAndTheRestIsLeft() {
        var cluster = settledAfterWork();
        cluster.scheduler.after(
                Nanos.millis(20),
                () -> cluster.followers().forEach(host -> cluster.faults.stall(host, "background", Nanos.seconds(20))));

        var result = found(step(cluster, cluster.leader(), cluster.witness.announcedThrough()));

        assertThat(result.judged()).anyMatch(judged -> !judged.inForce().finished());
        assertThat(result.left())
                .isNotEmpty()
                .hasSize(cluster.witness.firsts.size() - result.judged().size());
        compareWithOracles(cluster, result);
    }

    @Test
    void aNodeRefusesWhatIsNotSavedAndWhatItCannotRead() {
        var cluster = settledAfterWork();
        long through = cluster.witness.announcedThrough();
        assertThat(step(cluster, cluster.leader(), through + 1)).isInstanceOf(Read.Missing.class);

        cluster.followers().forEach(host -> cluster.faults.stall(host, "background", Nanos.seconds(20)));

        assertThat(step(cluster, cluster.leader(), through)).isInstanceOf(Read.Unavailable.class);
    }

    @Test
    void aBacktestGivesItsMemoryUpWhenTheNodeNeedsItAndGoesOnLater() {
        var cluster = settledAfterWork();
        var host = cluster.leader();
        var heap = host.machine().heap();
        long through = cluster.witness.announcedThrough();
        long free = heap.freeBytes();
        compareWithOracles(cluster, found(step(cluster, host, through)));
        assertThat(heap.freeBytes()).isLessThan(free);

        var others = new HeapAccount.Holding(heap);
        others.resize(free - heap.bytes() / 10);
        cluster.runFor(ofSeconds(1));
        assertThat(step(cluster, host, through))
                .isInstanceOfSatisfying(
                        Read.Unavailable.class,
                        refusal -> assertThat(refusal.cause()).contains("no memory"));

        others.resize(0);
        cluster.runFor(ofSeconds(12));
        assertThat(heap.freeBytes()).isGreaterThanOrEqualTo(free);
        compareWithOracles(cluster, found(step(cluster, host, through)));
    }

    private static SimulatedCluster settledAfterWork() {
        var cluster = SimulatedCluster.withSeed(3);
        Stream.of(1, 2, 3).forEach(_ -> cluster.keepBusyFor(ofMillis(500)));
        cluster.runFor(ofSeconds(2));
        return cluster;
    }

    private static Read<Result> step(SimulatedCluster cluster, Host host, long through) {
        return step(cluster, host, through, CHANGE);
    }

    private static Read<Result> step(SimulatedCluster cluster, Host host, long through, Event.RulesChanged change) {
        assertThat(through).isBetween(1L, (long) Backtests.MAX_POSITIONS);
        var answers = new ArrayList<Read<Result>>();
        host.call(
                node -> node.backtests()
                        .step(LongStream.rangeClosed(1, through).toArray(), change, Currency.getInstance("EUR")),
                answer -> answers.add(answer.orElseThrow()));
        cluster.runUntil("the step ends", () -> !answers.isEmpty());
        return answers.getFirst();
    }

    private static Result found(Read<Result> read) {
        assertThat(read).isInstanceOf(Read.Found.class);
        return ((Read.Found<Result>) read).value();
    }

    private static void compareWithOracles(SimulatedCluster cluster, Result result) {
        compareWithOracles(
                cluster, result, CHANGE.values().with(result.inForce().reasonRules()));
    }

    private static void compareWithOracles(SimulatedCluster cluster, Result result, Rules triedRules) {
        var inForce = oracleUnder(cluster, result.inForce());
        var tried = oracleUnder(cluster, triedRules);
        for (var judged : result.judged()) {
            compare(inForce, judged.position(), judged.inForce());
            compare(tried, judged.position(), judged.tried());
        }
    }

    /** The oracle's positions are one higher, to make room for the rules. Evidence is moved likewise. */
    private static void compare(Oracle oracle, long position, Backtests.Outcome outcome) {
        if (outcome.finished()) {
            assertThat(kinds(outcome)).as("at %d", position).isEqualTo(oracle.reasons(position + 1));
        }
        for (var found : outcome.findings()) {
            long highest = found.transfers().isEmpty() ? 0 : found.highestPosition() + 1;
            var moved = new Evidence(
                    found.kind(), found.transfers(), found.accounts(), found.links(), highest, found.weak());
            assertThat(oracle.fault(position + 1, moved)).as("at %d", position).isEmpty();
        }
    }

    /** What was saved, as if these rules had held from the start. */
    private static Oracle oracleUnder(SimulatedCluster cluster, Rules rules) {
        var oracle = new Oracle();
        oracle.add(new Saved(1, new Event.RulesChanged(rules, List.of(Rules.Field.values()))));
        cluster.witness.saved.stream()
                .filter(saved -> !(saved.event() instanceof Event.RulesChanged))
                .filter(saved -> !cluster.witness.resends.contains(saved.position()))
                .forEach(saved -> oracle.add(new Saved(saved.position() + 1, moved(saved.event()))));
        return oracle;
    }

    private static Event moved(Event event) {
        return event instanceof Event.Acted(var action) && action.transferPosition() > 0
                ? new Event.Acted(action.forTransferAt(action.transferPosition() + 1))
                : event;
    }

    private static List<Reason> kinds(Backtests.Outcome outcome) {
        return outcome.findings().stream().map(Evidence::kind).toList();
    }
}
