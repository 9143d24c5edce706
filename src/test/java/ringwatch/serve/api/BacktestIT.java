package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.tree;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.Blueprint;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.serve.backtest.Backtests;
import ringwatch.tools.audit.Records;
import ringwatch.tools.cli.LocalCluster;
import ringwatch.tools.cli.Main;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;
import ringwatch.tools.oracle.Oracle;
import tools.jackson.databind.JsonNode;

/** Backtests of generated history and live traffic on a real cluster, held against an oracle for each set of rules. */
class BacktestIT {
    private static final String SEED = "5";
    private static final String SCALE = "0.000002";
    /** The planted rings of the first two thousands run through exempt hubs, and the third's does not. */
    private static final int LIVE = 3_000;

    private static final Meridian MERIDIAN = new Meridian(Long.parseLong(SEED), Double.parseDouble(SCALE));
    private static final Rules IN_FORCE = Rules.ofNewCluster(Blueprint.DEFAULT_CURRENCY);
    private static final Rules TRIED = IN_FORCE.with(Rules.Field.POLICY, 0)
            .with(Rules.Field.RING_WINDOW, TimeUnit.DAYS.toMicros(30))
            .with(Rules.Field.FLOW_WINDOW, TimeUnit.DAYS.toMicros(7))
            .with(Rules.Field.FLOW_MIN_LEGS, 3)
            .with(Rules.Field.RING_SKIPS_EXEMPT, 1);
    private static final Map<String, Oracle> ORACLES = new HashMap<>();

    private static LocalCluster cluster;
    private static Caller analyst;
    /** The transfers, in the order of their positions. */
    private static List<Saved> saved;

    @BeforeAll
    static void up(@TempDir Path scratch) throws Exception {
        cluster = LocalCluster.up(scratch, 5);
        // The token takes the position that the oracles need for their rules.
        analyst = Caller.adminAt(cluster, 0).as("analyst", "ann");
        var data = scratch.resolve("data");
        Main.commandLine()
                .execute(
                        "generate",
                        data.toString(),
                        "--seed",
                        SEED,
                        "--scale",
                        SCALE,
                        "--live",
                        "" + LIVE,
                        "--only",
                        "live");
        cluster.run("generate", "--seed", SEED, "--scale", SCALE).succeeded();
        cluster.run("submit", data.resolve("live.csv")).succeeded();
        var records = new Records(cluster.client(), Blueprint.DEFAULT_CURRENCY);
        assertThat(records.settledTotals(Duration.ofMinutes(2)).settled()).isTrue();
        saved = readBack(records);
        ORACLES.put("in_force", oracleUnder(IN_FORCE));
        ORACLES.put("tried", oracleUnder(TRIED));
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    @Test
    void theCommandCountsWhatTheOraclesFindAndChangesNothing() throws Exception {
        var before = state();

        var report = backtest("--all", "--json").succeeded().jsonLines().getFirst();

        assertThat(report.required("transfers").asInt()).isEqualTo(saved.size());
        ORACLES.forEach((side, oracle) -> {
            var due =
                    saved.stream().map(each -> oracle.reasons(each.position())).toList();
            for (var reason :
                    List.of(Reason.RING, Reason.MULE, Reason.NEAR_MULE, Reason.HIGH_RISK_FLOW, Reason.PASS_THROUGH)) {
                long strong = report.at("/" + side + "/reasons/" + reason.label() + "/count")
                        .asLong();
                long weak = report.at("/" + side + "/weak_reasons/" + reason.label() + "/count")
                        .asLong();
                assertThat(strong)
                        .as("%s strong %s", side, reason)
                        .isEqualTo(saved.stream()
                                .filter(each -> strongReasons(oracle, each).contains(reason))
                                .count());
                assertThat(strong + weak)
                        .as("%s %s", side, reason)
                        .isPositive()
                        .isEqualTo(
                                due.stream().filter(all -> all.contains(reason)).count());
            }
            assertThat(report.at("/" + side + "/decisions/approve/count").asLong())
                    .isEqualTo(saved.size() - stopped(oracle, saved));
        });
        assertThat(report.at("/tried/reasons")).isNotEqualTo(report.at("/in_force/reasons"));
        assertThat(state()).isEqualTo(before);
    }

    @Test
    void eachRecentTransferGetsTheOraclesReasons() {
        var open = new ArrayList<>(saved.subList(saved.size() - Backtests.MAX_POSITIONS, saved.size()).stream()
                .map(Saved::position)
                .toList());
        while (!open.isEmpty()) {
            var step = analyst.post("/v1/backtest", """
                    {'positions':%s,'ring_window':'P30D','flow_window':'P7D','flow_min_legs':3,
                     'ring_skips_exempt':true,'policy':'strict'}""".formatted(open)).ok();
            for (var item : step.required("items")) {
                long position = item.required("position").asLong();
                assertThat(open.remove(position)).isTrue();
                ORACLES.forEach((side, oracle) -> assertThat(item.required(side).findValuesAsString("kind"))
                        .as("%s", item)
                        .isEqualTo(oracle.reasons(position).stream()
                                .map(Reason::label)
                                .toList()));
            }
            assertThat(step.required("left")).isEqualTo(tree(open.toString()));
        }
    }

    @Test
    void theBusyAccountsAreThoseWithMoreTransfersThanTheLimit() {
        var some = saved.subList(saved.size() - 100, saved.size());

        var items = new ArrayList<JsonNode>();
        var left = tree(some.stream().map(Saved::position).toList().toString());
        while (!left.isEmpty()) {
            var step = analyst.post(
                            "/v1/backtest", "{'positions':%s,'busy_limit':12,'busy_window':'P30D'}".formatted(left))
                    .ok();
            step.required("items").forEach(items::add);
            left = step.required("left");
        }
        items.sort(Comparator.comparingLong(item -> item.required("position").asLong()));

        for (int i = 0; i < some.size(); i++) {
            var judged = some.get(i);
            assertThat(items.get(i).at("/tried/busy")).map(JsonNode::asString).isEqualTo(busy(judged, 0));
            assertThat(items.get(i).at("/tried/busy_at_amount"))
                    .map(JsonNode::asString)
                    .isEqualTo(busy(judged, transfer(judged).amountMinor()));
        }
        assertThat(items).map(item -> item.at("/tried/busy_at_amount").size()).contains(0, 1, 2);
    }

    @Test
    void knownFraudIsJudgedUnderEachSetting(@TempDir Path scratch) throws Exception {
        var known = saved.subList(saved.size() - 500, saved.size());
        var file = Files.write(
                scratch.resolve("fraud.csv"),
                Stream.concat(
                                Stream.of("id", "never sent"),
                                known.stream().map(each -> transfer(each).id().toString()))
                        .toList());

        var run = cluster.run(
                "backtest", "--sample", 10, "--busy-limit", 20, "--strong-min-amount", 100, "--fraud", file, "--json");

        assertThat(run.status()).isOne();
        assertThat(run.err()).contains("fraud.csv:2: no saved transfer has the id");
        var fraud = run.jsonLines().getFirst().required("fraud");
        assertThat(fraud.required("transfers").asInt()).isEqualTo(500);
        var lenient = IN_FORCE.with(Rules.Field.BUSY_LIMIT, 20);
        Map.of(
                        "/in_force",
                        IN_FORCE,
                        "/tried",
                        lenient.with(Rules.Field.STRONG_MIN_AMOUNT, 10_000),
                        "/alone/busy_limit",
                        lenient,
                        "/alone/strong_min_amount",
                        IN_FORCE.with(Rules.Field.STRONG_MIN_AMOUNT, 10_000))
                .forEach((path, rules) -> assertThat(fraud.at(path + "/stopped").asLong())
                        .as(path)
                        .isPositive()
                        .isEqualTo(stopped(oracleUnder(rules), known)));
    }

    @Test
    void aSampleIsShownAsATable() throws Exception {
        long from = saved.getFirst().position();

        assertThat(backtest("--from", from, "--to", from + 999, "--sample", 100)
                        .succeeded()
                        .out())
                .startsWith("Judged 100 transfers: those at a sample of 100 positions")
                .containsPattern("ring_window +none +PT720H")
                .contains("Strong alerts by account");
    }

    @Test
    void mistakesAreNamed() throws Exception {
        assertThat(cluster.run("backtest", "--ring-window", "week").err()).contains("ring_window", "ISO 8601");
        assertThat(cluster.run("backtest", "--to", 2).err()).contains("Found no transfer");
        var tooMany = LongStream.rangeClosed(1, 1_001).boxed().toList().toString();
        for (var positions : List.of("null", "[]", "[0]", "[1.5]", "['1']", "[999999999]", tooMany)) {
            analyst.post("/v1/backtest", "{'positions':" + positions + "}").isProblem(400, "positions: ");
        }
    }

    private static LocalCluster.Result backtest(Object... more) throws Exception {
        var rules =
                "--ring-window P30D --flow-window P7D --flow-min-legs 3 --ring-skips-exempt --policy strict".split(" ");
        return cluster.run(
                "backtest", Stream.concat(Stream.of(rules), Stream.of(more)).toArray());
    }

    private static Transfer transfer(Saved payment) {
        return ((Event.Payment) payment.event()).transfer();
    }

    private static List<String> busy(Saved judged, long amountMinor) {
        var own = transfer(judged);
        var counted = saved.stream()
                .filter(each -> each.position() < judged.position())
                .map(BacktestIT::transfer)
                .filter(other -> other.isLeg() && 2 * other.amountMinor() >= amountMinor)
                .filter(other -> Math.abs(other.timeMicros() - own.timeMicros()) <= TimeUnit.DAYS.toMicros(30))
                .flatMap(other -> Stream.of(other.payer(), other.payee()))
                .toList();
        return Stream.of(own.payer(), own.payee())
                .distinct()
                .filter(account -> Collections.frequency(counted, account) > 12)
                .map(Name::toString)
                .toList();
    }

    private static List<Reason> strongReasons(Oracle oracle, Saved judged) {
        return oracle.reasons(judged.position()).stream()
                .filter(reason -> oracle.isStrong(judged.position(), reason))
                .toList();
    }

    private static long stopped(Oracle oracle, List<Saved> transfers) {
        return transfers.stream()
                .filter(each -> !strongReasons(oracle, each).isEmpty())
                .count();
    }

    private static List<JsonNode> state() {
        return Stream.of("/v1/committed", "/v1/totals", "/v1/rules", "/v1/cases?limit=10000")
                .map(path -> analyst.get(path).ok())
                .toList();
    }

    private static List<Saved> readBack(Records records) {
        var ids = Stream.concat(
                        LongStream.range(0, MERIDIAN.size(Part.HISTORY)).mapToObj(MERIDIAN::history),
                        LongStream.range(0, LIVE).mapToObj(MERIDIAN::live))
                .map(Transfer::id)
                .distinct();
        return ids.gather(Gatherers.mapConcurrent(64, id -> records.transfer(id).orElseThrow()))
                .sorted(Comparator.comparingLong(Saved::position))
                .toList();
    }

    /** All reference data lies below the first transfer, so its own order does not matter. */
    private static Oracle oracleUnder(Rules rules) {
        var oracle = new Oracle();
        long position = 0;
        for (var event : MERIDIAN.events()
                .filter(each -> !(each instanceof Event.Payment))
                .toList()) {
            oracle.add(new Saved(++position, event));
        }
        oracle.add(new Saved(++position, new Event.RulesChanged(rules, List.of(Rules.Field.values()))));
        saved.forEach(oracle::add);
        return oracle;
    }
}
