package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;
import static ringwatch.serve.api.Caller.tree;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Every way to let money go, or to lift a protection, rests on one {@code seen}. From 10,000 on, a release needs a second name. */
class StandingIT extends CaseworkStory {
    private static Caller cy;

    @BeforeAll
    static void askForSecondApprovals() {
        cy = admin.as("admin", "cy");
        admin.post("/v1/rules", "{'second_approval_from':10000}").ok();
    }

    @Test
    void aRequestIsWithdrawnByWhoeverAskedAndNoLateCopyBringsItBack() throws Exception {
        muleCase("WM", "w1", "30000");
        var release = action("release", seen("/v1/transfers/w1/file"));
        var request = ask(ana, "/v1/transfers/w1/actions", release);

        ana.post(request, "{'approve':true}").isProblem(403, "another name");
        var withdrawn = ana.post(request, "{'approve':false}").ok();

        assertThat(withdrawn.get("approval").asString()).isEqualTo("withdrawn");
        assertThat(ana.post(request, "{'approve':false}").ok()).isEqualTo(withdrawn);
        ben.post(request, "{'approve':true}").isProblem(409, "ana has withdrawn it");
        ana.post("/v1/transfers/w1/actions", release).isProblem(409, "has been withdrawn");
        assertThat(ana.get("/v1/transfers/w1/file").ok().at("/actions/0/action").asString())
                .isEqualTo("withdraw");
        assertThat(admin.get("/v1/changes?limit=10000").ok().get("items"))
                .filteredOn(item -> request.endsWith("/" + item.at("/what/id").asString("none")))
                .extracting(item -> item.at("/what/action").asString())
                .containsExactly("request", "withdraw");
        ask(ana, "/v1/transfers/w1/actions", action("release", seen("/v1/transfers/w1/file")));
    }

    @Test
    void aDeclineStopsTheOtherRequestAndMustBeOverruledByTheNext() throws Exception {
        muleCase("DM", "d1", "30000");
        var path = "/v1/transfers/d1/actions";
        var anas = ask(ana, path, "{'action':'release','why':'she rang'}");
        var bens = ask(ben, path, "{'action':'release','why':'he rang'}");

        cy.post(anas, "{'approve':false}").ok();

        ana.post(bens, approval(seen(bens))).isProblem(409, "cy has declined its release");
        var again = action("release", seen("/v1/transfers/d1/file"));
        var objected = ana.post(path, again);
        objected.isProblem(409, "cy has declined its release");
        var overruling = ask(
                ana, path, again.replace("}", ",'despite':" + objected.json().get("despite") + "}"));
        assertThat(ana.get(overruling).ok().get("what"))
                .isEqualTo(tree("{'action':'release','transfer':'d1','why':'a reason','amount':'30000.00',"
                        + "'overrules':'cy has declined its release'}"));
        ben.post(overruling, approval(seen(overruling))).ok();
        assertThat(admin.get("/v1/changes?limit=10000").ok().get("items"))
                .filteredOn(item -> item.at("/what/transfer").asString("").equals("d1"))
                .extracting(item ->
                        item.at("/what/action").asString() + " " + item.get("who") + " " + item.get("approved_by"))
                .containsExactly("decline \"cy\" null", "release \"ana\" \"ben\"");
    }

    @Test
    void releasingAllAsksOnceForEachTransferWhoeverDoesItAndWhenever() throws Exception {
        muleCase("OM", "o1", "30000");
        var path = "/v1/cases/" + muleCase("OM", "o2", "40000") + "/transfers";
        var atOnce = CompletableFuture.supplyAsync(() -> ben.post(path, "{'action':'release','why':'his'}"));
        var answers = List.of(
                ana.post(path, "{'action':'release','why':'hers'}"),
                atOnce.join(),
                ana.post(path, "{'action':'release','why':'hers again'}"));

        assertThat(answers).allMatch(got -> got.json().get("awaiting_approval").asInt() == 2);
        assertThat(ana.get("/v1/approvals").ok().get("items"))
                .extracting(item -> item.at("/what/transfer").asString(""))
                .containsOnlyOnce("o1", "o2");
    }

    @Test
    void anApprovalWithNoViewPassesNoNoteSinceTheRequestNotEvenItsAuthors() throws Exception {
        muleCase("NM", "n1", "30000");
        var request = ask(ana, "/v1/transfers/n1/actions", "{'action':'release','why':'fine'}");
        ana.post("/v1/accounts/PAYER-n1/actions", "{'action':'note','why':'STOP'}")
                .ok();

        ben.post(request, "{'approve':true}").isProblem(409, "STOP");

        var shown = ben.get(request).ok();
        assertThat(shown.at("/standing/related_actions/0/why").asString()).isEqualTo("STOP");
        ben.post(request, approval(shown.get("seen"))).ok();
    }

    @Test
    void aFlagThatWasAskedForAsReferenceDataIsNotLiftedOverAnOlderNote() throws Exception {
        var id = muleCase("RM", "r1", "10");
        ben.post("/v1/cases/" + id + "/actions", "{'action':'note','why':'Keep the flag'}")
                .ok();
        var request = "/v1/approvals/"
                + admin.overwrite("/v1/flags", "{'subject':'RM','flag':'mule','remove':true}")
                        .json()
                        .get("id")
                        .asString();

        ana.post(request, "{'approve':true}").isProblem(409, "Keep the flag");
        var asked = request.replace("/v1/approvals/", "");
        assertThat(cluster.run("approvals approve", asked, "--token-file", tokenFile(ana))
                        .err())
                .contains("Keep the flag");
        assertThat(ana.get("/v1/accounts/RM").ok().get("flags")).isEqualTo(tree("['mule']"));

        var shown = cluster.run("approvals show", asked).succeeded().out();
        assertThat(shown).contains("Keep the flag");
        var seen = Caller.JSON.readTree(shown).get("seen").asString();
        cluster.run("approvals approve", asked, "--token-file", tokenFile(ana), "--seen", seen)
                .succeeded();
        assertThat(ana.get("/v1/accounts/RM").ok().get("flags")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"actions", "report"})
    void aCaseIsNotDismissedOverWhatWasSaidOnALeg(String call) throws Exception {
        var path = "/v1/cases/" + ring(call);
        var stale = seen(path + "/file");
        var said = call.equals("report") ? "{'why':'Do not pay'}" : "{'action':'note','why':'Do not pay'}";
        ana.post("/v1/transfers/" + call + "1/" + call, said).ok();

        ben.post(path + "/actions", action("false_alarm", stale)).isProblem(409, "Do not pay");
        ben.post(path + "/actions", "{'action':'false_alarm','why':'unread'}").isProblem(409, "Do not pay");

        var file = ben.get(path + "/file").ok();
        assertThat(file.get("related_actions"))
                .anyMatch(entry -> entry.get("why").asString().equals("Do not pay"));
        ben.post(path + "/actions", action("false_alarm", file.get("seen"))).ok();
    }

    @Test
    void aConfirmationRejectsItsTransfersAndFlagsItsMuleOnceHoweverOftenItIsSent() throws Exception {
        var path = "/v1/cases/" + ring("STEP");
        var closing = action("confirm", seen(path + "/file")).replace("}", ",'resolve':true,'flag_mule':'%s'}");
        ana.post(path + "/actions", closing.formatted("STRANGER")).isProblem(400, "flag_mule");
        ana.post(path + "/actions", closing.formatted("STEPB").replace("confirm", "false_alarm"))
                .isProblem(400, "only with confirm");

        var first = ana.post(path + "/actions", closing.formatted("stepb")).ok();
        var second = ana.post(path + "/actions", closing.formatted("stepb")).ok();

        assertThat(List.of(first.get("resolved").asInt(), second.get("resolved").asInt()))
                .containsExactly(1, 0);
        assertThat(second.get("position")).isEqualTo(first.get("position"));
        assertThat(ana.get("/v1/transfers/STEP3").ok().at("/resolution/action").asString())
                .isEqualTo("reject");
        assertThat(neighbours("account", "STEPB").at("/account/flags")).isEqualTo(tree("['mule']"));
        assertThat(neighbours("account", "STEPB").get("actions")).hasSize(1);
    }

    @Test
    void aFalseAlarmReleasesOnlyWhatItsAuthorSawAndAsksForWhatIsLarge() throws Exception {
        muleCase("FM", "f1", "10");
        var path = "/v1/cases/" + muleCase("FM", "f2", "30000");
        var seen = seen(path + "/file");
        muleCase("FM", "f3", "10");

        var got = ana.post(path + "/actions", action("false_alarm", seen).replace("}", ",'resolve':true}"));

        assertThat(got.status()).isEqualTo(202);
        assertThat(List.of("resolved", "awaiting_approval", "open_alert_count"))
                .allMatch(count -> got.json().get(count).asInt() == 1);
        assertThat(ids(ana.get("/v1/resolutions"))).contains("f1").doesNotContain("f2", "f3");
    }

    @Test
    void aFalseAlarmPaysNothingOverAWarningThatOnlyTheTransfersFileVouchesFor() throws Exception {
        muleCase("HM", "h1", "10");
        var path = "/v1/cases/" + muleCase("HM", "h2", "10");
        approve(admin.post("/v1/flags", "{'subject':'PAYER-h1','flag':'exempt'}"));
        admin.overwrite("/v1/flags", "{'subject':'PAYER-h1','flag':'exempt','remove':true}")
                .ok();
        ben.post("/v1/transfers/h2/actions", "{'action':'note','why':'She confirms it'}")
                .ok();
        var file = ana.get(path + "/file").ok();
        assertThat(file.toString()).contains("She confirms it", "PAYER-H1 has lost its exemption");
        var closing = action("false_alarm", file.get("seen")).replace("}", ",'resolve':true}");

        var first = ana.post(path + "/actions", closing).ok();
        ana.post(path + "/actions", closing).ok();

        assertThat(ids(ana.get("/v1/resolutions"))).contains("h2").doesNotContain("h1");
        assertThat(first.get("changed_since").asInt()).isEqualTo(1);
        ana.post("/v1/transfers/h1/actions", action("release", seen("/v1/transfers/h1/file")))
                .ok();
    }

    @Test
    void noRuleAndNoRetentionIsChangedFromAPageThatLacksAnotherChange() {
        approve(admin.post("/v1/rules", "{'hold_for':'P30D','on_expiry':'release'}"));
        var page = admin.get("/v1/rules");
        var retention = seen("/v1/retention");
        approve(admin.overwrite("/v1/rules", "{'on_expiry':'reject'}"));
        approve(admin.post("/v1/retention", "{'records':'P900D','seen':" + retention + "}"));

        admin.postAfter(page, "/v1/rules", "{'hold_for':'PT1S'}").isProblem(412, "on_expiry");
        admin.post("/v1/rules", "{'busy_limit':9,'seen':" + page.json().get("seen") + "}")
                .isProblem(409, "changed the rules");
        admin.post("/v1/retention", "{'records':'P800D','seen':" + retention + "}")
                .isProblem(409, "changed the retention");
        approve(admin.post("/v1/rules", "{'hold_for':'P40D','seen':" + seen("/v1/rules") + "}"));
    }

    @Test
    void aPositionAndALastAlertServeAsAViewToo() throws Exception {
        var path = "/v1/cases/" + muleCase("PM", "p1", "10");
        var file = ana.get(path + "/file").ok();
        var view = "%s,'alerts_through':%s".formatted(file.get("read_at"), file.get("alerts_through"));
        ben.post("/v1/accounts/PM/actions", "{'action':'note','why':'Release nothing'}")
                .ok();

        ana.post("/v1/transfers/p1/actions", action("release", view)).isProblem(409, "Release nothing");
        ana.post("/v1/transfers/p1/actions", action("release", "'made up'")).isProblem(400, "seen");
    }

    @Test
    void whatItsBankHasSettledIsNeitherReleasedNorRejected() throws Exception {
        muleCase("SM", "s1", "10");
        admin.post("/v1/transfers/s1/outcome", "{'outcome':'settled'}").ok();

        for (var verb : List.of("release", "reject")) {
            ana.post("/v1/transfers/s1/actions", action(verb, seen("/v1/transfers/s1/file")))
                    .isProblem(409, "settled");
        }
    }

    private static String ring(String name) throws InterruptedException {
        admin.submitLines(
                        transfer(name + 1, name + "A", name + "B", "100"),
                        transfer(name + 2, name + "B", name + "C", "95"),
                        transfer(name + 3, name + "C", name + "A", "90"))
                .lines();
        return caseOf(cluster, ana, name + 3);
    }

    private static JsonNode seen(String file) {
        return ana.get(file).ok().required("seen");
    }

    private static String approval(JsonNode seen) {
        return "{'approve':true,'seen':" + seen + "}";
    }

    private static String ask(Caller by, String path, String body) {
        return pathOf(by.post(path, body));
    }

    private static void approve(Caller.Got asked) {
        cy.post(pathOf(asked), "{'approve':true}").ok();
    }

    private static String pathOf(Caller.Got asked) {
        assertThat(asked.status()).as(asked.body()).isEqualTo(202);
        return "/v1/approvals/" + asked.json().get("id").asString();
    }

    private static Path tokenFile(Caller holder) throws IOException {
        return Files.writeString(cluster.folder().dir().resolve("own.token"), holder.token());
    }
}
