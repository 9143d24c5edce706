package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** An analyst's main flows. */
class ConsoleIT extends ConsoleStory {
    @Test
    void onlyAnAnalystsOrAnAdminsTokenSignsIn() {
        assertThat(browser.address()).doesNotContain(ana.token());
        assertThat(admin.with("").get("/").header("Content-Security-Policy")).startsWith("default-src 'none'");
        admin.get("/console/..%2Fapi%2Fopenapi.json").isProblem(404, "no file");
        browser.press("Sign out");

        browser.enter("[type=password]", "wrong");
        browser.sees("unknown, revoked or expired");
        browser.enter("[type=password]", admin.as("bank", "north").token());
        browser.sees("a bank's token");
        browser.enter("[type=password]", ana.token());
        browser.sees("5 of 5", "ana");
    }

    @Test
    void aRingIsTakenFromTheQueueRejectedClosedAndExported() throws Exception {
        admin.submitLines(
                        CaseworkStory.timed("r1", "RA", "RB", "9000", "10:00"),
                        CaseworkStory.timed("r2", "RB", "RC", "8100", "11:00"),
                        CaseworkStory.timed("r3", "RC", "RA", "7400", "13:00"))
                .lines();
        var id = caseOf("r3");

        browser.press("Cases");
        browser.press("Ring");
        browser.until("the filter", () -> browser.address().endsWith("#/queue?reasons=ring"));
        browser.reload();
        browser.press("Take next case");
        browser.sees(
                "9,000 EUR left an account and 7,400 EUR came back through 2 other accounts in 3 hours.",
                "Taken by ana");
        browser.sees("8,100.00 90.0% 60 min", "7,400.00 91.4% 2 h");
        browser.seesInGraph("RA\nstart", "RB", "RC");

        browser.act("Reject", MARKUP);
        browser.sees("Rejected", MARKUP);
        browser.act("Confirm fraud", "=a ring");
        browser.sees("Closed: fraud");
        assertThat(ana.get("/v1/resolutions").ok().get("items"))
                .anyMatch(item -> item.get("why").asString().equals(MARKUP));

        assertThat(export(id, "CSV")).contains(",ana,'=a ring", ",leg,r3/ring,,r1,RA,RB,9000.00,");
        assertThat(Caller.JSON.readTree(export(id, "JSON")).at("/alerts/0/legs"))
                .hasSize(3);
    }

    @Test
    void anAccountIsFoundWalkedFromAndFlagged() throws Exception {
        admin.submitLines(IntStream.range(0, 100)
                        .mapToObj(i -> transfer("w" + i, "W" + i, "SHOP", "1"))
                        .toArray(String[]::new))
                .lines();
        cluster.await(
                "the notice",
                () -> ana.get("/v1/neighbours?kind=account&id=W99").status() == 200);

        browser.enter("[type=search]", "w 7");
        browser.seesInGraph("W7", "SHOP\n100 transfers");
        browser.act("Flag as mule", "a police report");
        browser.sees("ana flagged it as a mule", "Remove mule flag");
        browser.clickInGraph("SHOP\n100 transfers");
        browser.seesInGraph("100\ntransfers in");
        browser.sees("A hub, with 100 transfers in. 41 of them are listed", "W7", "W99");
        assertThat(browser.textOf("h1")).isEqualTo("SHOP");
        browser.act("Exempt", "a merchant");
        browser.sees("End exemption");

        assertThat(admin.get("/v1/accounts/W7").ok().at("/flags/0").asString()).isEqualTo("mule");
        assertThat(admin.get("/v1/accounts/SHOP").ok().at("/flags/0").asString())
                .isEqualTo("exempt");
    }

    @Test
    void releasingAllNamesWhatItPaysAndEndsWithItsPage() throws Exception {
        var first = muleCase("AM", "a1", "10");
        muleCase("BM", "b1", "100000");
        var second = muleCase("BM", "b2", "50000.50");
        openCase(first);
        openCase(second);

        browser.press("Release all");
        browser.sees("case " + second + ": 2 waiting transfers, 150,000.50 EUR in all");
        browser.back();

        browser.sees("Case " + first);
        assertThat(browser.text()).doesNotContain("This cannot be undone");
    }

    @Test
    void releasingAllCountsThoseThatAreStillBeingChecked() throws Exception {
        muleCase("SCM", "sc1", "10");
        var id = muleCase("SCM", "sc2", "10");
        openCase(id);
        browser.pretend(
                "v1/cases/-/transfers?id=" + id + "&after=0",
                Caller.quoted("{'resolved':0,'in_other_cases':0,'still_checking':2,'next':null}"));

        browser.act("Release all", "looks fine");

        browser.sees("Released: 0. Still waiting as their checks have not ended: 2.");
    }

    @Test
    void aBulkActionWhoseAnswerIsLostCountsWhatItDid() throws Exception {
        muleCase("LM", "l1", "1");
        openCase(muleCase("LM", "l2", "2"));
        browser.loseNextAnswer();

        browser.act("Release all", "fine");
        browser.sees("Cut short", "Released: 2 so far.");
        browser.press("Release all");

        browser.sees("Released: 2.");
    }

    @Test
    void confirmedFraudStaysSoUntilEveryClosingSinceIsUndone() throws Exception {
        muleCase("FM", "f1", "1000");
        var id = muleCase("FM", "f2", "2000");
        CaseworkStory.confirm(ana, "/v1/cases/" + id);
        muleCase("FM", "f3", "5");
        openCase(id);
        browser.press("Show the new alerts");
        browser.until("the count", () -> browser.text().contains("3 ALERTS IN THIS CASE, 1 ON THIS PAGE"));

        browser.act("False alarm", "small");
        browser.sees("Closed: fraud", "the later ones were closed as a false alarm");
        assertThat(export(id, "CSV")).contains(",case,,confirmed,");

        browser.act("Reopen", "a slip");
        browser.press("Undo closing");
        browser.answer("Reopen", "a slip");
        browser.until("no fraud", () -> !browser.textOf("main").contains("are confirmed fraud"));
        assertThat(ana.get("/v1/transfers/f1/file").ok().get("objections")).isEmpty();
    }

    @Test
    void lookingAroundListsTheLatestAndClaimsNoMoreThanItListed() throws Exception {
        admin.submitLines(IntStream.range(0, 50)
                        .mapToObj(i -> CaseworkStory.timed("y" + i, "YA", "YB", "7", "10:%02d".formatted(59 - i)))
                        .toArray(String[]::new))
                .lines();
        admin.submit(transfer("y", "YB", "YC", "3")).ok();
        admin.post("/v1/flags", "{'subject':'YA','flag':'mule'}").ok();
        cluster.await(
                "the notice", () -> ana.get("/v1/neighbours?kind=account&id=YC").status() == 200);

        browser.open(ana.node() + "/#/account/YB");

        browser.sees("10:59:00", "10:20:00", "1 transfer\n");
        assertThat(browser.text()).doesNotContain("10:19:00");
        browser.seesInGraph("at least 40 transfers", "3.00", "YA\nmule");
        browser.clickInGraph("YA\nmule");
        browser.act("Remove mule flag", "a slip");
        browser.seesInGraph("YA");
    }

    @Test
    void oddIdsAreFoundAndOpened() throws Exception {
        for (var id : List.of(".", "..", "padded  ")) {
            muleCase("IM", id, "10");
            browser.enter("[type=search]", id);
            browser.until("its page", () -> browser.address().endsWith("#/transfer/" + Caller.encoded(id)));
            browser.act("Reject", "odd");
            browser.until(
                    "its rejection",
                    () -> resolved().contains(id) && browser.text().contains("ana rejected"));
        }
    }

    @Test
    void aTransferIsFoundByItsBanksOwnIdAfterThatBanksOnlyTokenIsRevoked() {
        var token = admin.post("/v1/tokens", "{'name':'gone','role':'bank'}").ok();
        admin.with(token.get("token").asString())
                .submit(transfer("left", "XA", "XB", "1"))
                .ok();
        admin.delete("/v1/tokens/" + token.get("id").asString()).ok();

        browser.enter("[type=search]", "left");

        browser.sees("gone:left");
    }

    @Test
    void aRevokedTokenIsToldSo() {
        var token = admin.post("/v1/tokens", "{'name':'cleo','role':'analyst'}").ok();
        browser.open(ana.node() + "/#token=" + token.get("token").asString());
        browser.sees("cleo", "5 of 5");

        admin.delete("/v1/tokens/" + token.get("id").asString()).ok();

        browser.sees("Sign in", "unknown, revoked or expired");
    }

    @Test
    void aBusySecondBetweenIdleOnesIsDrawn() {
        var overview = (ObjectNode) Caller.tree("{'owed_checks':0,'nodes':[{'id':0,'problem':''}],'end_second':1000}");
        var seconds = overview.putArray("seconds");
        for (int at = 700; at < 1000; at++) {
            int busy = at == 900 ? 9 : 0;
            var second = (ObjectNode) Caller.tree("{'approve':0,'hold':0,'p50_micros':1,'p99_micros':1}");
            seconds.add(second.put("epoch_second", at).put("review", busy).put("timeouts", busy));
        }
        browser.pretend("v1/overview", overview.toString());
        browser.sees("1 of 1");

        browser.until("a red dot", () -> browser.chartHas("Timeouts, % of decisions", 0xc0, 0x34, 0x2b));
    }

    @Test
    void aSlowReleaseCannotBeCancelledAndEndsOnThePage() throws Exception {
        openCase(muleCase("DM", "d1", "10"));
        browser.holdAnswers();
        browser.act("Release", "fine");
        browser.escape();

        browser.sees("Sending…");
        assertThat(browser.text()).doesNotContain("Cancel");
        browser.letAnswersThrough();
        browser.sees("ana released the transfer");
    }

    @Test
    void aProxysErrorPageLeavesAReleaseInDoubt() throws Exception {
        openCase(muleCase("PXM", "px1", "10"));
        browser.loseNextAnswerAtAProxy();

        browser.act("Release", "fine");

        browser.sees("it is not known whether this was done");
        browser.press("Cancel");
    }

    @Test
    void theSameNoteIsKeptTwice() throws Exception {
        var id = muleCase("EM", "e1", "10");
        for (var page : List.of("case/" + id, "transfer/e1", "account/EM")) {
            browser.open(ana.node() + "/#/" + page);
            browser.reload();
            for (int count = 1; count <= 2; count++) {
                int expected = count;
                browser.act("Add note", "No answer on " + page);
                browser.until(
                        "the note",
                        () -> browser.textOf(".activity").split("No answer on " + page, -1).length == expected + 1);
            }
        }
    }

    @Test
    void aCaseIsListedByItsLargestAlertAndStaysInAQueueUntilItsTransfersAreResolved() throws Exception {
        muleCase("UM", "u1", "3");
        var id = muleCase("UM", "u2", "6543");
        ben.post("/v1/cases/" + id + "/actions", "{'action':'take'}").ok();
        openCase(id);
        browser.press("Take case");
        browser.sees("ben is working on this case");
        browser.press("Cancel");
        browser.act("Take case", "ben is ill");
        browser.sees("Taken by ana");
        browser.press("Cases");
        browser.press("Mine");
        browser.until(
                "my case",
                () -> browser.address().endsWith("mine")
                        && browser.textOf("table").contains("6,543.00"));

        browser.press("Payment to the mule UM");
        browser.act("Confirm fraud", "a mule");
        browser.sees("Closed: fraud");
        browser.open(ana.node() + "/#/queue?view=closed");
        browser.sees("Outcome", "6,543.00");
        browser.press("Unresolved");
        browser.sees("still wait to be released", "Payment to the mule UM");
        picture("unresolved");
        browser.press("Payment to the mule UM");
        browser.act("Reject all", "a mule");
        browser.sees("Rejected: 2.");
        assertThat(CaseworkStory.ids(ana.get("/v1/queue?view=unresolved"))).doesNotContain(id);
    }

    @Test
    void aTrailNamesItsCountryAndAnUnknownAccountCanBeFlagged() throws Exception {
        admin.post("/v1/high-risk", "{'country':'KP'}").ok();
        admin.post("/v1/accounts", "{'account':'HC','country':'KP'}").ok();
        admin.submitLines(
                        transfer("h1", "HA", "HB", "10"),
                        transfer("h2", "HB", "HC", "10").replace("}", ",\"payee_country\":\"DE\"}"))
                .lines();
        openCase(caseOf("h2"));
        browser.sees("high-risk country: KP");
        browser.seesInGraph("HC\nhigh-risk: KP");

        browser.enter("[type=search]", "never seen");
        browser.act("Flag as mule", "a police report");
        browser.sees("NEVERSEEN", "Remove mule flag");
    }

    @Test
    void theQueueOutlivesABadLeastValueANewTabAndAPhone() throws Exception {
        var id = muleCase("DE89370400440532013000", "p1", "1234567");
        browser.press("Cases");
        browser.enter("[name=min_amount]", "0.001");
        browser.sees("The least value is not used", "1,234,567.00");

        browser.inNewTab("Payment to the mule DE89370400440532013000", () -> browser.sees("Case " + id));

        browser.asPhone(true);
        assertThat(browser.scrollsSideways()).isFalse();
        picture("queueOnAPhone");
        openCase(id);
        browser.until("the graph to fit", () -> !browser.scrollsSideways());
    }

    @Test
    void anEmailOrAPhoneCannotBeFlaggedAsAMule() {
        admin.post("/v1/identifiers", "{'customer':'cq','kind':'device','value':'laptop-7'}")
                .ok();
        for (var text : List.of("eve@example.org", "+49 30 555 01", "device:tablet")) {
            browser.enter("[type=search]", text);
            browser.sees(text, "Nothing has this id");
            assertThat(browser.text()).doesNotContain("Flag as mule");
        }
        ana.post("/v1/accounts/laptop-7/actions", "{'action':'flag_mule','why':'a report'}")
                .isProblem(400, "cannot be a mule");

        browser.open(ana.node() + "/#/account/eve%40example.org");
        browser.act("Flag as mule", "a report");

        browser.sees("The id must be an account: an email, a phone or a case cannot be a mule.");
        assertThat(admin.get("/v1/accounts/eve%40example.org").status()).isEqualTo(404);
    }

    @Test
    void anAccountThatPaidOnlyItselfIsFoundWithThatTransfer() {
        admin.submit(transfer("own", "SAVER", "SAVER", "4321")).ok();
        browser.until("the notice", () -> ana.get("/v1/accounts/SAVER").status() == 200);

        browser.enter("[type=search]", "saver");

        browser.sees("TO ITSELF", "4,321.00");
        browser.seesInGraph("1 transfer to itself");
    }

    @Test
    void aWalkAmongFortyNeighboursIsReadableAndItsStepsAreInTheAddress() throws Exception {
        admin.submitLines(IntStream.range(0, 40)
                        .mapToObj(i -> transfer("z" + i, "ZP" + i, "ZED", "5"))
                        .toArray(String[]::new))
                .lines();
        admin.submitLines(transfer("zb", "ZED", "ZB", "500"), transfer("zc", "ZB", "ZC", "600"))
                .lines();
        browser.until("the notice", () -> ana.get("/v1/accounts/ZC").status() == 200);
        browser.open(ana.node() + "/#/account/ZED");
        browser.seesInGraph("ZP0", "ZP39", "ZB");
        assertThat(browser.labelSize()).isGreaterThanOrEqualTo(11);
        picture("fortyNeighbours");

        browser.clickInGraph("ZB");
        browser.seesInGraph("ZC");
        browser.reload();

        browser.seesInGraph("ZP0", "ZC");
        assertThat(browser.textOf("h1")).isEqualTo("ZB");
        assertThat(browser.labelSize()).isGreaterThanOrEqualTo(11);
        picture("fortyNeighboursAndAStep");
        browser.back();
        browser.until("the first step", () -> browser.textOf("h1").equals("ZED"));
    }

    @Test
    void aSlowDoubleClickTakesACaseAndKeepsIt() throws Exception {
        var id = muleCase("DCM", "dc1", "10");
        openCase(id);

        browser.pointAndClick("Take case");
        browser.sees("Taken by ana");
        browser.clickAgain();
        browser.act("Add note", "still mine");

        browser.sees("ana added a note", "Taken by ana");
        browser.press("Put back");
        browser.sees("Not taken");
    }

    @Test
    void refusalsAreInAnAnalystsWords() throws Exception {
        browser.open(ana.node() + "/#/transfer/nowhere");
        browser.sees("There is no transfer nowhere.");
        browser.open(ana.node() + "/#/queue?view=best");
        browser.sees("This address is not a valid one.");
        openCase(muleCase("RWM", "rw1", "10"));
        browser.act("Add note", " ");
        browser.sees("The reason must be text of 1 to 2000 characters.");
        browser.open(ana.node() + "/#/account/%E0");
        browser.sees("This address is not a valid one.");
    }

    private static String export(String id, String format) throws IOException {
        var file = downloads.resolve(id + "." + format.toLowerCase(Locale.ROOT));
        browser.press("Export " + format);
        browser.until("the download", () -> file.toFile().length() > 0);
        return Files.readString(file);
    }
}
