package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.tools.cli.LocalCluster;
import tools.jackson.databind.JsonNode;

/** Payments from mules and to reported payees, trusted accounts, and what each reason does, as users meet them. */
class ReasonsIT {
    private static final int NODES = 7;

    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Caller admin;
    private static Caller ana;
    private static Caller north;
    private static Caller south;
    private static Caller pilot;
    private static int payments;

    @BeforeAll
    static void start() throws Exception {
        cluster = LocalCluster.up(scratch, NODES);
        admin = Caller.adminAt(cluster, 0);
        ana = Caller.adminAt(cluster, 1).as("analyst", "ana");
        north = Caller.adminAt(cluster, 2).as("bank", "north");
        south = Caller.adminAt(cluster, 3).as("bank", "south");
        pilot = Caller.adminAt(cluster, 4).as("bank", "pilot");
        admin.as("bank", "watcher");
        admin.post("/v1/rules", """
                {'banks':{'pilot':{'actions':{'ring':'review','from_mule':'watch','near_mule':'watch','reported':'off'},
                 'min_amounts':{'mule':'50'}},'watcher':{'actions':{'ring':'watch'}}}}""").ok();
    }

    @AfterAll
    static void auditAndStop() throws Exception {
        try (var closed = cluster) {
            closed.run("audit").succeeded();
        }
    }

    @Test
    void aMulesPaymentIsHeldInTheMulesCaseEvenToAnExemptPayee() {
        flag("MULE1", "mule");
        flag("PROVIDER", "exempt");
        var to = pay(north, "VICTIM1", "MULE1");

        var from = pay(north, "MULE1", "PROVIDER");

        assertThat(inBrief(from)).isEqualTo("hold [from_mule] [] []");
        assertThat(caseOf("north", from)).isEqualTo(caseOf("north", to));
        assertThat(exhibitOf("north", from).get("summary").asString())
                .contains("sent by MULE1, which was flagged as a mule");
        assertThat(inBrief(pay(north, "MULE1", "MULE1"))).isEqualTo("hold [mule, from_mule] [] []");
    }

    @Test
    void aBanksOwnRulesHoldOnlyInItsIdSpace() {
        flag("MULE2", "mule");

        var watched = pay(pilot, "MULE2", "FRIEND2");

        assertThat(inBrief(watched)).isEqualTo("approve [] [near_mule, from_mule] []");
        assertThat(exhibitOf("pilot", watched).get("watched").asBoolean()).isTrue();
        assertThat(inBrief(pay(north, "MULE2", "FRIEND2"))).isEqualTo("hold [near_mule, from_mule] [] []");
        var small = pilot.submit(transfer("small", "VICTIM2", "MULE2", "49.99")).ok();
        assertThat(inBrief(small)).isEqualTo("approve [] [] [mule]");
        assertThat(inBrief(pilot.submit(transfer("enough", "VICTIM2", "MULE2", "50"))
                        .ok()))
                .isEqualTo("hold [mule] [] []");
        assertThat(inBrief(ring(pilot, "P1", "P2", "P3"))).isEqualTo("review [ring] [] []");
        assertThat(inBrief(ring(north, "N1", "N2", "N3"))).isEqualTo("hold [ring] [] []");
    }

    @Test
    void aWatchedCaseIsNoObjectionToAReleaseUntilItHasANote() {
        var watcher = admin.as("bank", "watcher");
        flag("W2", "mule");
        var held = pathOf("watcher", pay(watcher, "W1", "W2")) + "/file";
        pay(watcher, "W2", "W3");
        var ringCase = caseOf("watcher", pay(watcher, "W3", "W1"));
        act(ringCase, "take").ok();
        assertThat(ana.get(held).ok().get("cited_by").findValuesAsString("case"))
                .contains(ringCase);
        assertThat(ana.get(held).ok().get("objections")).isEmpty();

        act(ringCase, "note").ok();

        assertThat(ana.get(held).ok().get("objections").findValuesAsString("case"))
                .containsExactly(ringCase);
    }

    @Test
    void eachReasonsActionIsASettingOfItsOwn() {
        admin.post("/v1/rules", "{'actions':{'high_risk_flow':'watch'}}").ok();
        admin.post("/v1/rules", "{'actions':{'pass_through':'watch'}}").ok();

        admin.post("/v1/rules", "{'actions':{'high_risk_flow':'hold'}}").isProblem(428, "actions.high_risk_flow");
        admin.post("/v1/rules", "{'banks':{}}").isProblem(428, "banks");
        assertThat(admin.get("/v1/rules").ok().get("actions")).isEqualTo(Caller.tree("""
                {'ring':'hold','mule':'hold','near_mule':'review','high_risk_flow':'watch','from_mule':'hold',
                 'reported':'review','pass_through':'watch'}"""));
    }

    @Test
    void oneBanksReportsAreNotEnoughButTwoBanksAreUntilAFalseAlarm() {
        var caseId = report(north, pay(north, "V1", "SCAM"));
        assertThat(report(north, pay(north, "V2", "SCAM"))).isEqualTo(caseId);
        var third = pay(south, "V3", "SCAM");
        assertThat(inBrief(third)).isEqualTo("approve [] [] []");
        assertThat(report(south, third)).isEqualTo(caseId);

        var stopped = pay(north, "V4", "SCAM");

        assertThat(inBrief(stopped)).isEqualTo("review [reported] [] []");
        assertThat(caseOf("north", stopped)).isEqualTo(caseId);
        assertThat(exhibitOf("north", stopped).get("transfers")).hasSize(2);
        assertThat(inBrief(pay(pilot, "V5", "SCAM"))).isEqualTo("approve [] [] []");
        act(caseId, "false_alarm").ok();
        assertThat(inBrief(pay(north, "V6", "SCAM"))).isEqualTo("approve [] [] []");
        act(caseId, "reopen").ok();
        assertThat(inBrief(pay(north, "V7", "SCAM"))).isEqualTo("review [reported] [] []");
    }

    @Test
    void aReportIsEnoughOnceConfirmedThoughItsBankHasReportedAgain() {
        var caseId = report(north, pay(north, "V1", "CONFIRMED"));
        var second = pay(north, "V2", "CONFIRMED");
        act(caseId, "confirm").ok();
        report(north, second);

        assertThat(inBrief(pay(south, "V3", "CONFIRMED"))).isEqualTo("review [reported] [] []");
        admin.post("/v1/flags", "{'subject':'CONFIRMED','flag':'exempt'}").isProblem(409, "chose report");
        var seen = ana.get("/v1/neighbours?kind=account&id=CONFIRMED").ok().get("seen");
        ana.post("/v1/accounts/CONFIRMED/actions", "{'action':'exempt','why':'x','seen':%s}".formatted(seen))
                .ok();
        assertThat(inBrief(pay(south, "V4", "CONFIRMED"))).isEqualTo("approve [] [] []");
    }

    @Test
    void thePayeesBankOrAnAnalystIsEnoughAloneAlsoAsASecondReporterOfOnePayment() {
        admin.post("/v1/accounts", "{'account':'OURS','bank':'north'}").ok();
        report(north, pay(north, "V1", "OURS"));
        var first = pay(north, "V1", "THEIRS");
        var caseId = report(north, first);
        assertThat(inBrief(pay(south, "V2", "THEIRS"))).isEqualTo("approve [] [] []");

        for (int time = 0; time < 2; time++) {
            ana.post(pathOf("north", first) + "/report", "{'why':'a scam'}").ok();
        }

        assertThat(ana.get("/v1/cases/" + caseId).ok().get("alerts")).hasSize(1);
        assertThat(ana.get(pathOf("north", first) + "/file").ok().get("actions"))
                .hasSize(2);
        assertThat(inBrief(pay(south, "V3", "THEIRS"))).isEqualTo("review [reported] [] []");
        assertThat(inBrief(pay(south, "V3", "OURS"))).isEqualTo("review [reported] [] []");
    }

    @Test
    void aFalseAlarmCannotEndAReportThatItLeavesOpen() {
        var caseId = report(north, pay(north, "V1", "LATE"));
        var seen = ana.get("/v1/cases/" + caseId + "/file").ok().get("seen");
        report(south, pay(south, "V2", "LATE"));

        ana.post("/v1/cases/" + caseId + "/actions", "{'action':'false_alarm','why':'x','seen':%s}".formatted(seen))
                .isProblem(409, "has been reported since");

        assertThat(inBrief(pay(north, "V3", "LATE"))).isEqualTo("review [reported] [] []");
    }

    @Test
    void aRingOfTrustedAccountsIsWeakAndSaysWhy() {
        Stream.of("T1", "T2", "T3").forEach(account -> flag(account, "trusted"));

        var own = ring(north, "T1", "T2", "T3");

        assertThat(inBrief(own)).isEqualTo("approve [] [] [ring]");
        assertThat(exhibitOf("north", own).get("why_strength").asString()).contains("accounts were trusted");
        assertThat(ana.get("/v1/accounts/T1").ok().get("flags").toString()).isEqualTo("[\"trusted\"]");
        assertThat(inBrief(ring(north, "T1", "STRANGER", "T3"))).isEqualTo("hold [ring] [] []");
    }

    @Test
    void aBacktestTriesWhatTheReasonsDo() throws Exception {
        flag("MULE3", "mule");
        flag("SHOP3", "exempt");
        var position = pay(north, "MULE3", "SHOP3").get("position").asString();

        for (var tried : List.of(
                List.of("--actions", "{\"from_mule\":\"watch\"}", "/tried/watched_reasons/from_mule/count"),
                List.of("--min-amounts", "{\"from_mule\":100.01}", "/tried/weak_reasons/from_mule/count"),
                List.of(
                        "--banks",
                        "{\"north\":{\"actions\":{\"from_mule\":\"off\"}}}",
                        "/tried/decisions/approve/count"))) {
            var report = Caller.tree(
                    cluster.run("backtest", "--json", "--from", position, "--to", position, tried.get(0), tried.get(1))
                            .succeeded()
                            .out());
            assertThat(Stream.of("/in_force/decisions/hold/count", "/tried/decisions/approve/count", tried.get(2)))
                    .allMatch(count -> report.at(count).asInt() == 1);
        }
    }

    private static void flag(String account, String flag) {
        admin.post("/v1/flags", "{'subject':'%s','flag':'%s'}".formatted(account, flag))
                .ok();
    }

    private static JsonNode pay(Caller bank, String payer, String payee) {
        return bank.submit(transfer("T" + ++payments, payer, payee, "100")).ok();
    }

    private static JsonNode ring(Caller bank, String a, String b, String c) {
        pay(bank, a, b);
        pay(bank, b, c);
        return pay(bank, c, a);
    }

    /** Gives its case. */
    private static String report(Caller bank, JsonNode row) {
        var id = row.get("id").asString();
        bank.post("/v1/transfers/" + id + "/report", "{'why':'a scam'}").ok();
        return caseOf(bank.equals(north) ? "north" : "south", row);
    }

    private static Caller.Got act(String caseId, String verb) {
        var path = "/v1/cases/" + caseId;
        var seen = ana.get(path + "/file").ok().get("seen");
        return ana.post(path + "/actions", "{'action':'%s','why':'looked into','seen':%s}".formatted(verb, seen));
    }

    private static String pathOf(String bank, JsonNode row) {
        return "/v1/transfers/" + bank + ":" + row.get("id").asString();
    }

    private static String caseOf(String bank, JsonNode row) {
        return ana.get(pathOf(bank, row) + "/file").ok().at("/alerts/0/case").asString();
    }

    private static JsonNode exhibitOf(String bank, JsonNode row) {
        return ana.get(pathOf(bank, row) + "/alerts").ok().at("/items/0");
    }

    /** Its decision, and its reasons that stop it, are watched and are weak. */
    private static String inBrief(JsonNode row) {
        return Stream.of("reasons", "watched_reasons", "weak_reasons")
                .map(list -> row.get(list)
                        .valueStream()
                        .map(JsonNode::asString)
                        .toList()
                        .toString())
                .reduce(row.get("decision").asString(), (text, more) -> text + " " + more);
    }
}
