package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What pages say of requests for a second approval. */
class ConsoleRequestsIT extends ConsoleStory {
    private static Caller cleo;
    private static Caller dora;

    @BeforeAll
    static void askForSecondApprovals() {
        cleo = admin.as("admin", "cleo");
        dora = admin.as("analyst", "dora");
        admin.post("/v1/rules", "{'second_approval_from':10000}").ok();
    }

    @Test
    void aReleasesRequestDeclineAndApproverShowWithItsCase() throws Exception {
        var id = muleCase("AM", "a1", "30000");
        var first = ask(ben, "/v1/transfers/a1/actions", "{'action':'release','why':'she rang'}");
        openCase(id);
        browser.sees("ben asked to release the transfer", "Its release waits for a second approval");

        answer(first, false);
        browser.open(ana.node() + "/#/transfer/a1");
        browser.sees("cleo declined the request");

        var again = CaseworkStory.action(
                "release", ben.get("/v1/transfers/a1/file").ok().get("seen"));
        var despite = ben.post("/v1/transfers/a1/actions", again).json().get("despite");
        var second = ask(ben, "/v1/transfers/a1/actions", again.replace("}", ",'despite':" + despite + "}"));
        browser.press("Approvals");
        browser.sees("Would be released although cleo has declined its release.");
        answer(second, true);
        assertThat(ana.get("/v1/cases/" + id + "/file.csv").body()).containsPattern(",approval,,release,a1,.*,cleo,");
        signIn(cleo);
        browser.press("Changes");
        browser.sees("Decline request\nAsked for\nRelease a1 · 30,000.00 EUR\nshe rang");
    }

    @Test
    void anApproverSeesTheAlertsAndAFlagThatCameAfterTheRequest() throws Exception {
        for (var leg : List.of("AB", "BC", "CA")) {
            admin.submit(Caller.transfer(leg, "R" + leg.charAt(0), "R" + leg.charAt(1), "30000"))
                    .ok();
        }
        caseOf("CA");
        var request = ask(ben, "/v1/transfers/CA/actions", "{'action':'release','why':'she rang'}");
        admin.post("/v1/flags", "{'subject':'RB','flag':'mule'}").ok();
        var alone = "{\"items\":[" + ana.get("/v1/approvals/" + request).body() + "]}";
        browser.pretend("v1/approvals?limit=100&after=", alone);

        browser.press("Approvals");
        browser.press("Approve");

        browser.seesInDialog("RB has been flagged as a mule since", "Ring");
        answer(request, false);
    }

    @Test
    void aChangeOfRulesIsInThePagesWordsAndShowsOnceItIsOvertaken() {
        ask(admin, "/v1/rules", "{'flow_window':'P45D','second_approval_from':20000}");
        signIn(cleo);
        browser.press("Approvals");
        browser.sees("to 45 days", "Second approval from: from 10,000.00 EUR to 20,000.00 EUR");

        answer(ask(admin, "/v1/rules", "{'flow_window':'P50D'}"), true);
        browser.press("Refresh");
        browser.sees(
                "Trail window: from 50 days to 45 days", "Cannot be approved, because it could undo a later change");
    }

    @Test
    void aRequestForATokenThatHasExpiredCannotBeApproved() throws Exception {
        admin.post("/v1/tokens", "{'name':'brief','role':'analyst','expires':'PT1S'}");
        var id = ana.get("/v1/approvals")
                .ok()
                .get("items")
                .valueStream()
                .filter(request -> request.at("/what/name").asString("").equals("brief"))
                .findFirst()
                .orElseThrow()
                .get("id")
                .asString();
        cluster.await("its end", () -> ana.get("/v1/approvals/" + id).json().has("obstacle"));

        cleo.post("/v1/approvals/" + id, "{'approve':true}").isProblem(409, "has expired");
    }

    @Test
    void aRevokedTokenIsNamed() {
        var id = admin.post("/v1/tokens", "{'name':'north','role':'bank'}")
                .ok()
                .get("id")
                .asString();
        admin.delete("/v1/tokens/" + id).ok();
        signIn(cleo);
        browser.press("Changes");
        browser.sees("Revoke token\nnorth, bank, with no expiry");
    }

    @Test
    void aTokenToEnableIsNamedAndGroupsWithCommasAreToldApart() {
        var token = tokenOf("ben");
        var request = "{'id':'1','who':'admin','role':'admin','at':'2027-01-01T00:00:00Z','kind':'%s','what':%s}";
        signIn(cleo);
        browser.sees("Changes");
        browser.pretend(
                "v1/approvals?limit=100&after=",
                Caller.quoted("{'items':[%s,%s]}"
                        .formatted(
                                request.formatted("token", "{'action':'enable','id':'" + token + "'}"),
                                request.formatted("provider", "{'admin_groups':['cn=ops','ou=staff']}"))));

        browser.press("Approvals");

        browser.sees("Enable token\nben, analyst, with no expiry", "[\"cn=ops\",\"ou=staff\"]");
    }

    @Test
    void aPauseOfExpiryShowsAndOnlyItsOwnButtonAsksToEndIt() {
        answer(ask(admin, "/v1/rules", "{'hold_for':'P30D','on_expiry':'release'}"), true);
        signIn(cleo);
        browser.sees("Changes");
        browser.pretendAlso("v1/rules", "expiry_paused");
        for (var page : List.of(
                List.of("Cases", "need a person"),
                List.of("Timeouts", "missed the deadline"),
                List.of("Rules", "Hold for"))) {
            browser.press(page.getFirst());
            browser.sees(page.getLast(), "Expiry is paused");
        }

        browser.fill("#hold_for", "31");
        browser.press("Save changes");
        browser.until("the request", () -> ana.get("/v1/approvals").body().contains("hold_for"));
        assertThat(ana.get("/v1/approvals").body()).doesNotContain("on_expiry");
        browser.until("the page anew", () -> browser.valueOf("#hold_for").equals("30"));

        browser.press("Resume, and release what is overdue");
        browser.until("its request", () -> ana.get("/v1/approvals").body().contains("\"on_expiry\":\"release\""));
    }

    @Test
    void aRevocationDuringAQuestionIsExplained() throws Exception {
        var id = muleCase("QM", "q1", "10");
        signIn(dora);
        openCase(id);
        browser.press("Release");
        browser.seesInDialog("This cannot be undone");

        admin.delete("/v1/tokens/" + tokenOf("dora")).ok();

        browser.sees("Sign in");
        browser.open(ana.node() + "/#/queue");
        browser.until("the cause", () -> browser.textOf(".error").contains("token"));
    }

    @Test
    void aPointBetweenThousandsIsRefused() {
        signIn(cleo);
        browser.press("Rules");
        browser.fill("#strong_min_amount", "10.000");
        browser.press("Save changes");
        browser.sees("Least amount must be an amount with at most 2 decimals");
    }

    private static void answer(String request, boolean approve) {
        cleo.post("/v1/approvals/" + request, "{'approve':" + approve + "}").ok();
    }

    private static String tokenOf(String name) {
        return admin.get("/v1/tokens")
                .ok()
                .get("items")
                .valueStream()
                .filter(each -> each.get("name").asString().equals(name))
                .findFirst()
                .orElseThrow()
                .get("id")
                .asString();
    }
}
