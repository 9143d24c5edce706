package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;
import static ringwatch.serve.api.Caller.tree;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.KnownBug;
import ringwatch.tools.cli.LocalCluster;
import tools.jackson.databind.JsonNode;

/** The analysts' calls on one real cluster. Each test keeps to its own accounts, and waits for alerts, not decisions. */
class CaseworkIT {
    private static LocalCluster cluster;
    private static Caller admin;
    private static Caller ana;
    private static Caller ben;

    @BeforeAll
    static void up(@TempDir Path scratch) throws Exception {
        cluster = LocalCluster.up(scratch, 5);
        var urls = cluster.folder().urls();
        admin = new Caller(urls.get(0), cluster.folder().adminToken());
        ana = new Caller(urls.get(1), admin.as("analyst", "ana").token());
        ben = new Caller(urls.get(2), admin.as("analyst", "ben").token());
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    @Test
    void aRingIsQueuedExplainedTakenAndClosed() throws Exception {
        admin.submitLines(
                        timed("r1", "RA", "RB", "9000", "10:00"),
                        timed("r2", "RB", "RC", "8100.50", "11:00"),
                        timed("r3", "RC", "RA", "7400", "13:00"))
                .lines();
        var id = caseOf(cluster, ana, "r3");
        var actions = "/v1/cases/" + id + "/actions";

        assertThat(ids(ana.get("/v1/queue?reasons=ring&min_amount=7400"))).containsExactly(id);
        assertThat(ids(ana.get("/v1/queue?reasons=ring&min_amount=7400.01"))).isEmpty();
        assertThat(ana.get("/v1/cases/" + id + "/file")
                        .ok()
                        .at("/alerts/0/summary")
                        .asString())
                .isEqualTo("9,000 EUR left an account and 7,400 EUR came back through 2 other accounts in 3 hours.");

        var taken = ana.post(actions, "{'action':'take'}").ok();
        assertThat(ana.post(actions, "{'action':'take'}").ok()).isEqualTo(taken);
        assertThat(ids(ana.get("/v1/queue?view=mine"))).contains(id);
        assertThat(ids(ben.get("/v1/queue?view=mine"))).doesNotContain(id);
        ben.post(actions, "{'action':'false_alarm','why':'payroll'}").isProblem(409, "ana chose take");
        ben.post(actions, "{'action':'note','why':'=1+1'}").ok();
        ana.post(actions, "{'action':'confirm'}").isProblem(400, "why: missing");
        ana.post(actions, "{'action':'release','why':'no'}").isProblem(400, "action: got");
        ana.post(actions, "{'action':'confirm','why':'a ring'}").ok();

        assertThat(ids(ben.get("/v1/queue?reasons=ring"))).isEmpty();
        assertThat(ids(ben.get("/v1/queue?view=closed"))).contains(id);
        assertThat(ben.get("/v1/cases/" + id + "/file.csv").body())
                .contains(",case,,confirmed,", ",ben,'=1+1\r\n", ",leg,r3/ring,,r2,RB,RC,8100.50,EUR,");
    }

    @Test
    void ofTwoResolutionsAtOnceOneCountsAndOnlyItsBankIsTold() throws Exception {
        var north = admin.as("bank", "north");
        var south = admin.as("bank", "south");
        admin.post("/v1/flags", "{'subject':'M1','flag':'mule'}").ok();
        var winners = new ArrayList<String>();
        for (int i = 0; i < 10; i++) {
            var row = north.submit(transfer("held" + i, "P" + i, "M1", "10")).ok();
            var path = "/v1/transfers/north:held" + i + "/actions";
            var rejecting = CompletableFuture.supplyAsync(() -> ben.post(path, "{'action':'reject','why':'b'}"));
            int released = ana.post(path, "{'action':'release','why':'a'}").status();

            assertThat(List.of(released, rejecting.join().status())).containsExactlyInAnyOrder(200, 409);
            assertThat(north.submit(transfer("held" + i, "P" + i, "M1", "10")).ok())
                    .isEqualTo(row);
            winners.add("held" + i + (released == 200 ? " release" : " reject"));
        }

        var feed = north.get("/v1/resolutions").ok();
        assertThat(feed.get("items"))
                .noneMatch(item -> item.has("why") || item.has("by"))
                .extracting(item ->
                        item.get("id").asString() + " " + item.get("action").asString())
                .isEqualTo(winners);
        assertThat(ids(north.get("/v1/resolutions?after=" + feed.get("next").asString())))
                .isEmpty();
        assertThat(ids(south.get("/v1/resolutions"))).isEmpty();
        assertThat(ids(ana.get("/v1/resolutions"))).contains("north:held9");
        assertThat(ids(ana.get("/v1/search?q=held9"))).containsExactly("north:held9");
        north.get("/v1/queue").isProblem(403, "bank");
        north.post("/v1/transfers/north:held0/actions", "{'action':'release','why':'mine'}")
                .isProblem(403, "bank");
    }

    @Test
    void aFlaggedAccountHoldsTheNextTransferAndANewAlertBringsItsClosedCaseBack() throws Exception {
        admin.submit(transfer("f0", "FA", "FM", "5")).ok();
        ana.post("/v1/accounts/fm/actions", "{'action':'flag_mule','why':'police report'}")
                .ok();
        admin.submit(transfer("f1", "FB", "FM", "5")).ok();
        var id = caseOf(cluster, ana, "f1");
        ana.post("/v1/cases/" + id + "/actions", "{'action':'confirm','why':'a mule'}")
                .ok();
        assertThat(ids(ana.get("/v1/queue?view=newest"))).doesNotContain(id);

        admin.submit(transfer("f2", "FC", "FM", "6")).ok();

        assertThat(caseOf(cluster, ana, "f2")).isEqualTo(id);
        assertThat(ids(ana.get("/v1/queue?view=newest&limit=1"))).containsExactly(id);
        var around = ben.get("/v1/neighbours?kind=account&id=FM").ok();
        assertThat(around.at("/account/flags")).isEqualTo(tree("['mule']"));
        assertThat(around.at("/actions/0/by").asString()).isEqualTo("ana");
        ana.post("/v1/accounts/nobody/actions", "{'action':'exempt','why':'typo'}")
                .isProblem(404, "no account");
    }

    @Test
    void releasingAWholeCaseSparesTransfersThatItsAuthorHasNotSeenOrThatAreInAnotherCase() throws Exception {
        admin.post("/v1/flags", "{'subject':'BM','flag':'mule'}").ok();
        admin.post("/v1/high-risk", "{'country':'KP'}").ok();
        admin.submitLines(
                        transfer("b0", "BA", "BB", "10"),
                        transfer("b1", "BB", "BM", "10").replace("}", ",\"payee_country\":\"KP\"}"),
                        transfer("b2", "BC", "BM", "10"))
                .lines();
        caseOf(cluster, ana, "b1");
        var path = "/v1/cases/" + caseOf(cluster, ana, "b2");
        var seen = ana.get(path + "/file").ok().get("alerts_through");
        admin.submit(transfer("b3", "BD", "BM", "10")).ok();
        caseOf(cluster, ana, "b3");

        assertThat(ana.post(path + "/transfers", "{'action':'release','why':'fine','alerts_through':" + seen + "}")
                        .ok())
                .isEqualTo(tree("{'resolved':1,'in_other_cases':1,'next':null}"));
        assertThat(ids(ana.get("/v1/resolutions"))).contains("b2").doesNotContain("b1", "b3");
        assertThat(ana.post(path + "/transfers", "{'action':'reject','why':'no'}")
                        .ok()
                        .get("resolved")
                        .asInt())
                .isEqualTo(2);
    }

    @Test
    void neighboursAreListedAndOfAHubsTheLatestAndTheOneThatLedThere() throws Exception {
        admin.post("/v1/accounts", "{'account':'N0','customer':'c0'}").ok();
        admin.post("/v1/identifiers", "{'customer':'c0','kind':'phone','value':'+49 30 7'}")
                .ok();
        admin.submitLines(IntStream.range(0, 41)
                        .mapToObj(i -> transfer("n" + i, "N" + i, "HUB", "1"))
                        .toArray(String[]::new))
                .lines();

        cluster.await(
                "the notice",
                () -> neighbours("account", "HUB").at("/groups/1/count").asInt() == 41);

        assertThat(neighbours("account", "HUB").at("/groups/1/items"))
                .extracting(item -> item.get("id").asString())
                .isEqualTo(IntStream.range(1, 41).mapToObj(i -> "N" + i).toList());
        assertThat(ana.get("/v1/neighbours?kind=account&id=HUB&via=n0").ok().at("/groups/1/items"))
                .extracting(item -> item.get("id").asString())
                .hasSize(41)
                .contains("N0");
        assertThat(neighbours("account", "n0").at("/groups/2/items/0/transfers").asInt())
                .isEqualTo(41);
        assertThat(ana.get("/v1/search?q=%2B49-307").ok())
                .isEqualTo(tree("{'items':[{'kind':'identifier','id':'phone:+49307'}]}"));
        assertThat(neighbours("identifier", "phone:+49307")
                        .at("/groups/0/items/0/id")
                        .asString())
                .isEqualTo("c0");
        assertThat(neighbours("customer", "c0").at("/groups/0/items/0/id").asString())
                .isEqualTo("N0");
    }

    @Test
    void confirmedFraudIsReleasedOnlyBySomeoneWhoOverrulesItOnRecord() throws Exception {
        var path = "/v1/cases/" + muleCase("KM", "k1", "50000");
        var stale = ben.get(path + "/file").ok();
        long confirmed = confirm(ana, path);
        var release = "{'action':'release','why':'fine'%s}";

        var refused = ben.post("/v1/transfers/k1/actions", release.formatted(""));
        refused.isProblem(409, "ana confirmed fraud");
        assertThat(refused.json().get("despite").asLong()).isEqualTo(confirmed);
        ben.post(path + "/transfers", release.formatted("")).isProblem(409, "ana chose confirm");
        ben.post(path + "/transfers", "{'action':'reject','why':'no','seen':" + stale.get("read_at") + "}")
                .isProblem(409, "ana chose confirm");
        ben.post("/v1/transfers/k1/actions", release.formatted(",'despite':" + (confirmed - 1)))
                .isProblem(409, "ana confirmed fraud");
        assertThat(ids(ana.get("/v1/resolutions"))).doesNotContain("k1");

        var released = ben.post("/v1/transfers/k1/actions", release.formatted(",'despite':" + confirmed))
                .ok();
        assertThat(released.get("why").asString()).startsWith("fine\nReleased although ana confirmed fraud");
        assertThat(ben.post("/v1/transfers/k1/actions", release.formatted(",'despite':" + confirmed))
                        .ok())
                .isEqualTo(released);
    }

    @Test
    void releasingAllOfAReopenedCaseSparesItsConfirmedFraudWhateverIsSaidOfTheNewAlert() throws Exception {
        var path = "/v1/cases/" + muleCase("LM", "l1", "50000");
        confirm(ana, path);
        muleCase("LM", "l2", "7");
        ana.post(path + "/actions", "{'action':'false_alarm','why':'small'}").ok();

        assertThat(ben.post(path + "/transfers", "{'action':'release','why':'small'}")
                        .ok())
                .isEqualTo(tree("{'resolved':1,'in_other_cases':0,'confirmed_fraud':1,'next':null}"));
        assertThat(ids(ana.get("/v1/resolutions"))).contains("l2").doesNotContain("l1");
    }

    @Test
    void noReleaseCountsAfterAConfirmationThatWasSentToAnotherNodeAtTheSameMoment() throws Exception {
        for (int i = 0; i < 40; i++) {
            var id = "race" + i;
            var path = "/v1/cases/" + muleCase("RACE" + i, id, "10");
            // A release reads for longer than a confirmation does, so these delays straddle the moment of its check.
            var later = CompletableFuture.delayedExecutor(i % 20, TimeUnit.MILLISECONDS);
            var confirming = CompletableFuture.supplyAsync(() -> confirm(ana, path), later);
            var release = ben.post(
                    i % 2 == 0 ? "/v1/transfers/" + id + "/actions" : path + "/transfers",
                    "{'action':'release','why':'fine'}");
            long confirmed = confirming.join();

            var actions = ana.get("/v1/transfers/" + id + "/file").ok().get("actions");
            assertThat(actions)
                    .hasSize(
                            release.status() == 200
                                            && release.json().path("resolved").asInt(1) == 1
                                    ? 1
                                    : 0)
                    .allMatch(action -> action.get("position").asLong() < confirmed);
        }
    }

    @Test
    void oneActionThatIsSentToTwoNodesAtOnceCountsOnce() throws Exception {
        var anaElsewhere = ben.with(ana.token());
        var path = "/v1/cases/" + muleCase("TWICE", "twice", "10");
        for (int round = 1; round <= 10; round++) {
            confirm(ana, path);
            var reopen = "{'action':'reopen','why':'a second look'}";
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
        admin.post("/v1/flags", asReferenceData).ok();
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
                .ok();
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
    void changesThatContradictEachOtherAreAllSavedWhileTheirSendersWait() {
        try (var senders = Executors.newFixedThreadPool(8)) {
            var answers = IntStream.range(0, 80)
                    .mapToObj(i -> CompletableFuture.supplyAsync(
                            () -> (i % 3 == 0 ? ben.with(admin.token()) : admin)
                                    .post(
                                            "/v1/flags",
                                            "{'subject':'CONTESTED','flag':'mule','remove':%s}".formatted(i % 2 == 0)),
                            senders))
                    .toList();

            answers.forEach(answer -> answer.join().ok());
        }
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

    private static String action(String verb, Object seen) {
        return "{'action':'%s','why':'a reason','seen':%s}".formatted(verb, seen);
    }

    @Test
    void clearingAFlagThatWasAllThatWasKnownOfAnAccountCanBeSentAgain() {
        var clear = "{'action':'unflag_mule','why':'a slip'}";
        ana.post("/v1/accounts/ONLY-FLAGGED/actions", clear).isProblem(404, "account");
        admin.post("/v1/flags", "{'subject':'ONLY-FLAGGED','flag':'mule'}").ok();

        ana.post("/v1/accounts/ONLY-FLAGGED/actions", clear).ok();
        ana.post("/v1/accounts/ONLY-FLAGGED/actions", clear).ok();
    }

    @Test
    void aTransferWhosePayeeWasFlaggedSinceIsNotReleased() throws Exception {
        admin.submitLines(
                        timed("g1", "GA", "GB", "100", "10:00"),
                        timed("g2", "GB", "GC", "90", "11:00"),
                        timed("g3", "GC", "GA", "80", "12:00"))
                .lines();
        var path = "/v1/cases/" + caseOf(cluster, ana, "g3");
        admin.post("/v1/flags", "{'subject':'GA','flag':'mule'}").ok();

        ben.post("/v1/transfers/g3/actions", "{'action':'release','why':'fine'}")
                .isProblem(409, "GA has been flagged");
        assertThat(ben.post(path + "/transfers", "{'action':'release','why':'fine'}")
                        .ok())
                .isEqualTo(tree("{'resolved':0,'in_other_cases':0,'payee_flagged':1,'next':null}"));
        confirm(ana, path);
    }

    @Test
    void aHeldLegOfAConfirmedRingAndAMulesOwnPaymentHaveObjections() throws Exception {
        admin.post("/v1/flags", "{'subject':'JB','flag':'mule'}").ok();
        admin.submitLines(
                        timed("j1", "JA", "JB", "100", "10:00"),
                        timed("j2", "JB", "JC", "90", "11:00"),
                        timed("j3", "JC", "JA", "80", "12:00"))
                .lines();
        var mule = "/v1/cases/" + caseOf(cluster, ana, "j1");
        var ring = caseOf(cluster, ana, "j3");
        confirm(ana, "/v1/cases/" + ring);
        admin.post("/v1/flags", "{'subject':'JA','flag':'mule'}").ok();

        assertThat(ben.get("/v1/transfers/j1/file").ok().get("objections"))
                .extracting(objection -> objection.get("ground").asString())
                .containsExactly("confirmed_fraud", "payer_flagged");
        ben.post("/v1/transfers/j1/actions", "{'action':'release','why':'fine'}")
                .isProblem(409, ring + ", which cites this transfer, and the payer JA is flagged");
        ben.post("/v1/transfers/j1/actions", "{'action':'reject','why':'no','position':999999999}")
                .isProblem(409, "another transfer");
        ben.post(mule + "/transfers", "{'action':'release','why':'fine'}").ok();
        assertThat(ids(ana.get("/v1/resolutions"))).doesNotContain("j1");
    }

    @Test
    void anActionOnAViewThatLacksAnAlertOrAColleaguesFlagIsRefused() throws Exception {
        muleCase("VM", "v1", "10");
        ana.post("/v1/accounts/PAYER-v1/actions", "{'action':'flag_mule','why':'police'}")
                .ok();

        ben.post("/v1/transfers/v1/actions", "{'action':'release','why':'fine','alerts_through':0}")
                .isProblem(409, "raised a mule alert since");
        ben.post("/v1/accounts/PAYER-v1/actions", "{'action':'exempt','why':'a shop','seen':0}")
                .isProblem(409, "ana chose flag_mule");
        var seen = neighbours("account", "PAYER-v1").get("seen");
        ben.post("/v1/accounts/PAYER-v1/actions", "{'action':'unflag_mule','why':'a shop','seen':" + seen + "}")
                .ok();
        assertThat(neighbours("account", "PAYER-v1").at("/account/flags")).isEmpty();
    }

    @Test
    @KnownBug("The seen in the answer to take passes over a colleague's release if it is sent with a bulk action")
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

    @Test
    void theOverviewOfAnyNodeCountsDecisionsThatWentThroughAnother() throws Exception {
        admin.submit(transfer("counted", "OA", "OB", "1")).ok();

        cluster.await(
                "the second to end",
                () -> ben.get("/v1/overview")
                        .ok()
                        .get("seconds")
                        .valueStream()
                        .anyMatch(second -> second.get("approve").asLong()
                                        + second.get("review").asLong()
                                > 0));

        assertThat(ben.get("/v1/overview").ok().get("nodes")).hasSize(5);
        assertThat(ben.get("/v1/timeouts").ok().get("complete").asBoolean()).isTrue();
        assertThat(ben.get("/v1/me").ok()).isEqualTo(tree("{'name':'ben','role':'analyst','currency':'EUR'}"));
    }

    private static String muleCase(String mule, String id, String amount) throws InterruptedException {
        return muleCase(cluster, admin, mule, id, amount);
    }

    /** Flags an account and pays it, and gives the case. */
    static String muleCase(LocalCluster cluster, Caller admin, String mule, String id, String amount)
            throws InterruptedException {
        admin.post("/v1/flags", "{'subject':'" + mule + "','flag':'mule'}").ok();
        admin.submit(transfer(id, "PAYER-" + id, mule, amount)).ok();
        return caseOf(cluster, admin, id);
    }

    static long confirm(Caller analyst, String casePath) {
        return analyst.post(casePath + "/actions", "{'action':'confirm','why':'fraud'}")
                .ok()
                .get("position")
                .asLong();
    }

    private static JsonNode neighbours(String kind, String id) {
        return ana.get("/v1/neighbours?kind=" + kind + "&id=" + Caller.encoded(id))
                .ok();
    }

    static String caseOf(LocalCluster cluster, Caller analyst, String transfer) throws InterruptedException {
        Supplier<JsonNode> id = () -> analyst.get("/v1/transfers/" + Caller.encoded(transfer) + "/file")
                .json()
                .at("/alerts/0/case");
        cluster.await("the alert of " + transfer, () -> id.get().isString());
        return id.get().asString();
    }

    static List<String> ids(Caller.Got got) {
        return got.ok()
                .get("items")
                .valueStream()
                .map(item -> item.get("id").asString())
                .toList();
    }

    static String timed(String id, String payer, String payee, String amount, String time) {
        return transfer(id, payer, payee, amount).replace("}", ",\"time\":\"2027-01-04T" + time + ":00Z\"}");
    }
}
