package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.client.Call;
import ringwatch.client.ClientSettings;

/** One token acts as any bank, with no more than that bank's rights. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SwitchIT extends CaseworkStory {
    private static Caller north;
    private static Caller gateway;

    @TempDir
    Path scratch;

    @BeforeAll
    static void connect() throws Exception {
        north = admin.as("bank", "north");
        admin.as("bank", "Süd 1+1");
        gateway = admin.with(cluster.run("token create", "--role", "switch", "--name", "gateway")
                .succeeded()
                .out()
                .strip());
        admin.post("/v1/flags", "{'subject':'MULE','flag':'mule'}").ok();
    }

    @Test
    void eachBankKeepsItsIdsAndSeesNoOthers() {
        var first = as("north", "/v1/transfers", transfer("same", "A", "MULE", "10"))
                .ok();
        as("Süd 1+1", "/v1/transfers", transfer("same", "B", "MULE", "20")).ok();
        as("north", "/v1/transfers", transfer("hers")).ok();
        ana.post("/v1/transfers/north:same/actions", "{'action':'reject','why':'A secret'}")
                .ok();
        ana.post(
                        "/v1/transfers/" + Caller.encoded("Süd 1+1:same") + "/actions",
                        "{'action':'release','why':'A secret'}")
                .ok();

        var again = north.submit(transfer("same", "A", "MULE", "10"));
        assertThat(again.ok().properties()).containsAll(first.properties());
        assertThat(again.body()).contains("undone").doesNotContain("A secret");
        assertThat(as("north", "/v1/transfers/same", "").ok())
                .isEqualTo(north.get("/v1/transfers/same").ok());
        assertThat(as("Süd 1+1", "/v1/transfers/hers", "").status()).isEqualTo(404);
        assertThat(ids(as("Süd 1+1", "/v1/resolutions", ""))).containsExactly("same");
        var all = gateway.get("/v1/resolutions");
        assertThat(ids(all)).contains("north:same", "Süd 1+1:same");
        assertThat(all.body()).doesNotContain("ana", "secret");
    }

    @Test
    void itNeedsABankThatHasHadATokenAndHasOnlyABanksRights() {
        gateway.submit(transfer("lost")).isProblem(403, "without the header Ringwatch-Bank");
        gateway.get("/v1/transfers/north:same").isProblem(403, "Ringwatch-Bank");
        for (var nobody : List.of("North", "ana", "gateway", "west")) {
            as(nobody, "/v1/transfers", transfer("lost")).isProblem(403, "has ever had a token");
        }
        as("", "/v1/transfers", transfer("lost")).isProblem(400, "Ringwatch-Bank");
        for (var path : List.of("/v1/alerts", "/v1/approvals", "/v1/tokens", "/v1/queue")) {
            assertThat(List.of(gateway.get(path).status(), as("north", path, "").status()))
                    .containsOnly(403);
        }
        as(north, "Süd 1+1", "/v1/transfers", transfer("lost")).isProblem(403, "only a token of the role switch");
        as(admin, "north", "/v1/transfers", transfer("lost")).isProblem(403, "only a token of the role switch");
        as(north, "north", "/v1/committed", "").ok();
        for (var name : List.of("late_check", "Expiry", "restore")) {
            admin.post("/v1/tokens", "{'name':'" + name + "','role':'analyst'}").isProblem(400, "name");
        }

        var gone = admin.post("/v1/tokens", "{'name':'west','role':'bank'}").ok();
        admin.delete("/v1/tokens/" + gone.get("id").asString()).ok();
        as("west", "/v1/transfers", transfer("found")).ok();
        assertThat(admin.get("/v1/decisions").body()).contains("west:found").doesNotContain("lost");
    }

    @Test
    void theJavaClientAndSubmitActAsABank() throws Exception {
        var client = cluster.client(
                ClientSettings.of(cluster.folder()).withToken(gateway.token()).withBank("north"));
        client.submit(transfer("java").getBytes(UTF_8)).join().orThrow();
        client.submitLines(
                        List.of(transfer("line").getBytes(UTF_8)),
                        call -> call.forBank("Süd 1+1").waiting(1))
                .join()
                .orThrow();
        client.submit(transfer("held", "A", "MULE", "5").getBytes(UTF_8)).join().orThrow();
        long began = System.nanoTime();
        var waited =
                client.call(Call.get("/v1/transfers/held").waiting(2)).join().orThrow();
        assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThanOrEqualTo(Duration.ofSeconds(2));
        assertThat(waited.retries()).isZero();
        var file = Files.writeString(scratch.resolve("live.csv"), "id,payer,payee,amount\nfile,A,B,5\n");

        cluster.run("submit", file, "--token-file", tokenFile(), "--bank", "north")
                .succeeded();

        assertThat(ids(admin.get("/v1/decisions"))).contains("north:java", "Süd 1+1:line", "north:file");
        assertThat(cluster.run("submit", file, "--token-file", tokenFile()).err())
                .contains("Ringwatch-Bank");
    }

    @Test
    void theGuidesSwitchPaysWaitsAndPassesOnTheFinalStatus() throws Exception {
        var guide = Files.readString(Path.of("docs/going-live.md"));
        admin.post("/v1/flags", "{'subject':'BE68539007547034','flag':'mule'}").ok();
        var example = new ProcessBuilder(
                        "examples/switch.py",
                        admin.node().toString(),
                        tokenFile().toString(),
                        "north=examples/payments.xml")
                .redirectErrorStream(true)
                .start();
        cluster.await(
                "the hold",
                () -> !example.isAlive() || north.get("/v1/transfers/T2").status() == 200);

        ana.post("/v1/transfers/north:T2/actions", "{'action':'reject','why':'A known mule'}")
                .ok();

        var printed = new String(example.getInputStream().readAllBytes(), UTF_8);
        assertThat(guide).contains("```\n" + printed + "```");
        assertThat(example.waitFor()).isZero();
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void theGuidesRulesWatchAndThenHoldForOneBank() throws Exception {
        var changes = Pattern.compile("(?s)/v1/rules -H.*?--json '(.*?)'")
                .matcher(Files.readString(Path.of("docs/going-live.md")))
                .results()
                .toList();
        admin.overwrite("/v1/rules", changes.getFirst().group(1).replace("\n", ""))
                .ok();
        assertThat(as("north", "/v1/transfers", transfer("watched", "C", "MULE", "10"))
                        .ok()
                        .get("decision")
                        .asString())
                .isEqualTo("approve");

        changes.stream()
                .skip(1)
                .forEach(change -> admin.overwrite("/v1/rules", change.group(1)).ok());

        assertThat(List.of("north", "Süd 1+1"))
                .extracting(bank -> as(bank, "/v1/transfers", transfer("live", "C", "MULE", "10"))
                        .ok()
                        .get("decision")
                        .asString())
                .containsExactly("hold", "approve");
    }

    @Test
    @Order(Order.DEFAULT + 2)
    void underSecondApprovalsItsTokenWaitsAndItNeitherAsksNorAnswers() {
        var cy = admin.as("admin", "cy");
        admin.post("/v1/rules", "{'second_approval_from':1}").ok();
        as("north", "/v1/transfers", transfer("undone")).ok();

        var asked = cy.post("/v1/tokens", "{'name':'second','role':'switch'}");

        assertThat(asked.status()).isEqualTo(202);
        var request = "/v1/approvals/" + asked.json().get("id").asString();
        gateway.post(request, "{'approve':true}").isProblem(403, "switch");
        as("north", request, "{\"approve\":true}").isProblem(403, "bank");
        as("north", "/v1/transfers/undone/outcome", "{\"outcome\":\"rejected\"}")
                .ok();
        assertThat(ana.get("/v1/transfers/north:undone")
                        .ok()
                        .at("/outcomes/0/by")
                        .asString())
                .isEqualTo("north");
    }

    private Path tokenFile() throws Exception {
        return Files.writeString(scratch.resolve("switch.token"), gateway.token() + "\n");
    }

    private static Caller.Got as(String bank, String path, String body) {
        return as(gateway, bank, path, body);
    }

    private static Caller.Got as(Caller by, String bank, String path, String body) {
        return by.send(
                body.isEmpty() ? "GET" : "POST",
                path,
                body.getBytes(UTF_8),
                request -> request.header("Content-Type", Reply.JSON).header(Call.BANK_HEADER, Call.encode(bank)));
    }
}
