package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;
import static ringwatch.serve.api.Caller.tree;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.client.ClientSettings;
import ringwatch.client.FollowUps;
import ringwatch.client.RingwatchClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Banks work on their own payments and accounts, and learn nothing of the hub's work or of another bank's. */
class BanksIT extends CaseworkStory {
    private static final String ONLY_THE_HUB = "action: refused, because only the hub can release this transfer now";

    private static Caller north;
    private static Caller south;
    private static Caller east;

    @BeforeAll
    static void connect() {
        north = admin.as("bank", "north");
        south = Caller.adminAt(cluster, 3).with(admin.as("bank", "south").token());
        east = admin.as("bank", "east");
    }

    @BeforeEach
    void leaveAllToBanks() {
        admin.overwrite("/v1/rules", "{'banks_resolve':['hold','review']}").ok();
    }

    @Test
    void aBankPagesThroughItsOwnWaitingPaymentsAndResolvesThemOnce() {
        var west = admin.as("bank", "west");
        List.of("p1", "p2", "p3", "p4", "p5").forEach(id -> held(west, id, "10"));
        held(south, "p1", "10");
        west.submit(transfer("clean", "C1", "C2", "10")).ok();
        west.post("/v1/transfers/p5/outcome", "{'outcome':'settled'}").ok();

        var first = west.get("/v1/waiting?limit=3");
        assertThat(ids(first)).containsExactly("p1", "p2", "p3");
        assertThat(first.ok().at("/items/0/reasons")).isEqualTo(tree("['mule']"));
        assertThat(ids(west.get("/v1/waiting?after=" + first.ok().get("next").asString())))
                .containsExactly("p4");

        var released = act(west, "p1", "release").ok();
        act(west, "p2", "reject").ok();
        assertThat(act(west, "p1", "release").ok()).isEqualTo(released);
        act(west, "p1", "reject").isProblem(409, "waits no longer");
        act(west, "p5", "release").isProblem(409, "settled");
        act(west, "clean", "reject").isProblem(409, "neither held");
        act(west, "p3", "note").isProblem(400, "action");
        assertThat(List.of(
                        act(west, "south:p1", "reject").status(),
                        act(east, "p3", "reject").status()))
                .containsOnly(404);
        assertThat(ids(west.get("/v1/waiting"))).containsExactly("p3", "p4");
        assertThat(ids(ana.get("/v1/waiting?bank=west"))).containsExactly("west:p3", "west:p4");
        assertThat(ids(ana.get("/v1/waiting"))).containsSubsequence("west:p4", "south:p1");
        assertThat(ana.get("/v1/transfers/west:p1").ok().at("/resolution/by").asString())
                .isEqualTo("west");
        west.get("/v1/waiting?bank=south").isProblem(403, "only its own");
        west.get("/v1/waiting?after=999999999999999999").isProblem(400, "after");
    }

    @Test
    void theRuleSaysWhichDecisionsAreLeftToBanks() {
        held(north, "r1", "10");
        for (var rule : List.of("[]", "['review']")) {
            admin.overwrite("/v1/rules", "{'banks_resolve':" + rule + "}").ok();
            act(north, "r1", "release").isProblem(403, "banks_resolve");
            act(north, "r1", "reject").isProblem(403, "banks_resolve");
            assertThat(north.get("/v1/waiting").body()).contains("\"left_to_bank\":false");
        }
        for (var bad : List.of("['approve']", "['hold','hold']", "'hold'", "[7]", "{}")) {
            admin.overwrite("/v1/rules", "{'banks_resolve':" + bad + "}").isProblem(400, "banks_resolve");
        }
    }

    @Test
    void whateverStandsAgainstAReleaseGivesTheSameRefusal() throws Exception {
        var ids = List.of("note", "account", "case", "taken", "fraud", "payer", "own");
        ids.forEach(id -> held(north, id, "10"));
        ana.post("/v1/transfers/north:note/actions", "{'action':'note','why':'A secret'}")
                .ok();
        ana.post("/v1/accounts/FROM-account/actions", "{'action':'note','why':'A secret'}")
                .ok();
        ana.post(casePath("case") + "/actions", "{'action':'note','why':'A secret'}")
                .ok();
        ana.post(casePath("taken") + "/actions", "{'action':'take'}").ok();
        confirm(ana, casePath("fraud"));
        admin.post("/v1/flags", "{'subject':'FROM-payer','flag':'mule'}").ok();
        admin.as("analyst", "north")
                .post("/v1/transfers/north:own/actions", "{'action':'note','why':'A namesake'}")
                .ok();
        var file = ana.get("/v1/transfers/north:fraud/file").ok();
        var despite = ana.post("/v1/transfers/north:fraud/actions", action("release", file.get("seen")))
                .json()
                .get("despite");

        var refusals = ids.stream()
                .map(id -> north.post(
                        "/v1/transfers/" + id + "/actions",
                        "{'action':'release','why':'Ours','seen':%s,'despite':%s}"
                                .formatted(file.get("seen"), despite)))
                .toList();

        assertThat(refusals.stream().map(Caller.Got::body).distinct()).hasSize(1);
        refusals.getFirst().isProblem(409, ONLY_THE_HUB);
        ids.forEach(id -> act(north, id, "reject").ok());
    }

    @Test
    void itPassesNoSecondApprovalAndAsksForNone() {
        var eve = admin.as("admin", "eve");
        held(north, "large", "1000");
        held(north, "small", "999.99");
        admin.overwrite("/v1/rules", "{'second_approval_from':1000}").ok();
        try {
            act(north, "large", "release").isProblem(409, ONLY_THE_HUB);
            act(north, "small", "release").ok();
            assertThat(ids(ana.get("/v1/approvals"))).isEmpty();
        } finally {
            var request = admin.overwrite("/v1/rules", "{'second_approval_from':null}")
                    .json();
            eve.post("/v1/approvals/" + request.get("id").asString(), "{'approve':true}")
                    .ok();
        }
    }

    @Test
    void aBankFlagsOnlyItsOwnAccountsAndOnlyAsMules() {
        open("OURS", "north");
        open("OURS2", "north");
        open("THEIRS", "south");
        open("OURSHOP", "north");
        admin.post("/v1/flags", "{'subject':'OURSHOP','flag':'exempt'}").ok();
        admin.post("/v1/flags", "{'subject':'THEIRS','flag':'mule'}").ok();
        admin.overwrite("/v1/flags", "{'subject':'THEIRS','flag':'mule','remove':true}")
                .ok();

        north.post("/v1/flags", "{'subject':'ours','flag':'mule'}").ok();
        var refusals = Stream.of(
                        "'THEIRS','flag':'mule'",
                        "'NOBODYS','flag':'mule'",
                        "'OURSHOP','flag':'mule'",
                        "'OURS','flag':'mule','remove':true",
                        "'OURS','flag':'exempt'",
                        "'OURS','flag':'trusted'",
                        "'email:a@b.example','flag':'exempt'")
                .map(row -> north.post("/v1/flags", "{'subject':" + row + "}"))
                .toList();
        var lines =
                north.overwrite("/v1/flags", "{'subject':'THEIRS','flag':'mule'}\n{'subject':'OURS2','flag':'mule'}");

        assertThat(refusals.stream().map(Caller.Got::body).distinct()).hasSize(1);
        refusals.getFirst().isProblem(404, "subject");
        assertThat(lines.statuses()).containsExactly(404, 200);
        assertThat(Stream.of("OURS", "OURS2", "THEIRS")
                        .map(account -> ana.get("/v1/accounts/" + account).ok().get("flags")))
                .containsExactly(tree("['mule']"), tree("['mule']"), tree("[]"));
    }

    @Test
    void aBankReportsWhatItReceivedWhichStopsTheNextPayment() {
        open("SCAM", "south");
        north.submit(transfer("v1", "VICTIM1", "SCAM", "500")).ok();
        north.submit(transfer("v2", "VICTIM1", "ELSEWHERE", "500")).ok();

        var refusals = List.of(
                report(east, "v1", "north"),
                report(south, "v2", "north"),
                report(south, "none", "north"),
                report(south, "v1", "nobank"));
        assertThat(refusals.stream().map(Caller.Got::body).distinct()).hasSize(1);
        refusals.getFirst().isProblem(404, "no such payment");

        var reported = report(south, "v1", "north").ok();
        assertThat(reported.get("transfer").asString()).isEqualTo("v1");
        assertThat(report(south, "v1", "north").ok()).isEqualTo(reported);
        assertThat(east.submit(transfer("v3", "VICTIM2", "SCAM", "500")).ok().get("reasons"))
                .isEqualTo(tree("['reported']"));
    }

    @Test
    void onlyTheBanksWhereReportedMoneyRestsHearOfIt() {
        var passed = admin.as("bank", "passed");
        var last = admin.as("bank", "last");
        open("HOP2", "passed");
        open("HOP3", "last");
        north.submit(timed("t1", "ROBBED", "HOP1", "900", "10:00")).ok();
        south.submit(timed("t2", "HOP1", "HOP2", "400", "10:01")).ok();
        south.submit(timed("t3", "HOP2", "HOP3", "700", "10:02")).ok();

        report(north, "t1", "north").ok();

        var items = last.get("/v1/account-alerts").ok().get("items");
        assertThat(items).hasSize(1);
        assertThat(((ObjectNode) items.get(0)).without("id")).isEqualTo(tree("""
                {'kind':'report','accounts':['HOP3'],
                 'legs':[{'account':'HOP3','direction':'in','amount':'700.00','time':'2027-01-04T10:02:00.000000Z'}]}"""));
        assertThat(ids(passed.get("/v1/account-alerts"))).isEmpty();
    }

    @Test
    void aSwitchDoesAllThisWithTheClientAndTheCommand(@TempDir Path scratch) throws Exception {
        var token = admin.as("switch", "gateway").token();
        var file = Files.writeString(scratch.resolve("token"), token);
        open("EASTS", "east");
        north.submit(transfer("s0", "S1", "EASTS", "10")).ok();
        held(east, "s1", "10");
        held(east, "s2", "10");

        assertThat(cluster.run("waiting list", "--token-file", file, "--bank", "east")
                        .succeeded()
                        .out())
                .contains("\"id\":\"s1\"", "\"id\":\"s2\"");
        cluster.run("waiting release", "s1", "--why", "Asked her", "--token-file", file, "--bank", "east")
                .succeeded();
        try (var client = new RingwatchClient(
                new ClientSettings(cluster.folder().urls(), token, Optional.empty()).withBank("east"))) {
            var calls = new FollowUps(client);
            calls.reject("s2", "Not hers").join().orThrow();
            calls.flagMule("EASTS").join().orThrow();
            calls.reportReceived("north", "s0", "A scam").join().orThrow();
        }
        assertThat(east.get("/v1/resolutions").ok().findValuesAsString("action"))
                .containsExactly("release", "reject");
    }

    @Test
    void theHubSeesWhatBecameOfEachBanksAlertsAndMoney() throws Exception {
        var mid = admin.as("bank", "mid");
        held(mid, "m1", "100");
        held(mid, "m2", "20");
        held(mid, "m3", "3");
        var last = held(mid, "m4", "0.40");
        confirm(ana, "/v1/cases/" + caseOf(cluster, ana, "mid:m1"));
        ana.post("/v1/cases/" + caseOf(cluster, ana, "mid:m2") + "/actions", "{'action':'false_alarm','why':'A shop'}")
                .ok();
        act(mid, "m1", "reject").ok();
        act(mid, "m2", "release").ok();

        var line =
                "'confirmed':1,'false_alarm':1,'open':2,'held':'123.40','released':'20.00','rejected':'100.00','waiting':'3.40','ended_by_outcome':'0.00'}";
        assertThat(ana.get("/v1/report").ok().get("by_bank")).contains(tree("{'bank':'mid'," + line));
        assertThat(ana.get("/v1/report?bank=mid&from=2020-01-01").ok().get("by_reason"))
                .containsExactly(tree("{'reason':'mule'," + line));
        assertThat(Stream.of("from", "to")
                        .map(end -> ana.get("/v1/report?bank=mid&" + end + "="
                                        + last.get("decided_at").asString())
                                .ok()
                                .at("/total/held")
                                .asString()))
                .containsExactly("0.40", "123.00");
        assertThat(mid.get("/v1/waiting/total").body()).contains("\"count\":2,\"value\":\"3.40\"");
        mid.get("/v1/report").isProblem(403, "role bank");
        ana.get("/v1/report?from=soon").isProblem(400, "from");

        var first = ana.get("/v1/queue?bank=mid&limit=1").ok();
        var second = ana.get(
                        "/v1/queue?bank=mid&limit=1&after=" + first.get("next").asString())
                .ok();
        assertThat(Stream.of(first, second)
                        .map(page -> page.at("/items/0/alert/transfer").asString()))
                .containsExactly("mid:m3", "mid:m4");
        assertThat(second.get("next").isNull()).isTrue();
        ana.get("/v1/timeouts?bank=mid&after=1.0").ok();
        ana.get("/v1/queue?after=soon").isProblem(400, "after");
    }

    @Test
    void theFeedOfAlertsCanLeaveTheWeakOut() {
        held(north, "w1", "10");
        admin.overwrite("/v1/rules", "{'min_amounts':{'mule':5}}").ok();
        north.submit(transfer("w2", "W", "MULE-w1", "1")).ok();
        admin.overwrite("/v1/rules", "{'min_amounts':{}}").ok();
        held(north, "w3", "10");

        var all = ana.get("/v1/alerts").ok();
        var strong = all.get("items")
                .valueStream()
                .filter(alert -> alert.has("case"))
                .toList();
        var first = ana.get("/v1/alerts?strength=strong&limit=1").ok();
        var rest = ana.get(
                        "/v1/alerts?strength=strong&after=" + first.get("next").asString())
                .ok();

        assertThat(strong).hasSizeLessThan(all.get("items").size());
        assertThat(Stream.of(first, rest).flatMap(page -> page.get("items").valueStream()))
                .isEqualTo(strong);
        assertThat(rest.get("next")).isEqualTo(all.get("next"));
    }

    private static JsonNode held(Caller bank, String id, String amount) {
        admin.post("/v1/flags", "{'subject':'MULE-" + id + "','flag':'mule'}").ok();
        var row = bank.submit(transfer(id, "FROM-" + id, "MULE-" + id, amount)).ok();
        assertThat(row.get("decision").asString()).isEqualTo("hold");
        return row;
    }

    private static String casePath(String id) throws InterruptedException {
        return "/v1/cases/" + caseOf(cluster, ana, "north:" + id);
    }

    private static void open(String account, String bank) {
        admin.post("/v1/accounts", "{'account':'%s','bank':'%s'}".formatted(account, bank))
                .ok();
    }

    private static Caller.Got act(Caller bank, String id, String verb) {
        return bank.post("/v1/transfers/" + id + "/actions", "{'action':'" + verb + "','why':'We asked her'}");
    }

    private static Caller.Got report(Caller bank, String id, String of) {
        return bank.post("/v1/transfers/" + id + "/report?of=" + of, "{'why':'A scam'}");
    }
}
