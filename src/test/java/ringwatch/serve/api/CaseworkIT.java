package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;
import static ringwatch.serve.api.Caller.tree;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The analysts' calls: queues, cases, releases and their objections. */
class CaseworkIT extends CaseworkStory {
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
            var again = north.submit(transfer("held" + i, "P" + i, "M1", "10")).ok();
            assertThat(again.properties()).containsAll(row.properties());
            assertThat(again.get("money").asString()).isEqualTo(released == 200 ? "paid" : "undone");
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
        var seen = ana.get(path + "/file").ok().get("seen");
        admin.submit(transfer("b3", "BD", "BM", "10")).ok();
        caseOf(cluster, ana, "b3");

        assertThat(ana.post(path + "/transfers", "{'action':'release','why':'fine','seen':" + seen + "}")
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
                .isEqualTo(tree("{'items':[{'kind':'identifier','id':'phone:+49307'}],'complete':true}"));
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
        confirm(ana, path);
        var release = "{'action':'release','why':'fine'%s}";

        var refused = ben.post("/v1/transfers/k1/actions", release.formatted(""));
        refused.isProblem(409, "ana confirmed fraud");
        long despite = refused.json().get("despite").asLong();
        ben.post(path + "/transfers", release.formatted("")).isProblem(409, "ana chose confirm");
        ben.post(path + "/transfers", "{'action':'reject','why':'no','seen':" + stale.get("seen") + "}")
                .isProblem(409, "ana chose confirm");
        for (long other : new long[] {despite - 1, despite + 1}) {
            ben.post("/v1/transfers/k1/actions", release.formatted(",'despite':" + other))
                    .isProblem(409, "ana confirmed fraud");
        }
        assertThat(ids(ana.get("/v1/resolutions"))).doesNotContain("k1");

        var released = ben.post("/v1/transfers/k1/actions", release.formatted(",'despite':" + despite))
                .ok();
        assertThat(released.get("why").asString()).startsWith("fine\nReleased although ana confirmed fraud");
        assertThat(ben.post("/v1/transfers/k1/actions", release.formatted(",'despite':" + despite))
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
    void reopeningBringsBackOnlyTheAlertsOfTheClosingThatItUndoes() throws Exception {
        var id = muleCase("UM", "u1", "777777");
        var path = "/v1/cases/" + id;
        confirm(ana, path);
        muleCase("UM", "u2", "7");
        ana.post(path + "/actions", "{'action':'false_alarm','why':'small'}").ok();

        ana.overwrite(path + "/actions", "{'action':'reopen','why':'a second look'}")
                .ok();
        assertThat(ana.get(path + "/file").ok().get("open_alert_count").asInt()).isOne();
        assertThat(ids(ana.get("/v1/queue?view=newest"))).contains(id);
        assertThat(ids(ana.get("/v1/queue?min_amount=777777"))).doesNotContain(id);

        ana.overwrite(path + "/actions", "{'action':'reopen','why':'at both'}").ok();
        assertThat(ana.get(path + "/file").ok().get("open_alert_count").asInt()).isEqualTo(2);
    }

    @Test
    void reopeningOpensACaseThatWasClosedTwiceForTheSameAlerts() throws Exception {
        var path = "/v1/cases/" + muleCase("WM", "w1", "10");
        ana.post(path + "/actions", "{'action':'false_alarm','why':'a gift'}").ok();
        ana.overwrite(path + "/actions", "{'action':'confirm','why':'fraud'}").ok();

        ana.overwrite(path + "/actions", "{'action':'reopen','why':'a second look'}")
                .ok();

        assertThat(ana.get(path + "/file").ok().get("status").asString()).isEqualTo("open");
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
    void aTransferWhosePayeeWasFlaggedSinceIsNotReleased() throws Exception {
        assertThat(admin.submitLines(
                                timed("g1", "GA", "GB", "100", "10:00"),
                                timed("g2", "GB", "GC", "90", "11:00"),
                                timed("g3", "GC", "GA", "80", "12:00"))
                        .lines())
                .extracting(row -> row.get("decision").asString())
                .containsExactly("approve", "approve", "hold");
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
    void theOverviewOfAnyNodeCountsDecisionsThatWentThroughAnother() throws Exception {
        admin.submit(transfer("counted", "OA", "OB", "1")).ok();

        cluster.await(
                "the second to end",
                () -> ben.get("/v1/overview")
                        .ok()
                        .get("seconds")
                        .valueStream()
                        .anyMatch(second -> second.get("approve").asLong() > 0));

        assertThat(ben.get("/v1/overview").ok().get("nodes")).hasSize(5);
        assertThat(ben.get("/v1/timeouts").ok().get("complete").asBoolean()).isTrue();
        assertThat(ben.get("/v1/me").ok())
                .isEqualTo(tree("{'name':'ben','role':'analyst','currency':'EUR','cluster':'%s'}"
                        .formatted(cluster.folder().config().id())));
    }
}
