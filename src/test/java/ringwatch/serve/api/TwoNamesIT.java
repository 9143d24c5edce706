package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.input.ImportChunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Codec;

class TwoNamesIT extends CaseworkStory {
    private static Caller eve;

    @BeforeAll
    static void askForTwoNames() {
        eve = admin.as("admin", "eve");
        admin.post("/v1/rules", "{'second_approval_from':1000}").ok();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "/v1/high-risk|{'country':'KP'}|{'country':'KP','remove':true}",
                "/v1/accounts|{'account':'A','customer':'c'}|{'account':'A'}",
                "/v1/accounts|{'account':'B','country':'IR'}|{'account':'B','country':'DE'}",
                "/v1/accounts|{'account':'C','bank':'south'}|{'account':'C'}",
                "/v1/accounts|{'account':'D','bank':'south'}|{'account':'D','bank':'north'}",
                "/v1/identifiers|{'customer':'c','kind':'device','value':'d71'}|{'customer':'c','kind':'device','value':'d71','remove':true}",
                "/v1/retention|{'records':null}|{'records':'P400D'}"
            })
    void whatTakesFactsFromTheChecksWaits(String path, String harmless, String loosening) {
        eve.overwrite(path, harmless).ok();

        var asked = eve.overwrite(path, loosening);

        assertThat(asked.status()).isEqualTo(202);
        approve(asked).ok();
        var change = admin.get("/v1/changes?newest_first=true").ok().at("/items/1");
        assertThat(change.get("what")).isEqualTo(asked.json().get("what"));
        assertThat(change.get("approved_by").asString()).isEqualTo("admin");
    }

    @Test
    void oneAdminPadsNoAccount() {
        eve.submit(Caller.transfer("padding", "P", "Q", "50")).isProblem(403, "submitters");
        var history =
                new Event.History(new Transfer(Name.of("past"), Name.of("P"), Name.of("Q"), 5000, 1, false, null));

        eve.send(
                        "PUT",
                        "/v1/imports/" + "0".repeat(64) + "/0",
                        Codec.of(ImportChunk.class).encode(new ImportChunk(List.of(history))),
                        request -> request.header("Content-Type", "application/octet-stream"))
                .isProblem(403, "submitters");

        assertThat(eve.get("/v1/transfers/padding").status()).isEqualTo(404);
        assertThat(eve.get("/v1/transfers/past").status()).isEqualTo(404);
    }

    @Test
    void aHubSubmitsOnEveryNodeOnceTwoNamesHaveListedIt() {
        var hub = admin.as("admin", "hub");
        var asked = hub.overwrite("/v1/rules", "{'submitters':['hub']}");
        hub.submit(Caller.transfer("early")).isProblem(403, "submitters");

        approve(asked).ok();

        for (int node = 4; node >= 0; node--) {
            var there = Caller.adminAt(cluster, node).with(hub.token());
            there.submit(Caller.transfer("of the hub at " + node)).ok();
        }
        assertThat(eve.get("/v1/rules").ok().get("submitters")).hasToString("[\"hub\"]");
    }

    @Test
    void oneAdminDeclaresNoFieldName() {
        var withMemo = ClosedSchemaTest.transferWith("'memo':'rent'");
        var asked = eve.overwrite("/v1/rules", "{'field_names':{'memo':null}}");
        assertThat(asked.json().get("what")).isEqualTo(Caller.tree("{'field_names':{'memo':null}}"));
        admin.submit(withMemo).isProblem(400, "memo");

        approve(asked).ok();
        var row = Caller.adminAt(cluster, 3).submit(withMemo).ok();
        approve(eve.overwrite("/v1/rules", "{'field_names':null}")).ok();

        assertThat(admin.submit(withMemo).ok()).isEqualTo(row);
        admin.submit(withMemo.replace("\"T\"", "\"U\"")).isProblem(400, "memo");
    }

    @Test
    void oneAdminGivesNoIdentifierAnEleventhHolderEvenAllAtOnce() {
        IntFunction<Caller.Got> add = customer ->
                eve.post("/v1/identifiers", "{'customer':'c%d','kind':'device','value':'d9917'}".formatted(customer));
        IntStream.range(0, 8).forEach(customer -> add.apply(customer).ok());

        var racing = IntStream.range(8, 14)
                .mapToObj(customer ->
                        CompletableFuture.supplyAsync(() -> add.apply(customer), Thread::startVirtualThread))
                .toList();

        assertThat(racing).map(each -> each.join().status()).containsExactlyInAnyOrder(200, 200, 202, 202, 202, 202);
        assertThat(add.apply(0).status()).isEqualTo(200);
        approve(add.apply(14)).ok();
        assertThat(add.apply(15).status()).isEqualTo(200);
    }

    @Test
    void aTokenThatIsRevokedWhileItWaitsNeverWorks() {
        var asked = eve.post("/v1/tokens", "{'name':'leaked','role':'admin'}");

        eve.delete("/v1/tokens/" + asked.json().at("/what/id").asString()).ok();

        assertThat(approve(asked).status()).isEqualTo(409);
        assertThat(eve.with(asked.json().get("token").asString()).get("/v1/me").status())
                .isEqualTo(401);
    }

    @Test
    void oneAdminUndoesNoLeg() throws InterruptedException {
        save(admin, "leg");

        var asked = tell(eve, "leg", "rejected");

        assertThat(asked.status()).isEqualTo(202);
        assertThat(tell(eve, "leg", "rejected").json().get("id"))
                .isEqualTo(asked.json().get("id"));
        assertThat(eve.get("/v1/transfers/leg").ok().path("outcomes")).isEmpty();
        approve(asked).ok();
        assertThat(eve.get("/v1/transfers/leg").ok().path("outcomes")).hasSize(1);
        tell(eve, "leg", "rejected").ok();
    }

    @Test
    void anApprovalUndoesNoLegThatHasBeenSettledSince() throws InterruptedException {
        save(admin, "paid");
        var asked = tell(eve, "paid", "rejected");

        tell(eve, "paid", "settled").ok();

        assertThat(approve(asked).status()).isEqualTo(409);
    }

    @Test
    void aRejectionThatOnlyWaitsBarsNoLaterLineOfItsRequest() throws InterruptedException {
        save(admin, "both");

        var answers = eve.post(
                "/v1/outcomes",
                Reply.NDJSON,
                Caller.quoted("{'transfer':'both','outcome':'rejected'}\n{'transfer':'both','outcome':'settled'}"));

        assertThat(answers.statuses()).containsExactly(202, 200);
    }

    @Test
    void aBankUndoesItsOwnLegOnceTwoNamesHaveMadeItsToken() throws InterruptedException {
        var asked = eve.post("/v1/tokens", "{'name':'north','role':'bank'}");
        var north = eve.with(asked.json().get("token").asString());
        assertThat(north.get("/v1/me").status()).isEqualTo(401);

        approve(asked).ok();

        save(north, "own");
        tell(north, "own", "rejected").ok();
    }

    @Test
    void onlyAnAdminApprovesTrustAndWhoeverAskedCanWithdrawIt() {
        admin.submit(Caller.transfer("sweep", "T1", "T2", "10")).ok();
        var trust = "{'action':'trust','why':'A treasury'}";
        var withdrawn = ana.post("/v1/accounts/T1/actions", trust).json();
        var asked = ana.post("/v1/accounts/T2/actions", trust);

        ben.post("/v1/approvals/" + asked.json().get("id").asString(), "{'approve':true}")
                .isProblem(403, "role");

        assertThat(asked.json().get("role").asString()).isEqualTo("admin");
        ana.post("/v1/approvals/" + withdrawn.get("id").asString(), "{'approve':false}")
                .ok();
        approve(asked).ok();
    }

    @Test
    void aTokenThatWasOnlyAskedForMakesNoBankAndOneThatHasExpiredDoes() throws InterruptedException {
        var declined = askForBank("declined", "P1D").json();
        admin.post("/v1/approvals/" + declined.get("id").asString(), "{'approve':false}")
                .ok();
        eve.delete("/v1/tokens/"
                        + askForBank("revoked", "P1D").json().at("/what/id").asString())
                .ok();
        var granted = askForBank("former", "PT20S");
        approve(granted).ok();
        cluster.await("it has expired", () -> !admin.get("/v1/tokens").body().contains("former"));

        var rule = "{'banks':{'%s':{'actions':{'ring':'hold'}}}}";
        for (var bank : List.of("declined", "revoked", "Former", "nobody")) {
            eve.overwrite("/v1/rules", rule.formatted(bank)).isProblem(400, "has had a token");
        }
        assertThat(eve.overwrite("/v1/rules", rule.formatted("former")).status())
                .isEqualTo(202);
    }

    @Test
    void theFoldersTokenAloneSettlesALargeHold() {
        admin.post("/v1/flags", "{'subject':'BIG','flag':'mule'}").ok();
        admin.submit(Caller.transfer("large", "P9", "BIG", "50000")).ok();

        assertThat(tell(eve, "large", "settled").status()).isEqualTo(202);
        tell(admin, "large", "settled").ok();
    }

    @Test
    void reportsEndOnlyOnceASecondNameHasApprovedTheirFalseAlarm() throws InterruptedException {
        var path = report(ben, "r1", "CROOK");
        assertThat(decisionOn("r2", "CROOK")).isEqualTo("review");
        caseOf(cluster, admin, "r2");

        var asked = judge(path, "false_alarm", ",'resolve':true");

        assertThat(asked.status()).isEqualTo(202);
        assertThat(asked.json().get("resolved").asInt()).isOne();
        assertThat(asked.json().has("awaiting_approval")).isFalse();
        assertThat(decisionOn("r3", "CROOK")).isEqualTo("review");
        answer(ana, asked).isProblem(403, "another name");
        ben.post(path + "/actions", action("take", ben.get(path + "/file").ok().get("seen")))
                .ok();
        answer(ben, asked).ok();
        assertThat(decisionOn("r4", "CROOK")).isEqualTo("approve");
        judge(path, "reopen", "").ok();
        assertThat(decisionOn("r5", "CROOK")).isEqualTo("review");
    }

    @Test
    void theSecondNameEndsNoReportThatTheFirstHasNotSeen() {
        var path = report(ben, "s1", "CHEAT");
        var asked = judge(path, "false_alarm", "");
        eve.post("/v1/transfers/s1/report", "{'why':'Another victim'}").ok();

        answer(ben, asked).isProblem(409, "Another victim");

        answer(ben, judge(path, "false_alarm", "")).ok();
        assertThat(decisionOn("s2", "CHEAT")).isEqualTo("approve");
    }

    @Test
    void aConfirmationOvertakesAFalseAlarmThatWaitsAndOneNameDoesNotUndoIt() {
        var path = report(admin.as("bank", "west"), "t1", "THIEF");
        var asked = judge(path, "false_alarm", "");
        judge(path, "confirm", "").ok();
        answer(ben, asked).isProblem(409, "since");

        var reopening = judge(path, "reopen", "");

        assertThat(reopening.status()).isEqualTo(202);
        assertThat(decisionOn("t2", "THIEF")).isEqualTo("review");
        answer(ben, reopening).ok();
        assertThat(decisionOn("t3", "THIEF")).isEqualTo("approve");
    }

    /** Gives the path of the case. */
    private static String report(Caller reporter, String id, String payee) {
        (reporter.equals(ben) ? admin : reporter)
                .submit(Caller.transfer(id, "VICTIM-" + id, payee, "50"))
                .ok();
        var answer = reporter.post("/v1/transfers/" + id + "/report", "{'why':'A scam'}");
        return "/v1/cases/" + answer.ok().get("case").asString();
    }

    private static String decisionOn(String id, String payee) {
        var row = admin.submit(Caller.transfer(id, "PAYER-" + id, payee, "50")).ok();
        return row.get("decision").asString();
    }

    private static Caller.Got judge(String path, String verb, String more) {
        var seen = ana.get(path + "/file").ok().get("seen");
        return ana.post(path + "/actions", action(verb, seen + more));
    }

    /** From a fresh page of the request. */
    private static Caller.Got answer(Caller approver, Caller.Got asked) {
        var path = "/v1/approvals/" + asked.json().get("id").asString();
        var seen = approver.get(path).ok().get("seen");
        return approver.post(path, "{'approve':true,'seen':" + seen + "}");
    }

    private static Caller.Got askForBank(String name, String life) {
        return eve.post("/v1/tokens", "{'name':'%s','role':'bank','expires':'%s'}".formatted(name, life));
    }

    private static void save(Caller sender, String id) {
        sender.submit(Caller.transfer(id, "P", "Q", "50")).ok();
    }

    private static Caller.Got tell(Caller sender, String id, String outcome) {
        return sender.post("/v1/transfers/" + id + "/outcome", "{'outcome':'" + outcome + "'}");
    }

    private static Caller.Got approve(Caller.Got asked) {
        return admin.post("/v1/approvals/" + asked.json().get("id").asString(), "{'approve':true}");
    }
}
