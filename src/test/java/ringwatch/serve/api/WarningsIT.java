package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A warning stops every way to let money go or to end a protection, wherever in a case or around an account it was given. */
class WarningsIT extends CaseworkStory {
    private static Caller north;

    @BeforeAll
    static void leaveReviewsToBanks() {
        north = admin.as("bank", "north");
        admin.overwrite("/v1/rules", "{'banks_resolve':['review']}").ok();
    }

    @Test
    void aNoteOnARejectedPaymentStopsEveryStalePageOfItsCaseAndItsMule() throws Exception {
        muleCase("M1", "a1", "10");
        var path = "/v1/cases/" + muleCase("M1", "a2", "10");
        ben.post("/v1/transfers/a1/actions", "{'action':'reject','why':'fraud'}")
                .ok();
        var ofCase = seenOf(path);
        var ofTransfer = seenOf("/v1/transfers/a2");
        var ofMule = neighbours("account", "M1").get("seen");

        note("/v1/transfers/a1", "Pay nothing");

        ana.post(path + "/transfers", action("release", ofCase)).isProblem(409, "Pay nothing");
        ana.post("/v1/transfers/a2/actions", action("release", ofTransfer)).isProblem(409, "Pay nothing");
        ana.post("/v1/accounts/M1/actions", action("unflag_mule", ofMule)).isProblem(409, "Pay nothing");
        ana.post("/v1/accounts/M1/actions", action("exempt", ofMule)).isProblem(409, "Pay nothing");
        assertThat(neighbours("account", "M1").toString()).contains("Pay nothing");
        assertThat(ana.get("/v1/transfers/a2/file").body()).contains("Pay nothing");
        ana.post("/v1/transfers/a2/actions", action("release", seenOf("/v1/transfers/a2")))
                .ok();
    }

    @Test
    void aOneStepClosingThatIsRefusedSavesNothing() throws Exception {
        var path = "/v1/cases/" + muleCase("M2", "b1", "10");
        var seen = seenOf(path);
        // Only the payment's own standing has this.
        admin.post("/v1/flags", "{'subject':'PAYER-b1','flag':'exempt'}").ok();

        ana.post(path + "/actions", closing("false_alarm", seen, "")).isProblem(409, "exempted");
        ana.post(path + "/actions", closing("confirm", seen, "")).isProblem(409, "exempted");

        assertThat(ana.get(path + "/file").ok().get("actions")).isEmpty();
        assertThat(moneyOf("b1")).isEqualTo("waiting");
    }

    @Test
    void aOneStepClosingSavesItsVerdictFlagAndRejectionsTogether() throws Exception {
        var path = reportedCase("R3");
        var waiting = review("c1", "R3");
        cluster.await("its alert", () -> ana.get(path + "/file").body().contains(waiting));

        var answer = ana.post(path + "/actions", closing("confirm", seenOf(path), ",'flag_mule':'R3'"))
                .ok();

        assertThat(answer.get("resolved").asInt()).isOne();
        assertThat(north.get("/v1/transfers/c1").ok().at("/resolution/position").asLong())
                .isEqualTo(answer.get("position").asLong() + 3);
        assertThat(ana.get("/v1/accounts/R3").body()).contains("mule");
    }

    @Test
    void aPaymentThatWasListedAsSparedStaysThoughItsAuthorHasLiftedTheObjection() throws Exception {
        var path = "/v1/cases/" + muleCase("M4", "d1", "10");
        admin.post("/v1/flags", "{'subject':'PAYER-d1','flag':'mule'}").ok();
        var preview = ana.get(path + "/transfers?action=release").ok();
        assertThat(preview.at("/items/0/spared").asString()).isEqualTo("payer_flagged");
        ana.post(
                        "/v1/accounts/PAYER-d1/actions",
                        action("unflag_mule", neighbours("account", "PAYER-d1").get("seen")))
                .ok();

        ana.post(path + "/transfers", action("release", preview.get("seen"))).ok();

        assertThat(moneyOf("d1")).isEqualTo("waiting");
    }

    @Test
    void aFurtherReportOfTheSamePaymentStopsAFalseAlarmAndAnExemptionButNoConfirmation() {
        var path = reportedCase("R5");
        var ofCase = seenOf(path);
        var ofPayee = neighbours("account", "R5").get("seen");

        north.post("/v1/transfers/first-R5/report", "{'why':'Scammed'}").ok();

        ana.post(path + "/actions", action("false_alarm", ofCase)).isProblem(409, "Scammed");
        ana.post(path + "/actions", "{'action':'false_alarm','why':'unread'}").isProblem(409, "Scammed");
        ana.post("/v1/accounts/R5/actions", action("exempt", ofPayee)).isProblem(409, "Scammed");
        ana.post(path + "/actions", action("confirm", ofCase)).ok();
    }

    @Test
    void onlyAFalseAlarmThatStandsEndsTheNoteOnACase() throws Exception {
        var path = reportedCase("R6");
        note(path, "Pay nothing");

        ana.post(path + "/actions", action("confirm", seenOf(path))).ok();
        assertThat(banksRelease("f1", "R6")).isEqualTo(409);
        ana.post(path + "/actions", action("false_alarm", seenOf(path))).ok();
        ana.post(path + "/actions", action("reopen", seenOf(path))).ok();
        assertThat(banksRelease("f2", "R6")).isEqualTo(409);

        ana.post(path + "/actions", action("false_alarm", seenOf(path))).ok();
        north.submit(transfer("again-R6", "CY", "R6", "10")).ok();
        ben.post("/v1/transfers/north:again-R6/report", "{'why':'Again'}").ok();
        assertThat(banksRelease("f3", "R6")).isEqualTo(200);
    }

    @Test
    void aBankReleasesNothingThatJoinsATakenCase() throws Exception {
        var path = reportedCase("R7");
        assertThat(banksRelease("g1", "R7")).isEqualTo(200);

        ana.post(path + "/actions", action("take", seenOf(path))).ok();

        assertThat(banksRelease("g2", "R7")).isEqualTo(409);
    }

    @Test
    void openingACaseThatExistsKeepsItsReasonOrIsRefused() throws Exception {
        var path = "/v1/cases/" + muleCase("M8", "h1", "10");

        ana.post("/v1/transfers/h1/case", "{'kind':'mule','why':'A hunch'}").ok();
        assertThat(ana.get(path + "/file").body()).contains("A hunch");

        ben.post(path + "/actions", action("false_alarm", seenOf(path))).ok();
        ana.post("/v1/transfers/h1/case", "{'kind':'mule','why':'Proof'}").isProblem(409, "closed");
    }

    @Test
    void aCaseTakesActionsAndNotesHoweverLongItsPast() throws Exception {
        var path = "/v1/cases/" + muleCase("M9", "i1", "10");
        var seen = seenOf(path);
        for (int i = 0; i < 1001; i++) {
            seen = ana.post(path + "/actions", action(i % 2 == 0 ? "take" : "put_back", seen))
                    .ok()
                    .get("seen");
        }

        note(path, "Still here");
        ana.post(path + "/actions", action("confirm", seenOf(path))).ok();
    }

    @Test
    void aDismissedReportSaysSoWhenItIsSentAgainAndCountsAnewWithAnotherReason() {
        var path = reportedCase("R10");
        var report = "/v1/transfers/north:first-R10/report";
        ana.post(path + "/actions", action("false_alarm", seenOf(path))).ok();

        assertThat(ben.post(report, "{'why':'A scam'}").ok().get("stands").asBoolean())
                .isFalse();
        assertThat(north.submit(transfer("j1", "CY10", "R10", "10")).ok().get("reasons"))
                .isEmpty();

        assertThat(ben.post(report, "{'why':'Proof'}").ok().has("stands")).isFalse();
        assertThat(north.submit(transfer("j2", "CY10", "R10", "10")).body()).contains("review");
    }

    @Test
    void aBanksFlagStopsAFalseAlarmFromAnOlderPage() {
        admin.post("/v1/accounts", "{'account':'R11','bank':'north'}").ok();
        var path = reportedCase("R11");
        var seen = seenOf(path);

        north.post("/v1/flags", "{'subject':'R11','flag':'mule'}").ok();

        ana.post(path + "/actions", action("false_alarm", seen)).isProblem(409, "R11 has been flagged as a mule");
        assertThat(ana.get(path + "/file").ok().get("flag_changes").toString()).contains("R11");
        ana.post(path + "/actions", action("false_alarm", seenOf(path))).ok();
    }

    private static String closing(String verb, JsonNode seen, String more) {
        return "{'action':'%s','why':'a reason','resolve':true,'seen':%s%s}".formatted(verb, seen, more);
    }

    /** Ben reports north's first payment to an account. */
    private static String reportedCase(String payee) {
        north.submit(transfer("first-" + payee, "ANN" + payee, payee, "10")).ok();
        return "/v1/cases/"
                + ben.post("/v1/transfers/north:first-" + payee + "/report", "{'why':'A scam'}")
                        .ok()
                        .get("case")
                        .asString();
    }

    private static String review(String id, String payee) throws InterruptedException {
        var row = north.submit(transfer(id, "PAYER-" + id, payee, "10")).ok();
        assertThat(row.get("decision").asString()).isEqualTo("review");
        caseOf(cluster, admin, "north:" + id);
        return "north:" + id;
    }

    private static int banksRelease(String id, String payee) throws InterruptedException {
        review(id, payee);
        return north.post("/v1/transfers/" + id + "/actions", "{'action':'release','why':'Confirmed'}")
                .status();
    }

    private static JsonNode seenOf(String path) {
        return ana.get(path + "/file").ok().get("seen");
    }

    private static String moneyOf(String id) {
        return ana.get("/v1/transfers/" + id).ok().get("money").asString();
    }

    private static void note(String path, String why) {
        ben.post(path + "/actions", "{'action':'note','why':'" + why + "'}").ok();
    }
}
