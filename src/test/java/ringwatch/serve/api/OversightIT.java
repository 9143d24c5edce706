package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PipedWriter;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.tools.cli.Main;

/** Second approvals, the feed of changes and the end of holds, by every way in: the API, the commands and the console. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OversightIT extends ConsoleStory {
    private static Caller ada;
    private static Caller north;

    @Test
    @Order(1)
    void aBankSeesTheTimeLeftAndThenTheEndOfItsHoldAlsoWhenTheLeaderDies() throws Exception {
        north = admin.as("bank", "north");
        var brief = admin.with(admin.post("/v1/tokens", "{'name':'temp','role':'analyst','expires':'PT10S'}")
                .ok()
                .get("token")
                .asString());
        brief.get("/v1/me").ok();
        admin.post("/v1/flags", "{'subject':'M','flag':'mule'}").ok();
        admin.post("/v1/rules", "{'hold_for':'PT1H'}").isProblem(400, "on_expiry");
        long version = admin.post("/v1/rules", "{'hold_for':'PT1H','on_expiry':'reject'}")
                .ok()
                .get("version")
                .asLong();
        hold("h1", "10");
        hold("h2", "20");

        assertThat(north.get("/v1/transfers/h1").ok().get("seconds_left").asLong())
                .isBetween(3500L, 3600L);
        assertThat(report("h1")).contains("<OrgnlTxId>h1</OrgnlTxId><TxSts>PDNG</TxSts>");
        browser.press("Cases");
        browser.sees("Time left", "60 min");
        picture("queueWithTimeLeft");

        ana.post("/v1/transfers/north:h1/actions", "{'action':'release','why':'secret'}")
                .ok();
        assertThat(north.get("/v1/transfers/h1").ok().get("resolution").propertyNames())
                .containsExactly("position", "action", "at");
        assertThat(report("h1")).contains("<TxSts>ACCP</TxSts>").doesNotContain("secret", "ana");

        admin.overwrite("/v1/rules", "{'hold_for':'PT1S'}").ok();
        int leader = cluster.leader();
        cluster.kill(leader == 0 ? 1 : leader);
        cluster.await(
                "the expiry", () -> north.once().get("/v1/transfers/h2").json().has("resolution"));
        assertThat(report("h2")).contains("<TxSts>RJCT</TxSts>");
        assertThat(ana.get("/v1/transfers/north:h2").ok().at("/resolution/by").asString())
                .isEqualTo("expiry");
        assertThat(resolved()).containsExactly("north:h1", "north:h2");

        assertThat(ana.get("/v1/rules?version=" + version).ok().get("hold_for").asString())
                .isEqualTo("PT1H");
        assertThat(ana.get("/v1/rules?version=0").ok().get("hold_for").isNull()).isTrue();
        ana.get("/v1/rules?version=1").isProblem(404, "version");
        cluster.await("the token's end", () -> brief.get("/v1/me").status() == 401);
        admin.overwrite("/v1/rules", "{'on_expiry':'release'}").ok();
    }

    @Test
    @Order(2)
    void aLargeReleaseWaitsForAColleagueInTheConsole() throws Exception {
        admin.post("/v1/rules", "{'second_approval_from':1000}").isProblem(409, "two admins");
        ada = admin.as("admin", "ada");
        admin.post("/v1/rules", "{'second_approval_from':1000}").ok();
        hold("big", "860000");
        cluster.await(
                "its time",
                () -> north.get("/v1/transfers/big").ok().get("overdue").asBoolean());

        browser.enter("[type=search]", "north:big");
        browser.sees("Overdue");
        browser.act("Release", "the customer confirmed it");
        browser.sees("it waits for a second approval");
        browser.press("Approvals");
        browser.sees("Needs a colleague");
        assertThat(north.get("/v1/transfers/big").ok().has("resolution")).isFalse();

        signIn(ben);
        browser.press("Approvals");
        browser.sees("860,000.00 EUR", "the customer confirmed it");
        picture("approvals");
        browser.press("Approve");
        browser.sees("It counts at once");
        picture("approving");
        browser.press("Approve");
        browser.sees("Nothing waits for an approval");
        assertThat(ana.get("/v1/transfers/north:big")
                        .ok()
                        .at("/resolution/approved_by")
                        .asString())
                .isEqualTo("ben");
    }

    @Test
    @Order(3)
    void noOtherWayInGoesRoundTheSecondName(@TempDir Path scratch) throws Exception {
        hold("bulk", "5000");
        var ofAll = ana.post("/v1/cases/" + caseOf("north:bulk") + "/transfers", "{'action':'release','why':'all'}");
        var lines = admin.overwrite(
                "/v1/flags", "{'subject':'M','flag':'mule','remove':true}\n{'subject':'N','flag':'mule'}");
        var ofAccount = ana.post("/v1/accounts/M/actions", "{'action':'exempt','why':'a shop'}");
        var ofRules = ada.overwrite("/v1/rules", "{'second_approval_from':null}");
        var ofToken = ada.post("/v1/tokens", "{'name':'puppet','role':'admin'}");
        var folder = Files.createDirectory(scratch.resolve("set"));
        Files.writeString(folder.resolve("flags.csv"), "subject,flag\nSHOP,exempt\nO,mule\n");
        var imported = cluster.run("import", folder);

        assertThat(List.of(ofAll, ofAccount, ofRules, ofToken))
                .extracting(Caller.Got::status)
                .containsOnly(202);
        assertThat(lines.statuses()).containsExactly(202, 200);
        assertThat(imported.status()).isEqualTo(1);
        assertThat(imported.err()).contains("flags.csv:2: this needs a second approval");
        assertThat(ana.get("/v1/accounts/M").ok().get("flags")).isEqualTo(Caller.tree("['mule']"));
        assertThat(ana.get("/v1/accounts/SHOP").status()).isEqualTo(404);
        assertThat(ana.get("/v1/accounts/O").status()).isEqualTo(200);
        assertThat(resolved()).doesNotContain("north:bulk");
        var puppet = admin.with(ofToken.json().get("token").asString());
        assertThat(puppet.get("/v1/me").status()).isEqualTo(401);

        var ofTokenPath = "/v1/approvals/" + ofToken.json().get("id").asString();
        ada.post(ofTokenPath, "{'approve':true}").isProblem(403, "another name");
        ana.post(ofTokenPath, "{'approve':true}").isProblem(403, "no right");
        ana.post(ofTokenPath, "{}").isProblem(400, "approve");
        assertThat(cluster.run("approvals list").succeeded().out().lines()).hasSize(5);
        cluster.run("approvals approve", ofToken.json().get("id").asString()).succeeded();
        cluster.run("approvals decline", ofRules.json().get("id").asString()).succeeded();
        assertThat(puppet.get("/v1/me").status()).isEqualTo(200);
        assertThat(ana.get(ofTokenPath).ok().get("approval").asString()).isEqualTo("approved");
        ben.post("/v1/approvals/" + ofAccount.json().get("id").asString(), "{'approve':true}")
                .ok();
        assertThat(ana.get("/v1/accounts/M").ok().get("flags")).hasSize(2);
        cluster.run("backup", scratch.resolve("backup")).succeeded();
    }

    @Test
    @Order(4)
    void theFeedTellsWhoDidEachOfThese() throws Exception {
        admin.post("/v1/accounts", "{'account':'A1','customer':'c1'}").ok();
        admin.post("/v1/identifiers", "{'customer':'c1','kind':'email','value':'" + MARKUP + "@example.org'}");
        admin.post("/v1/high-risk", "{'country':'KP'}").ok();
        var shorter = admin.overwrite("/v1/retention", "{'records':'P400D'}").json();
        ada.post("/v1/approvals/" + shorter.get("id").asString(), "{'approve':true}")
                .ok();
        cluster.run("nodes site", 0, "east").succeeded();

        var feed = admin.get("/v1/changes").ok().get("items").valueStream().toList();

        assertThat(feed.stream()
                        .map(item -> item.get("who").asString() + " "
                                + item.get("kind").asString()))
                .contains(
                        "admin token",
                        "expiry token",
                        "admin flag",
                        "admin rules",
                        "ana action",
                        "expiry action",
                        "ben approval",
                        "admin account",
                        "admin high_risk",
                        "admin retention")
                .containsOnlyOnce("admin import", "admin backup", "admin member");
        assertThat(feed.toString()).contains("\"file\":\"flags.csv\"").doesNotContain("former banks");
        assertThat(cluster.run("changes").succeeded().jsonLines()).isEqualTo(feed);
        assertThat(errorsOfChangesThatCannotBeWritten()).doesNotContain("--after");
        assertThat(admin.get("/v1/changes?newest_first=true&limit=7").ok().get("items"))
                .containsExactlyElementsOf(feed.reversed().subList(0, 7));
        assertThat(ana.get("/v1/changes").status()).isEqualTo(403);
        signIn(ada);
        browser.press("Changes");
        browser.sees("ana, approved by ben", "flags.csv");
        picture("changes");
        browser.press("Rules");
        browser.fill("#second_approval_from", "5");
        browser.press("Save changes");
        browser.sees("it waits for a second approval");
    }

    private static void hold(String id, String amount) throws InterruptedException {
        var row = north.submit(Caller.transfer(id, "PAYER-" + id, "M", amount)).ok();
        assertThat(row.get("decision").asString()).isEqualTo("hold");
        caseOf("north:" + id);
    }

    private static String report(String id) {
        return north.send("GET", "/v1/transfers/" + id, new byte[0], request -> request.header("Accept", Reply.XML))
                .body();
    }

    private String errorsOfChangesThatCannotBeWritten() {
        var errors = new StringWriter();
        int status = Main.commandLine()
                .setOut(new PrintWriter(new PipedWriter()))
                .setErr(new PrintWriter(errors))
                .execute("changes", "--dir", cluster.folder().dir().toString());
        assertThat(status).isEqualTo(1);
        return errors.toString();
    }
}
