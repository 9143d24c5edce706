package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No money is paid, and no protection lifted, over a warning that nobody was shown. Ana is at the browser. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleStandingIT extends ConsoleStory {
    private static Caller cy;

    @BeforeAll
    static void stallAndAskForSecondApprovals() throws Exception {
        Stall.timeOut(
                cluster,
                transfer("leg1", "LA", "LB", "700"),
                transfer("leg2", "LB", "LC", "650"),
                transfer("leg3", "LC", "LA", "600"),
                transfer("noted", "NA", "NOTED", "30"),
                transfer("large", "GA", "GB", "50000"),
                transfer("harmless", "HA", "HB", "5"));
        cy = admin.as("admin", "cy");
        admin.post("/v1/rules", "{'second_approval_from':10000}").ok();
        note(ben, "accounts/NOTED", "Release NOTHING to this account");
    }

    @Test
    @Order(1)
    void aNoteOnThePayeesAccountIsShownAndKeepsItsTimeoutFromBeingClean() {
        browser.open(ana.node() + "/#/transfer/noted");
        browser.press("Release");
        browser.seesInDialog("ben noted “Release NOTHING to this account”", "UTC on account NOTED");
        picture("noteOnAnAccount");
        browser.press("Cancel");

        browser.press("Timeouts");
        browser.act("Release all clean", "a stall");

        browser.sees("Released: 1. Still waiting for a second approval: 1.", "Awaits approval");
        assertThat(resolved()).containsExactly("harmless");
    }

    @Test
    @Order(2)
    void aSecondSweepAsksForNothingAgainAndADeclinedTimeoutIsNotCleanUnderAnyThreshold() {
        assertThat(ben.post("/v1/timeouts/release", "{'why':'another sweep'}").status())
                .isEqualTo(200);
        assertThat(waiting()).hasSize(1);
        answer(waiting().getFirst(), false);
        answer(ask(admin, "/v1/rules", "{'second_approval_from':100000}"), true);

        browser.press("Timeouts");
        browser.sees("Release declined", "cy declined the request");
        browser.press("Release all clean");

        browser.sees("There is nothing to release.");
        picture("declinedTimeout");
        ben.post("/v1/timeouts/release", "{'why':'a third'}").ok();
        assertThat(resolved()).doesNotContain("large");
        answer(ask(admin, "/v1/rules", "{'second_approval_from':10000}"), true);
    }

    @Test
    @Order(3)
    void aNoteOnOneLegStopsAStaleFalseAlarmAndThenTheReleaseOfEveryLeg() throws Exception {
        openCase(caseOf("leg3"));
        note(ben, "transfers/leg3", "Do not pay ANY leg.");

        browser.act("False alarm", "a family");
        browser.seesInDialog("Not done: ben added a note at", "Do not pay ANY leg.");
        picture("closingOverANote");
        browser.press("Cancel");
        browser.sees("ben added a note\nDo not pay ANY leg.");
        browser.press("False alarm");
        browser.seesInDialog("ben noted “Do not pay ANY leg.”");
        browser.answer("False alarm", "a family");
        browser.sees("Closed: false alarm");

        ben.post("/v1/timeouts/release", "{'why':'a stall'}").ok();
        assertThat(resolved()).doesNotContain("leg1", "leg2", "leg3");
    }

    @ParameterizedTest
    @CsvSource({"own, false", "third, true"})
    void anApprovalIsRefusedOverANoteThatCameWhileItsQuestionWasOpen(String id, boolean isAskedAgain) throws Exception {
        muleCase("M" + id, id, "30000");
        var path = "/v1/transfers/" + id;
        var request = ask(ben, path + "/actions", "{'action':'release','why':'she rang'}");
        browser.press("Approvals");
        browser.press("Approve");
        browser.seesInDialog("It counts at once");

        note(isAskedAgain ? cy : ben, "transfers/" + id, "STOP");
        if (isAskedAgain) {
            var seen = ben.get(path + "/file").ok().get("read_at");
            ask(ben, path + "/actions", "{'action':'release','why':'she rang','seen':" + seen + "}");
        }
        browser.press("Approve");

        browser.seesInDialog("Not done:", "STOP");
        assertThat(resolved()).doesNotContain(id);
        signIn(ben);
        browser.press("Approvals");
        browser.press("Withdraw");
        browser.seesInDialog("nothing changes");
        browser.press("Withdraw");
        browser.sees("Nothing waits for an approval");
        assertThat(ana.get("/v1/approvals/" + request).body()).contains("withdrawn");
    }

    @ParameterizedTest
    @CsvSource({"unflag_mule", "exempt"})
    void whoeverLiftsAProtectionIsShownTheNotesOnItsAccount(String verb) throws Exception {
        var account = "A" + verb.length();
        muleCase(account, "to" + verb, "10");
        var request = ask(ben, "/v1/accounts/" + account + "/actions", "{'action':'" + verb + "','why':'a shop'}");
        note(cy, "accounts/" + account, "DO NOT");

        browser.press("Approvals");
        browser.press("Approve");
        browser.seesInDialog("cy noted “DO NOT”");
        picture("approvingAFlag");
        note(cy, "accounts/" + account, "I mean it");
        browser.press("Approve");

        browser.seesInDialog("Not done: cy added a note at", "I mean it");
        assertThat(ana.get("/v1/accounts/" + account).ok().get("flags")).isEqualTo(Caller.tree("['mule']"));
        answer(request, false);
    }

    @Test
    void aHoldIsNotShortenedFromAPageThatShowsTheOldEndOfIt() {
        answer(ask(admin, "/v1/rules", "{'hold_for':'P30D','on_expiry':'release'}"), true);
        signIn(cy);
        browser.press("Rules");
        browser.fill("#hold_for", "1");
        answer(ask(admin, "/v1/rules", "{'on_expiry':'reject'}"), true);

        browser.press("Save changes");

        browser.sees("Not done: someone has changed the rules since.");
        assertThat(waiting()).isEmpty();
        browser.press("Reload");
        browser.until("the new rule", () -> browser.valueOf("#on_expiry").equals("Reject"));
        browser.fill("#hold_for", "");
        browser.press("Save changes");
        browser.sees("Of “Hold for” and “Then”, both or neither must be set.");
        browser.fill("#hold_for", "40");
        browser.press("Save changes");
        browser.sees("cy has asked for a change", "Hold for: from 30 days to 40 days");
        picture("rulesWithAWaitingChange");
        answer(waiting().getFirst(), false);
    }

    @Test
    void aRequestSaysWhatChangesFromWhatToWhat() throws Exception {
        muleCase("WM", "what", "1234");
        admin.post("/v1/accounts", "{'account':'ROW','customer':'before','country':'DE'}")
                .ok();
        var requests = List.of(
                ask(cy, "/v1/transfers/what/outcome", "{'outcome':'rejected'}"),
                ask(cy, "/v1/accounts", "{'account':'ROW','customer':'after','country':'DE'}"),
                ask(cy, "/v1/retention", "{'records':'P400D'}"));

        browser.press("Approvals");

        browser.sees(
                "Record as rejected what · 1,234.00 EUR",
                "goes from waiting to rejected",
                "customer: from before to after",
                "Records are kept: from for ever to 400 days");
        picture("requestsInWords");
        requests.forEach(request -> answer(request, false));
    }

    @Test
    void aRingIsConfirmedRejectedAndItsMuleFlaggedInOneStep() throws Exception {
        admin.submitLines(
                        transfer("step1", "SA", "SB", "900"),
                        transfer("step2", "SB", "SC", "850"),
                        transfer("step3", "SC", "SA", "800"))
                .lines();
        openCase(caseOf("step3"));

        browser.press("Confirm fraud");
        browser.press("Reject its waiting transfers too");
        browser.press("SB");
        browser.seesInDialog("1 waiting transfer, 800.00 EUR in all");
        picture("closingInOneStep");
        browser.answer("Confirm fraud", "a ring");

        browser.sees("Rejected: 1. The case is closed.", "Closed: fraud", "ana flagged it as a mule");
        assertThat(resolved()).contains("step3");
        assertThat(ana.get("/v1/accounts/SB").ok().get("flags")).isEqualTo(Caller.tree("['mule']"));
    }

    private static List<String> waiting() {
        return CaseworkStory.ids(ana.get("/v1/approvals"));
    }

    private static void answer(String request, boolean approve) {
        cy.post("/v1/approvals/" + request, "{'approve':" + approve + "}").ok();
    }
}
