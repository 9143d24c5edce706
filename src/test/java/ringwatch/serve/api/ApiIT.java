package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.quoted;
import static ringwatch.serve.api.Caller.transfer;
import static ringwatch.serve.api.Caller.tree;
import static ringwatch.serve.iso.Messages.document;
import static ringwatch.serve.iso.Messages.transaction;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.serve.iso.Messages;
import ringwatch.tools.cli.LocalCluster;
import tools.jackson.databind.JsonNode;

/**
 * The API of one real cluster, which the tests share by keeping to their own ids and accounts. They read the checks'
 * findings from alerts, which are exact even where a busy machine makes a decision time out.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ApiIT {
    private static LocalCluster cluster;
    private static List<Caller> nodes;
    private static Caller admin;

    @BeforeAll
    static void up(@TempDir Path scratch) throws Exception {
        cluster = LocalCluster.up(scratch, 5);
        nodes = IntStream.range(0, 5)
                .mapToObj(node -> Caller.adminAt(cluster, node))
                .toList();
        admin = nodes.getFirst();
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aResendGetsTheFirstDecisionAfterALostReplyAndAfterARestart() throws Exception {
        var json = transfer("resent");
        Served.open(admin, "POST /v1/transfers", "Content-Length: " + json.length() + "\r\n\r\n" + json)
                .close();
        var row = nodes.get(1).submit(json).ok();
        assertThat(nodes.get(2).submit(transfer("resent", "a", " b", "10.00")).ok())
                .isEqualTo(row);

        cluster.kill(1);
        cluster.restart();

        assertThat(nodes.get(1).submit(json).ok()).isEqualTo(row);
        assertThat(feed("decisions", "id", "resent")).containsExactly(row);
    }

    @Test
    void oneMessageSentTwiceAtOnceGetsTheSameRowsAndAChangedOneConflicts() {
        var message = document("M", transaction("twice-1", "1"), transaction("twice-2", "2"));
        var other = CompletableFuture.supplyAsync(() -> nodes.get(3).submitXml(message, "*/*"));
        var first = admin.submitXml(message, "*/*");
        assertThat(first.statuses()).containsExactly(200, 200);
        assertThat(other.join().lines()).isEqualTo(first.lines());

        var changed = admin.submitXml(document("M", transaction("twice-1", "1"), transaction("twice-2", "3")), "*/*");
        assertThat(changed.statuses()).containsExactly(200, 409);
        assertThat(admin.get("/v1/transfers/twice-2").ok().get("amount").asString())
                .isEqualTo("2.00");
    }

    @Test
    void everySpellingOfAPacs008IsTheSameTransfer() {
        var message = document("spelt", transaction("", "12.5"));
        var rows = admin.submitXml(message, "*/*").lines();
        assertThat(rows.getFirst().get("id").asString()).isEqualTo("spelt:1");
        for (var spelling : Messages.spellings(message)) {
            assertThat(admin.submitXml(spelling, "*/*").lines()).isEqualTo(rows);
        }
    }

    @Test
    void aRingAcrossZonesAndOnTheEightyPercentEdgeHasOneAlertAndOneCase() {
        admin.submitLines(
                        timed("miss-1", "MA", "MB", "33.95", "10:00:00+02:00"),
                        timed("miss-2", "MB", "MC", "27.15", "08:30:00Z"),
                        timed("miss-3", "MC", "MA", "27.15", "09:00:00"),
                        timed("ring-1", "RA", "RB", "33.95", "10:00:00+02:00"),
                        timed("ring-2", "RB", "RC", "27.16", "08:30:00Z"),
                        timed("ring-3", "RC", "RA", "27.16", "09:00:00"))
                .lines();

        var alert = alert("ring-3/ring");
        assertThat(alert.get("transfers")).isEqualTo(tree("['ring-1','ring-2','ring-3']"));
        assertThat(alert.get("accounts")).isEqualTo(tree("['RA','RB','RC']"));
        assertThat(admin.get("/v1/committed").ok().get("announced_through").asLong())
                .isGreaterThanOrEqualTo(alert.get("announced_through").asLong());
        var caseId = alert.get("case").asString();
        var found = nodes.get(4).get("/v1/cases/" + caseId).ok();
        assertThat(found.get("alerts")).isEqualTo(tree("['ring-3/ring']"));
        assertThat(feed("cases", "id", caseId)).containsExactly(found);
        assertThat(feed("alerts", "transfer", "miss-3")).isEmpty();
    }

    @Test
    void referenceDataCountsAtOnceAndIsShownAsSaved() {
        admin.post("/v1/accounts", Reply.NDJSON, quoted("""
                {'account':'near','customer':'c1','bank':'North','country':'de'}
                {'account':'mule','customer':'c2'}""")).lines();
        admin.post("/v1/identifiers", "{'customer':'c1','kind':'phone','value':'+49 30 1'}")
                .ok();
        admin.post("/v1/identifiers", "{'customer':'c2','kind':'phone','value':'+49-301'}")
                .ok();
        admin.post("/v1/flags", "{'subject':'mule','flag':'mule'}").ok();
        nodes.get(2).submit(transfer("to-near", "someone", "near", "5")).ok();

        assertThat(alert("to-near/near_mule").get("links")).isEqualTo(tree("['phone:+49301']"));
        assertThat(nodes.get(3).get("/v1/accounts/ne%20ar").ok()).isEqualTo(tree("""
                {'account':'NEAR','customer':'c1','bank':'North','country':'DE','flags':[],
                 'identifiers':[{'kind':'phone','value':'+49301'}]}"""));
        admin.overwrite("/v1/flags", "{'subject':'mule','flag':'mule','remove':true}")
                .ok();
        assertThat(nodes.get(4).get("/v1/accounts/mule").ok().get("flags")).isEmpty();
        admin.get("/v1/accounts/someone").ok();
    }

    @Test
    void referenceRowsOfMoreBytesThanALogEntryHoldsAreAllSaved() {
        var row = quoted("{'account':'wordy','bank':'" + "銀".repeat(512) + "'}\n");
        assertThat(admin.post("/v1/accounts", Reply.NDJSON, row.repeat(4000)).statuses())
                .hasSize(4000)
                .containsOnly(200);
    }

    @Test
    void aChangeToTheRulesShowsOnEveryNodeAndInLaterRows() {
        admin.post("/v1/high-risk", "{'country':'kp'}").ok();
        var version = admin.post("/v1/rules", "{'flow_window':'PT36H'}").ok().get("position");
        var seen = admin.get("/v1/rules").ok().required("seen");
        for (var node : nodes) {
            assertThat(node.get("/v1/rules").ok()).isEqualTo(tree("""
                    {'version':%s,'ring_window':null,'flow_window':'PT36H','flow_min_legs':2,
                     'ring_skips_exempt':false,'policy':'graded','strong_min_amount':null,'busy_limit':5,
                     'busy_window':'PT2160H','recent_window':'PT168H','mule_money':'1000.00',
                     'large_ring':'500.00','rival_limit':10,'pass_min':'2000.00','pass_window':'PT72H',
                     'actions':{'ring':'hold','mule':'hold','near_mule':'review','high_risk_flow':'review',
                                'from_mule':'hold','reported':'review','pass_through':'review'},
                     'min_amounts':{},'banks':{},'release_clean_timeouts':true,
                     'second_approval_from':null,'hold_for':null,'on_expiry':null,'field_names':{},'submitters':[],
                     'duplicate_codes':null,'account_patterns':{},'banks_resolve':[],'high_risk_countries':['KP'],'seen':%s}""".formatted(version, seen)));
        }
        assertThat(admin.submit(transfer("under-new-rules")).ok().get("rules_version"))
                .isEqualTo(version);
    }

    @Test
    void aFullRequestIsSavedInOrderAndItsRowsAreInTheFeedOnce() {
        var rows = admin.submitPaced(IntStream.range(0, 10_000)
                        .mapToObj(i -> transfer("bulk-" + i, "P" + i, "Q" + i, "1"))
                        .toArray(String[]::new))
                .lines();
        assertThat(rows)
                .extracting(row -> row.get("status").asInt())
                .hasSize(10_000)
                .containsOnly(200);
        assertThat(rows.stream().map(row -> row.get("position").asLong())).isSorted();
        assertThat(feed("decisions", "id", "bulk-").stream()
                        .map(row -> row.get("id").asString()))
                .hasSize(10_000)
                .doesNotHaveDuplicates();
        admin.get("/v1/decisions?after=999999999999999").isProblem(400, "after: ");
    }

    @Test
    void banksShareNoIdsAndSeeNothingOfEachOther() {
        var north = admin.as("bank", "north");
        var south = admin.as("bank", "south");
        north.submit(transfer("a/..+%", "A", "B", "1")).ok();
        south.submit(transfer("a/..+%", "A", "B", "2")).ok();

        var id = Caller.encoded("a/..+%");
        assertThat(north.get("/v1/transfers/" + id).ok().get("amount").asString())
                .isEqualTo("1.00");
        north.get("/v1/transfers/south:" + id).isProblem(404, "no transfer");
        var analyst = admin.as("analyst", "ann");
        assertThat(analyst.get("/v1/transfers/south:" + id).ok().get("amount").asString())
                .isEqualTo("2.00");
    }

    @Test
    void aTokenStartsAndStopsWorkingOnAllNodesAtOnce() {
        for (var node : nodes) {
            var created =
                    node.post("/v1/tokens", "{'name':'brief','role':'bank'}").ok();
            var holders = nodes.stream()
                    .map(each -> each.with(created.get("token").asString()))
                    .toList();
            holders.forEach(holder -> holder.get("/v1/status").ok());

            node.delete("/v1/tokens/" + created.get("id").asString()).ok();

            holders.forEach(holder -> holder.submit(transfer("revoked")).isProblem(401, "revoked"));
        }
        assertThat(admin.get("/v1/tokens").ok().findValuesAsString("name")).doesNotContain("brief");
        admin.get("/v1/transfers/revoked").isProblem(404, "no transfer");
    }

    @ParameterizedTest
    @CsvSource({"curl.sh, '\"amount\":\"120.50\"'", "ring.py, -CA/ring cites"})
    void theExamplesRun(String example, String printed, @TempDir Path scratch) throws Exception {
        var out = scratch.resolve("out");
        var process = new ProcessBuilder(
                        "examples/" + example,
                        admin.node().toString(),
                        cluster.folder().tokenFile().toString())
                .redirectErrorStream(true)
                .redirectOutput(out.toFile())
                .start();

        assertThat(new LocalCluster.Running(process, out, out)
                        .finish()
                        .succeeded()
                        .out())
                .contains(printed);
    }

    private static String timed(String id, String payer, String payee, String amount, String timeOfDay) {
        return transfer(id, payer, payee, amount).replace("}", ",\"time\":\"2027-01-04T" + timeOfDay + "\"}");
    }

    private static JsonNode alert(String id) {
        Served.await(() -> !feed("alerts", "id", id).isEmpty());
        var alerts = feed("alerts", "id", id);
        assertThat(alerts).hasSize(1);
        return alerts.getFirst();
    }

    /** The items whose field starts so. Each page comes from another node. */
    private static List<JsonNode> feed(String name, String field, String start) {
        var items = new ArrayList<JsonNode>();
        var cursor = "";
        for (int turn = 0; ; turn++) {
            var page = nodes.get(turn % nodes.size())
                    .get("/v1/" + name + "?limit=3000&after=" + cursor)
                    .ok();
            if (page.get("items").isEmpty()) {
                return items;
            }
            page.get("items")
                    .valueStream()
                    .filter(item -> item.get(field).asString().startsWith(start))
                    .forEach(items::add);
            cursor = page.get("next").asString();
        }
    }
}
