package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.util.List;
import org.junit.jupiter.api.Test;

/** What a page does when the cluster has moved on since it was shown. */
class ConsoleStalePagesIT extends ConsoleStory {
    @Test
    void aColleaguesClashingActionIsShownAndNotOverwritten() throws Exception {
        admin.post("/v1/flags", "{'subject':'CM','flag':'mule'}").ok();
        admin.submit(transfer(MARKUP, "CA", "CM", "25")).ok();
        var id = caseOf(MARKUP);
        browser.open(ana.node() + "/#/case/" + id);
        browser.sees("25 EUR was sent to CM, which was flagged as a mule.", MARKUP);
        browser.seesInGraph("CA\npayer", "CM\nmule");

        ben.post("/v1/cases/" + id + "/actions", "{'action':'confirm','why':'known'}")
                .ok();
        browser.act("False alarm", "looks fine");

        browser.sees("Not done: ben confirmed fraud at");
        browser.press("Cancel");
        browser.sees("Closed: fraud", "ben confirmed fraud");

        admin.submit(transfer("later", "CB", "CM", "30")).ok();
        caseOf("later");
        browser.reload();
        browser.act("Reject all", "a mule");
        browser.sees("Rejected: 2.");
    }

    @Test
    void aPageFromBeforeFraudWasConfirmedReleasesNothing() throws Exception {
        muleCase("SM", "s1", "50000");
        var id = muleCase("SM", "s2", "40");
        openCase(id);
        CaseworkStory.confirm(ben, "/v1/cases/" + id);

        browser.act("Release all", "looks fine");
        browser.sees("Not done: ben confirmed fraud at");
        browser.press("Cancel");
        browser.sees("Closed: fraud");
        browser.act("Release", "looks fine");
        browser.sees("Not done: ben confirmed fraud");
        picture("objection");
        assertThat(resolved()).doesNotContain("s1", "s2");

        browser.press("Release anyway");
        browser.sees("Released although ben confirmed fraud");
        assertThat(browser.textOf("dl")).containsPattern("Decision\\sHeld at");
        assertThat(resolved()).contains("s1").doesNotContain("s2");
    }

    @Test
    void anAlertThatCameMeanwhileKeepsTheCaseOpenAndReleasingAllSparesTheFraud() throws Exception {
        var id = muleCase("NM", "n1", "50000");
        openCase(id);
        muleCase("NM", "n2", "7");

        browser.act("Confirm fraud", "a mule");
        browser.sees("The case stays open", "open because of alerts that came later: 1.");
        browser.press("Show the new alerts");
        browser.sees("7 EUR was sent", "Earlier alerts of this case are confirmed fraud");
        browser.act("Release all", "small");

        browser.sees("Released: 1. Still waiting as confirmed fraud: 1.");
        assertThat(resolved()).contains("n2").doesNotContain("n1");
    }

    @Test
    void aTransfersOwnPageKnowsWhatColleaguesDidToItsCase() throws Exception {
        var id = muleCase("OM", "o1", "10");
        var seen = ben.get("/v1/cases/" + id + "/file").ok().get("alerts_through");
        muleCase("OM", "o2", "70000");
        browser.enter("[type=search]", "o2");
        browser.sees("70,000.00 EUR", "Nobody has acted yet");
        ben.post("/v1/cases/" + id + "/actions", "{'action':'confirm','why':'a mule','alerts_through':" + seen + "}")
                .ok();

        browser.act("Release", "fine");

        browser.sees("transfer o2: 70,000.00 EUR from PAYER-O2 to OM", "Not done: ben confirmed fraud at");
        assertThat(browser.text()).doesNotContain("position");
        browser.press("Cancel");
        browser.sees("ben confirmed fraud\na mule");
        assertThat(resolved()).doesNotContain("o2");
    }

    @Test
    void aCasesPageKnowsWhatColleaguesDidToItsTransfers() throws Exception {
        muleCase("GM", "g1", "10");
        var id = muleCase("GM", "g2", "20");
        for (var words : List.of("Release all", "Confirm fraud")) {
            var rejected = words.equals("Release all") ? "g1" : "g2";
            openCase(id);
            browser.reload();
            browser.sees("Case " + id);
            ben.post("/v1/transfers/" + rejected + "/actions", "{'action':'reject','why':'fraud'}")
                    .ok();

            browser.act(words, "as I see it");

            browser.sees("Not done: ben ", "rejected the ", "transfer " + rejected);
            browser.press("Cancel");
        }
    }

    @Test
    void aReleasePassesNoNewNoteAndARejectionNoRemovedFlag() throws Exception {
        var id = muleCase("NTM", "nt1", "10");
        openCase(id);
        ben.post("/v1/transfers/nt1/actions", "{'action':'note','why':'The police rang: do not pay'}")
                .ok();

        browser.act("Release", "looks fine");
        browser.sees("Not done: ben added a note at");
        browser.press("Cancel");
        browser.sees("The police rang");

        ben.overwrite("/v1/accounts/NTM/actions", "{'action':'unflag_mule','why':'a mix-up'}")
                .ok();
        browser.act("Reject", "a mule");
        browser.sees("Not done: NTM has lost its mule flag since");
        assertThat(resolved()).doesNotContain("nt1");
    }

    @Test
    void aPageFromBeforeARestoreDoesNothing() throws Exception {
        var id = muleCase("RSM", "rs1", "10");
        var file = ana.get("/v1/transfers/rs1/file").body();
        browser.pretend("v1/transfers/-/file?id=rs1", file.replace("\"seen\":\"0.", "\"seen\":\"former."));
        openCase(id);

        browser.act("Release", "from the old page");

        browser.sees("Not done: it was made on a view of another cluster");
        assertThat(resolved()).doesNotContain("rs1");
    }

    @Test
    void anUnknownAccountIsNotFlaggedFromAPageOlderThanAColleaguesClearing() {
        browser.enter("[type=search]", "cleared since");
        browser.sees("Nothing has this id");
        ben.post("/v1/accounts/CLEAREDSINCE/actions", "{'action':'flag_mule','why':'a report'}")
                .ok();
        ben.overwrite("/v1/accounts/CLEAREDSINCE/actions", "{'action':'unflag_mule','why':'withdrawn'}")
                .ok();

        browser.act("Flag as mule", "the same report");
        browser.sees("Not done: ben removed the mule flag");

        browser.reload();
        browser.act("Flag as mule", "a new report");
        browser.sees("Remove mule flag");
    }
}
