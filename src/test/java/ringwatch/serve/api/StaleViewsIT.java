package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;
import static ringwatch.serve.api.Caller.tree;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that are sent twice, late, at once or from an old view. */
class StaleViewsIT extends CaseworkStory {
    @Test
    void oneActionThatIsSentToTwoNodesAtOnceCountsOnce() throws Exception {
        var anaElsewhere = ben.with(ana.token());
        var path = "/v1/cases/" + muleCase("TWICE", "twice", "10");
        for (int round = 1; round <= 10; round++) {
            var confirmed = ana.overwrite(path + "/actions", "{'action':'confirm','why':'fraud'}")
                    .ok();
            var reopen =
                    round == 1 ? "{'action':'reopen','why':'no view'}" : action("reopen", confirmed.get("position"));
            var twin = CompletableFuture.supplyAsync(() -> anaElsewhere.post(path + "/actions", reopen));

            assertThat(ana.post(path + "/actions", reopen).ok())
                    .isEqualTo(twin.join().ok());
            assertThat(ana.get(path + "/file").ok().get("actions")).hasSize(2 * round);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "false_alarm, reopen, confirm",
        "confirm, reopen, take",
        "take, false_alarm, reopen",
        "take, false_alarm, confirm",
        "note, take, put_back",
        "take, put_back, take"
    })
    void aCopyOfAnActionUndoesNothingThatItsAuthorDidToTheCaseLater(String first, String copied, String later)
            throws Exception {
        var id = first + copied + later;
        var path = "/v1/cases/" + muleCase("OWN" + id, id, "10");
        Function<String, String> onFreshView =
                verb -> action(verb, ana.get(path + "/file").ok().get("seen"));
        ana.post(path + "/actions", onFreshView.apply(first)).ok();
        var copy = onFreshView.apply(copied);
        var saved = ana.post(path + "/actions", copy).ok();
        assertThat(ana.post(path + "/actions", copy).ok()).isEqualTo(saved);
        ana.post(path + "/actions", onFreshView.apply(later)).ok();

        ana.post(path + "/actions", copy).isProblem(409, "ana chose " + later);
        assertThat(ana.get(path + "/file").ok().get("actions")).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({
        "false_alarm reopen confirm, reopen",
        "false_alarm reopen, false_alarm",
        "false_alarm, confirm",
        "take put_back, take"
    })
    void anActionWithNoViewUndoesNothingThatItsAuthorMayHaveDoneLater(String done, String late) throws Exception {
        var id = done.replace(" ", "") + "-" + late;
        var path = "/v1/cases/" + muleCase("BLIND" + id, id, "10") + "/actions";
        Object seen = 0;
        for (var verb : done.split(" ", -1)) {
            seen = ana.post(path, action(verb, seen)).ok().get("seen");
        }

        ana.post(path, "{'action':'" + late + "','why':'held up'}").isProblem(409, "send the seen");
        ana.post(path, action(late, seen)).ok();
    }

    @Test
    void rejectingAllWithNoViewPassesAChangeFromBeforeTheTransferThatRestsOnIt() throws Exception {
        var path = "/v1/cases/" + muleCase("EARLY", "early1", "10") + "/transfers";
        admin.post("/v1/accounts", "{'account':'EARLY','customer':'E'}").ok();
        admin.post("/v1/accounts", "{'account':'SIBLING','customer':'mistaken'}")
                .ok();
        admin.overwrite("/v1/accounts", "{'account':'SIBLING','customer':'E'}").ok();
        admin.submit(Caller.transfer("early2", "SOMEONE", "SIBLING", "10")).ok();
        caseOf(cluster, ana, "early2");

        var all = ana.post(path, "{'action':'reject','why':'fraud'}").ok();

        assertThat(all.get("resolved").asInt()).isEqualTo(2);
    }

    @Test
    void aMuleThatWasClearedAndFlaggedAnewIsNotPaid() throws Exception {
        var path = "/v1/cases/" + muleCase("ANEW", "anew1", "10");
        muleCase("ANEW", "anew2", "10");
        var release = "{'action':'release','why':'the payee is cleared'}";
        admin.post("/v1/flags", "{'subject':'ANEW','flag':'mule'}").ok();
        assertThat(ana.get("/v1/transfers/anew1/file").ok().get("objections")).isEmpty();

        ana.overwrite("/v1/accounts/ANEW/actions", "{'action':'unflag_mule','why':'a mix-up'}")
                .ok();
        ben.post(
                        "/v1/accounts/ANEW/actions",
                        action("flag_mule", neighbours("account", "ANEW").get("seen")))
                .ok();

        ana.post("/v1/transfers/anew1/actions", release).isProblem(409, "ANEW has been flagged as a mule since");
        assertThat(ana.post(path + "/transfers", release)
                        .ok()
                        .get("payee_flagged")
                        .asInt())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"position,1000000000", "history,former.1.1..0"})
    void aViewFromBeforeARestoreVouchesForNothing(String field, String value) throws Exception {
        var id = "restored-" + field;
        var path = "/v1/cases/" + muleCase("R" + field, id, "10");
        confirm(ben, path);
        Function<String, String> body = verb -> action(verb, "'" + value + "'");

        ana.post(path + "/actions", body.apply("reopen")).isProblem(409, "before a restore");
        ana.post(path + "/transfers", body.apply("reject")).isProblem(409, "before a restore");
        ana.post("/v1/transfers/" + id + "/actions", body.apply("release")).isProblem(409, "before a restore");
        ana.post("/v1/accounts/R" + field + "/actions", body.apply("unflag_mule"))
                .isProblem(409, "before a restore");
        ana.post("/v1/timeouts/release", "{'why':'old','seen':'" + value + "'}").isProblem(409, "before a restore");
    }

    @Test
    void aCaseCanBeTakenAndClosedFromOneView() throws Exception {
        var path = "/v1/cases/" + muleCase("ONEVIEW", "one-view", "10") + "/actions";

        ana.post(path, action("take", 0)).ok();
        ana.post(path, action("confirm", 0)).ok();
    }

    @ParameterizedTest
    @CsvSource({"mule, flag_mule, unflag_mule", "exempt, exempt, unexempt"})
    void aStaleActionUndoesNoLaterFlagWhoeverSetItAndHowever(String flag, String set, String clear) {
        var account = "STALE-" + flag;
        var path = "/v1/accounts/" + account + "/actions";
        var asReferenceData = "{'subject':'%s','flag':'%s'}".formatted(account, flag);
        admin.post("/v1/accounts", "{'account':'" + account + "'}").ok();
        admin.post("/v1/flags", asReferenceData).ok();
        ana.post(path, action(clear, 0)).isProblem(409, "as reference data");

        var copy = action(clear, neighbours("account", account).get("seen"));
        var saved = ana.post(path, copy).ok();
        assertThat(ana.post(path, copy).ok()).isEqualTo(saved);
        ana.post(path, action(set, saved.get("position"))).ok();
        ana.post(path, copy).isProblem(409, "ana chose " + set);

        var second = action(clear, neighbours("account", account).get("seen"));
        ana.post(path, second).ok();
        admin.overwrite("/v1/flags", asReferenceData).ok();
        ana.post(path, second).isProblem(409, "as reference data");
        assertThat(neighbours("account", account).at("/account/flags")).isEqualTo(tree("['" + flag + "']"));
    }

    @ParameterizedTest
    @CsvSource({"false, confirm, false_alarm", "true, flag_mule, unflag_mule"})
    void theViewInTheAnswerToANoteVouchesForNothingThatItsAuthorHasNotSeen(
            boolean isAccount, String change, String undoing) throws Exception {
        var id = muleCase("NOTED" + change, "noted" + change, "10");
        var path = (isAccount ? "/v1/accounts/PAYER-noted" + change : "/v1/cases/" + id) + "/actions";
        var bens = ben.post(path, action(change, 0)).ok().get("seen");
        var anas = ana.post(path, action("note", 0)).ok().get("seen");

        ana.post(path, action(undoing, anas)).isProblem(409, "ben chose " + change);
        ben.post(path, action(undoing, ben.post(path, action("note", bens)).ok().get("seen")))
                .isProblem(409, "ana chose note");
        var file = isAccount
                ? neighbours("account", "PAYER-noted" + change)
                : ben.get("/v1/cases/" + id + "/file").ok();
        ben.post(
                        path,
                        action(
                                undoing,
                                ben.post(path, action("note", file.get("seen")))
                                        .ok()
                                        .get("seen")))
                .ok();
    }

    @Test
    void takingACaseVouchesForNoReleaseThatItsAuthorHasNotSeen() throws Exception {
        muleCase("TKM", "tk1", "10");
        var path = "/v1/cases/" + muleCase("TKM", "tk2", "20");
        var seen = ana.get(path + "/file").ok().get("seen");
        ben.post("/v1/transfers/tk1/actions", "{'action':'release','why':'fine'}")
                .ok();
        var taken = ana.post(path + "/actions", "{'action':'take','seen':" + seen + "}")
                .ok();

        var bulk = ana.post(path + "/transfers", "{'action':'reject','why':'fraud','seen':" + taken.get("seen") + "}");

        assertThat(bulk.status()).isEqualTo(409);
    }

    @ParameterizedTest
    @ValueSource(strings = {"take", "put_back", "reopen", "false_alarm"})
    void theViewInTheAnswerMovesOnOnlyPastReleasesThatWereRead(String verb) throws Exception {
        muleCase("RD" + verb, "rd1" + verb, "10");
        var path = "/v1/cases/" + muleCase("RD" + verb, "rd2" + verb, "20");
        boolean isVerdict = List.of("reopen", "false_alarm").contains(verb);
        var page = ana.get(path + "/file").ok().get("seen");
        ben.post("/v1/transfers/rd1" + verb + "/actions", action("release", page))
                .ok();

        var unaware = ana.post(path + "/actions", action(verb, page));
        var next = isVerdict
                ? unaware
                : ana.post(path + "/transfers", action("reject", unaware.ok().get("seen")));
        next.isProblem(409, "ben has since released");

        var aware = ana.post(
                        path + "/actions",
                        action(verb, ana.get(path + "/file").ok().get("seen")))
                .ok();
        ana.post(path + "/transfers", action("reject", aware.get("seen"))).ok();
    }

    @Test
    void anActionOnAViewThatLacksAnAlertOrAColleaguesFlagIsRefused() throws Exception {
        muleCase("VM", "v1", "10");
        ana.post("/v1/accounts/PAYER-v1/actions", "{'action':'flag_mule','why':'police'}")
                .ok();

        ben.post("/v1/transfers/v1/actions", "{'action':'release','why':'fine','alerts_through':0}")
                .isProblem(409, "raised an alert since");
        ben.post("/v1/accounts/PAYER-v1/actions", "{'action':'exempt','why':'a shop','seen':0}")
                .isProblem(409, "ana chose flag_mule");
        var seen = neighbours("account", "PAYER-v1").get("seen");
        ben.post("/v1/accounts/PAYER-v1/actions", "{'action':'unflag_mule','why':'a shop','seen':" + seen + "}")
                .ok();
        assertThat(neighbours("account", "PAYER-v1").at("/account/flags")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aClosingThatNamesNoLastAlertIsKnownAgainAfterAnotherAlert(boolean hasView, boolean isInItsCase)
            throws Exception {
        var id = "again" + hasView + isInItsCase;
        var path = "/v1/cases/" + muleCase("M" + id, id, "10") + "/actions";
        var closing = hasView ? action("false_alarm", 0) : "{'action':'false_alarm','why':'a gift'}";
        var first = ana.post(path, closing).ok();
        muleCase((isInItsCase ? "M" : "OTHER") + id, id + "2", "900000");

        var second = ana.post(path, closing).ok();
        assertThat(second.get("position")).isEqualTo(first.get("position"));
        assertThat(second.get("open_alert_count").asInt()).isEqualTo(isInItsCase ? 1 : 0);
    }

    @Test
    void clearingAFlagThatWasAllThatWasKnownOfAnAccountCanBeSentAgain() {
        var clear = "{'action':'unflag_mule','why':'a slip'}";
        ana.post("/v1/accounts/ONLY-FLAGGED/actions", clear).isProblem(404, "account");
        var flagged = admin.post("/v1/flags", "{'subject':'ONLY-FLAGGED','flag':'mule'}");

        ana.postAfter(flagged, "/v1/accounts/ONLY-FLAGGED/actions", clear).ok();
        ana.postAfter(flagged, "/v1/accounts/ONLY-FLAGGED/actions", clear).ok();
    }

    @Test
    void anActionWithNoViewUndoesNoChangeOfAFlag() {
        var path = "/v1/accounts/NO-VIEW/actions";
        var flag = "{'action':'flag_mule','why':'a report'}";
        var clear = "{'action':'unflag_mule','why':'a mix-up'}";
        ana.post(path, flag).ok();
        ana.post(path, flag).ok();
        ben.post(path, clear).isProblem(409, "could undo");
        var seen = ben.overwrite(path, clear).ok().get("position");

        ana.post(path, flag).isProblem(409, "send the seen");
        ana.post(path, action("flag_mule", seen)).ok();
        ben.post(path, clear).isProblem(409, "could undo");
    }

    @Test
    void theHeaderStandsInForSeen() {
        var path = "/v1/accounts/BY-HEADER/actions";
        var clear = "{'action':'unflag_mule','why':'a mix-up'}";
        var before = ana.get("/v1/rules");
        var flagged = ben.post(path, "{'action':'flag_mule','why':'a report'}");

        ana.postAfter(before, path, clear).isProblem(409, "ben chose flag_mule");
        ana.postAfter(flagged, path, clear).ok();
    }

    @Test
    void theHeaderStandsInForSeenOnACase() throws Exception {
        var path = "/v1/cases/" + muleCase("CASE-BY-HEADER", "by-header", "10") + "/actions";
        var before = ben.get("/v1/rules");
        ana.post(path, action("take", 0)).ok();

        ben.postAfter(before, path, "{'action':'confirm','why':'a mule'}").isProblem(409, "ana chose take");
        ben.overwrite(path, "{'action':'confirm','why':'a mule'}").ok();
    }

    @Test
    void aWalletThatOnlyTheHistoryNamesIsFlagged(@TempDir Path data) throws Exception {
        Files.writeString(data.resolve("identifiers.csv"), "customer,kind,value\nCP,email,purse@mail.de\n");
        Files.writeString(data.resolve("flags.csv"), "subject,flag\npurse@mail.de,mule\n");
        Files.writeString(
                data.resolve("history.csv"),
                "id,payer,payee,amount,time\nHP,FRIEND,purse@mail.de,5,2026-01-15T10:00:00Z\n");

        cluster.run("import", data).succeeded();

        assertThat(admin.get("/v1/accounts/purse@mail.de").ok().get("flags").toString())
                .contains("mule");
    }

    @Test
    void aKnownEmailOrPhoneIsNoMuleUnlessItIsAnAccountToo(@TempDir Path data) throws Exception {
        Files.writeString(data.resolve("accounts.csv"), "account,customer\nwallet@mail.de,CW\n");
        Files.writeString(
                data.resolve("identifiers.csv"),
                "customer,kind,value\nCW,email,wallet@mail.de\nCS,email,scam@mail.de\nCS,email,con@mail.de\nCS,phone,+4917012340987\n");
        Files.writeString(
                data.resolve("flags.csv"), "subject,flag\nScam@mail.de,mule\nwallet@mail.de,mule\nnew@mail.de,mule\n");

        for (int run = 0; run < 2; run++) {
            var result = cluster.run("import", data);
            assertThat(result.status()).isEqualTo(1);
            assertThat(result.err()).contains("flags.csv:2: subject").containsOnlyOnce("cannot be a mule");
        }
        assertThat(admin.get("/v1/accounts/scam@mail.de").ok().get("flags").toString())
                .contains("mule");
        admin.post("/v1/flags", "{'subject':'scam@mail.de','flag':'mule'}").isProblem(400, "cannot be a mule");
        admin.post("/v1/flags", "{'subject':'con@mail.de','flag':'mule'}").isProblem(400, "cannot be a mule");
        admin.post("/v1/flags", "{'subject':'+4917012340987','flag':'mule'}").isProblem(400, "cannot be a mule");
        admin.post("/v1/flags", "{'subject':'wallet@mail.de','flag':'mule'}").ok();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            GONE   | /v1/identifiers | {'customer':'CGONE','kind':'device','value':'GONE-7f3a','remove':true}
            PUBLIC | /v1/flags       | {'subject':'device:PUBLIC-7f3a','flag':'exempt'}
            """)
    void aRejectionPassesNoWithdrawalOfTheIdentifierInItsAlert(String payee, String path, String withdrawal)
            throws Exception {
        for (var account : List.of(payee, "M" + payee)) {
            admin.post("/v1/accounts", "{'account':'%s','customer':'C%1$s'}".formatted(account))
                    .ok();
            admin.post(
                            "/v1/identifiers",
                            "{'customer':'C%s','kind':'device','value':'%s-7f3a'}".formatted(account, payee))
                    .ok();
        }
        admin.post("/v1/flags", "{'subject':'M" + payee + "','flag':'mule'}").ok();
        admin.submit(transfer(payee, "V" + payee, payee, "900")).ok();

        assertOnlyANewViewRejects(payee, path, withdrawal);
    }

    @Test
    void aRejectionPassesNoWithdrawalOfTheCountryInItsAlert() throws Exception {
        admin.post("/v1/high-risk", "{'country':'KP'}").ok();
        admin.post("/v1/accounts", "{'account':'ABROAD','country':'KP'}").ok();
        admin.submit(transfer("inland", "ORIGIN", "RELAY", "900")).ok();
        admin.submit(transfer("abroad", "RELAY", "ABROAD", "890")).ok();

        assertOnlyANewViewRejects("abroad", "/v1/high-risk", "{'country':'KP','remove':true}");
    }

    private static void assertOnlyANewViewRejects(String id, String path, String withdrawal) throws Exception {
        var inCase = caseOf(cluster, ana, id);
        var seen = ana.get("/v1/transfers/" + id + "/file").ok().get("seen");
        var withdrawnAt = admin.overwrite(path, withdrawal).ok().get("position");

        ana.post("/v1/transfers/" + id + "/actions", action("reject", seen)).isProblem(409, "changed since");
        ana.post("/v1/cases/" + inCase + "/transfers", action("reject", seen)).isProblem(409, "changed since");
        ana.post("/v1/transfers/" + id + "/actions", action("reject", withdrawnAt))
                .ok();
    }

    @Test
    void aShorterRetentionNeedsAPositionAndUndoesNoCorrectionAboveIt() {
        var shorter = "{'records':'P9D'}";
        var refused = admin.post("/v1/retention", shorter);
        refused.isProblem(428, "Ringwatch-Position");
        admin.post("/v1/retention", "{'records':null}").ok();

        admin.send(
                        "POST",
                        "/v1/retention",
                        Caller.quoted(shorter).getBytes(UTF_8),
                        request -> request.header("Ringwatch-Position", refused.header("Ringwatch-Position")))
                .isProblem(412, "could undo");
        assertThat(admin.get("/v1/retention").ok().get("records").isNull()).isTrue();
    }
}
