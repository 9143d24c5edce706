package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A page vouches only for what it showed. */
class ConsoleWarningsIT extends ConsoleStory {
    private static final String PADDING = "We rang the customer twice, and then her branch. ".repeat(3);

    private static Caller cleo;

    @BeforeAll
    static void askForSecondApprovals() {
        cleo = admin.as("admin", "cleo");
        admin.post("/v1/rules", "{'second_approval_from':10000}").ok();
    }

    @Test
    void anApproverSeesEveryNoteInFullOrGetsNoQuestion() throws Exception {
        var id = muleCase("AM", "a1", "30000");
        var request = ask(ben, "/v1/transfers/a1/actions", "{'action':'release','why':'fine'}");
        note(cleo, "transfers/a1", PADDING + "Do not release. " + PADDING);
        note(cleo, "cases/" + id, "The police asked about it");
        note(ben, "transfers/a1", "Please hurry");
        note(ben, "cases/" + id, "Nothing new");

        browser.press("Approvals");
        browser.press("Approve");
        browser.seesInDialog("Do not release.", "The police asked about it", "Please hurry");
        picture("approvingOverNotes");
        browser.press("Cancel");

        browser.fail("v1/approvals/" + request);
        browser.press("Approve");
        browser.sees("This node does not answer");
        assertThat(browser.text()).doesNotContain("It counts at once");
    }

    @Test
    void releasingAllShowsTheNotesOnEveryTransferAndWhatItWillSpare() throws Exception {
        muleCase("BM", "b1", "10");
        muleCase("BM", "b2", "20");
        var id = muleCase("BM", "b3", "30");
        note(ben, "transfers/b3", "Do not release");
        admin.post("/v1/flags", "{'subject':'PAYER-B2','flag':'mule'}").ok();
        openCase(id);

        browser.press("Release all");

        browser.seesInDialog(
                "ben noted “Do not release”",
                "UTC on transfer b3",
                "Will go on waiting as their payer is flagged: 1 transfer, 20.00 EUR");
        picture("releasingAllOverANote");
        browser.answer("Release all", "ben agrees now");
        browser.sees("Released: 2. Still waiting as their payer is flagged: 1.");
    }

    @Test
    void releasingAllShowsAFlagOnTheMiddleOfARing() throws Exception {
        admin.submitLines(
                        CaseworkStory.timed("m1", "MA", "MB", "9000", "10:00"),
                        CaseworkStory.timed("m2", "MB", "MC", "8100", "11:00"),
                        CaseworkStory.timed("m3", "MC", "MA", "7400", "13:00"),
                        CaseworkStory.timed("m4", "MC", "MA", "7300", "14:00"))
                .lines();
        var id = caseOf("m3");
        assertThat(caseOf("m4")).isEqualTo(id);
        admin.post("/v1/flags", "{'subject':'MB','flag':'mule'}").ok();
        openCase(id);

        browser.press("Release all");

        browser.seesInDialog("MB has been flagged as a mule since one of these transfers was made");
    }

    @Test
    void aRejectionShowsTheEvidenceThatWasWithdrawn() throws Exception {
        for (var account : List.of("WM", "WN")) {
            admin.post("/v1/accounts", "{'account':'" + account + "','customer':'W'}")
                    .ok();
        }
        admin.post("/v1/flags", "{'subject':'WM','flag':'mule'}").ok();
        admin.submit(Caller.transfer("w1", "WP", "WN", "10")).ok();
        admin.submit(Caller.transfer("w2", "WP", "WN", "20")).ok();
        var id = caseOf("w1");
        assertThat(caseOf("w2")).isEqualTo(id);
        admin.overwrite("/v1/accounts", "{'account':'WN','customer':'another'}");
        cleo.get("/v1/approvals")
                .ok()
                .get("items")
                .valueStream()
                .filter(request -> request.get("kind").asString().equals("account"))
                .forEach(request -> cleo.post(
                                "/v1/approvals/" + request.get("id").asString(), "{'approve':true}")
                        .ok());
        openCase(id);

        for (var button : List.of("Reject", "Reject all")) {
            browser.press(button);
            browser.seesInDialog("The row of WN has been changed since");
            browser.press("Cancel");
        }
    }

    @Test
    void aReleaseInOneCaseShowsTheNotesOfTheTransfersOtherCase() throws Exception {
        admin.submitLines(
                        CaseworkStory.timed("c1", "CA", "CB", "900", "10:00"),
                        CaseworkStory.timed("c2", "CB", "CC", "810", "11:00"))
                .lines();
        admin.post("/v1/flags", "{'subject':'CA','flag':'mule'}").ok();
        admin.submit(CaseworkStory.timed("c3", "CC", "CA", "740", "13:00")).ok();
        cluster.await(
                "both alerts",
                () -> ana.get("/v1/transfers/c3/file").json().path("alerts").size() == 2);
        var cases = ana.get("/v1/transfers/c3/file").ok().get("alerts").findValuesAsString("case");
        note(ben, "cases/" + cases.getLast(), "Do not release");
        openCase(cases.getFirst());

        browser.press("Release");

        browser.seesInDialog("transfer c3", "Do not release");
    }

    @Test
    void whatItsBankHasRejectedOrSettledIsNotReleased() throws Exception {
        muleCase("DM", "d1", "10");
        muleCase("DM", "d3", "30");
        openCase(muleCase("DM", "d2", "20"));
        admin.post("/v1/transfers/d3/outcome", "{'outcome':'settled'}").ok();
        admin.post("/v1/transfers/d2/outcome", "{'outcome':'rejected'}").ok();

        browser.act("Release all", "fine");

        browser.sees("Released: 1.");
        assertThat(resolved()).contains("d1").doesNotContain("d2", "d3");
        browser.open(ana.node() + "/#/transfer/d3");
        browser.sees("The money has moved");
    }

    @Test
    void aCaseIsNotClosedOverANoteThatItsPageLacked() throws Exception {
        var id = muleCase("EM", "e1", "10");
        openCase(id);
        note(ben, "cases/" + id, "The victim rang");

        browser.act("False alarm", "looks fine");

        browser.sees("Not done: ben added a note at");
        browser.press("Cancel");
        browser.sees("The victim rang");
        browser.act("Confirm fraud", "as ben says");
        browser.sees("Closed: fraud");
    }

    @Test
    void aFalseAlarmOnReportsShowsANewFlagToBothNames() {
        admin.submit(Caller.transfer("r1", "RV", "RC", "10")).ok();
        var id = ben.post("/v1/transfers/r1/report", "{'why':'A scam'}")
                .ok()
                .get("case")
                .asString();
        admin.post("/v1/flags", "{'subject':'RC','flag':'mule'}").ok();
        openCase(id);

        browser.press("False alarm");
        browser.seesInDialog("RC has been flagged as a mule since", "waits for a second name");
        browser.answer("False alarm", "a quarrel");

        browser.sees("it waits for a second approval");
        browser.sees("asked to close it as a false alarm");
        var request = cleo.get("/v1/approvals")
                .ok()
                .get("items")
                .valueStream()
                .filter(each -> each.at("/what/case").asString("").equals(id))
                .map(each -> "/v1/approvals/" + each.get("id").asString())
                .findFirst()
                .orElseThrow();
        assertThat(cleo.get(request).ok().get("standing").toString()).contains("RC has been flagged", "A scam");
        cleo.post(request, "{'approve':true}").ok();
    }

    @Test
    void aMuleIsNotClearedOverANoteThatItsPageLacked() throws Exception {
        muleCase("FM", "f1", "10");
        browser.open(ana.node() + "/#/account/FM");
        browser.sees("Remove mule flag");
        note(ben, "accounts/FM", "A second victim rang");

        browser.act("Remove mule flag", "a mix-up");

        browser.sees("Not done: ben added a note at");
        browser.press("Cancel");
        browser.sees("A second victim rang");
        browser.act("Remove mule flag", "that too is a mix-up");
        browser.sees("it waits for a second approval");
    }

    @Test
    void releasingAllCleanCountsThoseThatAreCleanNoLonger() {
        browser.press("Timeouts");
        browser.pretend(
                "v1/timeouts?late_check=clean&limit=200",
                Caller.quoted(
                        "{'items':[{'position':1,'amount':'1.00'},{'position':2,'amount':'2.00'}],'complete':true,'read_at':2,'seen':'2'}"));

        browser.act("Release all clean", "a stall");

        browser.sees("Released: 0. Passed over, as something has happened to them since the question: 2.");
    }
}
