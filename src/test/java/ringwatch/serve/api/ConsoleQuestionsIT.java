package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;
import static ringwatch.serve.api.CaseworkStory.timed;

import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A question says exactly what its answer will do, and a refusal leaves a way on. */
class ConsoleQuestionsIT extends ConsoleStory {
    private static Caller cleo;

    @BeforeAll
    static void askForSecondApprovals() {
        cleo = admin.as("admin", "cleo");
        admin.as("bank", "north");
        admin.as("bank", "south");
        admin.post("/v1/rules", "{'second_approval_from':10000}").ok();
    }

    @Test
    void aChangeOfRulesShowsOnlyWhatItAltersAndFromWhat() {
        var south = "'south':{'actions':{'mule':'review'}}";
        approve(ask(
                admin,
                "/v1/rules",
                "{'min_amounts':{'ring':50,'near_mule':70},'banks':{'north':{'actions':{'ring':'hold'},'min_amounts':{'ring':5}},"
                        + south + "}}"));
        var request = ask(
                admin,
                "/v1/rules",
                "{'actions':{'mule':'hold','near_mule':'watch'},'min_amounts':{'ring':50},'flow_min_legs':5,'banks':{'north':{'actions':{'ring':'watch'}},"
                        + south + "}}");
        var lines = new String[] {
            "Near a mule: from Review to Watch",
            "Near a mule, least amount: from 70.00 EUR to none",
            "Bank north: Ring: from Hold to Watch",
            "Bank north: Ring, least amount: from 5.00 EUR to as for all"
        };
        signIn(cleo);
        browser.open(cleo.node() + "/#/approvals?after="
                + (ana.get("/v1/approvals/" + request).ok().get("position").asLong() - 1));
        browser.sees("From the oldest");

        browser.press("Decline");
        browser.seesInDialog(lines);
        assertThat(browser.textOf("dialog")).doesNotContain("south", "Mule:", "50.00", "{", "A release");
        picture("approvingRules");
        browser.press("Cancel");

        approve(request);
        browser.press("Changes");
        browser.sees("Every change but transfers", "Bank south: Mule: from as for all to Review");
        browser.sees(lines);
    }

    @Test
    void anAskerLearnsThatHerRequestCannotBeApproved() {
        var first = ask(cleo, "/v1/rules", "{'flow_window':'P45D'}");
        cleo.post("/v1/approvals/" + ask(admin, "/v1/rules", "{'flow_window':'P50D'}"), "{'approve':true}")
                .ok();
        signIn(cleo);

        browser.press("Approvals");

        browser.sees("Cannot be approved, because it could undo a later change", "Withdraw");
        cleo.post("/v1/approvals/" + first, "{'approve':false}").ok();
    }

    @Test
    void aRequestThatEndedWithItsTokenSaysSo() throws Exception {
        var token = admin.post("/v1/tokens", "{'name':'eve','role':'analyst'}").json();
        approve(token.get("id").asString());
        var id = muleCase("EM", "e1", "30000");
        ask(ana.with(token.get("token").asString()), "/v1/transfers/e1/actions", "{'action':'release','why':'fine'}");

        admin.delete("/v1/tokens/" + token.at("/what/id").asString()).ok();

        openCase(id);
        browser.sees("eve has lost the token that asked, so the request has ended");
    }

    @Test
    void releasingAllCountsOnlyWhatItWillPayAndNamesTheRest() throws Exception {
        muleCase("BM", "small", "10");
        muleCase("BM", "spared", "20");
        var id = muleCase("BM", "large", "10000");
        admin.post("/v1/flags", "{'subject':'PAYER-SPARED','flag':'mule'}").ok();
        openCase(id);

        browser.press("Release all");

        browser.seesInDialog(
                "1 of 3 waiting transfers, 10.00 EUR in all",
                "wait for a second approval: 1 transfer, 10,000.00 EUR in all. large",
                "as their payer is flagged: 1 transfer, 20.00 EUR in all. spared");
        picture("releasingSome");
        browser.answer("Release all", "checked");
        browser.sees("Released: 1.", "for a second approval: 1.");
    }

    @Test
    void whatAQuestionNamedAsSparedStaysThoughItsAskerLiftsTheObjection() throws Exception {
        muleCase("LM", "l1", "10");
        var id = muleCase("LM", "l2", "20");
        admin.post("/v1/flags", "{'subject':'PAYER-L2','flag':'mule'}").ok();
        openCase(id);
        browser.press("Release all");
        browser.seesInDialog("as their payer is flagged: 1 transfer");

        approve(ask(ana, "/v1/accounts/PAYER-L2/actions", "{'action':'unflag_mule','why':'a mix-up'}"));
        browser.answer("Release all", "checked");

        browser.seesInDialog("Not done: ana removed the mule flag");
        assertThat(resolved()).doesNotContain("l1", "l2");
    }

    @Test
    void aRefusedClosingSavesNothingAndCanBeRepeatedWithItsReason() throws Exception {
        muleCase("RM", "r1", "10");
        var id = muleCase("RM", "r2", "20");
        ben.overwrite("/v1/transfers/r1/actions", "{'action':'reject','why':'fraud'}")
                .ok();
        openCase(id);
        browser.press("False alarm");
        browser.press("Release its waiting transfers too");
        browser.seesInDialog("1 waiting transfer");
        note(ben, "transfers/r1", "Release none");

        browser.answer("False alarm", "A long reason");

        browser.seesInDialog("Not done: ben added a note");
        picture("aRefusedClosing");
        browser.press("Show what has changed");
        browser.sees("Release none", "Take case");
        assertThat(resolved()).doesNotContain("r2");
        browser.press("False alarm");
        browser.seesInDialog("ben noted “Release none”");
        assertThat(browser.valueOf("dialog textarea")).isEqualTo("A long reason");
        browser.press("False alarm");
        browser.sees("Closed: false alarm");
    }

    @Test
    void aTransferInTwoCasesIsReleasedWithTheSecondFalseAlarm() throws Exception {
        admin.submit(timed("t1", "TA", "TB", "900", "10:00")).ok();
        admin.submit(timed("t2", "TB", "TC", "850", "10:30")).ok();
        admin.post("/v1/flags", "{'subject':'TA','flag':'mule'}").ok();
        admin.submit(timed("t3", "TC", "TA", "800", "11:00")).ok();
        cluster.await("both alerts", () -> casesOf("t3").size() >= 2);

        for (var id : casesOf("t3")) {
            assertThat(resolved()).doesNotContain("t3");
            openCase(id);
            browser.press("False alarm");
            browser.press("Release its waiting transfers too");
            browser.seesInDialog("This cannot be undone");
            browser.answer("False alarm", "her own accounts");
            browser.sees("Closed: false alarm");
        }

        assertThat(resolved()).contains("t3");
    }

    @Test
    void openingACaseThatAColleagueHasClosedIsRefused() throws Exception {
        admin.submit(timed("w1", "WA", "WB", "3000", "10:00")).ok();
        admin.submit(timed("w2", "WB", "WC", "2900", "11:00")).ok();
        cluster.await(
                "its alert",
                () -> ana.get("/v1/transfers/w2/file").ok().get("alerts").size() == 1);
        browser.open(ana.node() + "/#/transfer/w2");
        browser.sees("Open a case");
        var id = ben.post("/v1/transfers/w2/case", "{'kind':'pass_through','why':'odd'}")
                .ok()
                .get("case")
                .asString();
        ben.overwrite("/v1/cases/" + id + "/actions", "{'action':'false_alarm','why':'rent'}")
                .ok();

        browser.act("Open a case", "looks like a mule");

        browser.seesInDialog("Not done: the alert has the case", "which has been closed");
        browser.press("Show what has changed");
        browser.sees("Go to its case");
    }

    private static List<String> casesOf(String transfer) {
        return ana.get("/v1/transfers/" + transfer + "/file").ok().get("alerts").findValuesAsString("case");
    }

    private static void approve(String request) {
        cleo.post("/v1/approvals/" + request, "{'approve':true}").ok();
    }
}
