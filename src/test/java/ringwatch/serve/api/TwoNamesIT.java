package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.KnownBug;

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
    @KnownBug(
            value = "Under second approvals, an admin's token alone can weaken a finding by adding transfers",
            failsWith = "status of the padding")
    void oneAdminPadsNoAccount() {
        assertThat(eve.submit(Caller.transfer("padding", "P", "Q", "50")).status())
                .as("status of the padding")
                .isEqualTo(403);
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
        save(eve, "leg");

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
        save(eve, "paid");
        var asked = tell(eve, "paid", "rejected");

        tell(eve, "paid", "settled").ok();

        assertThat(approve(asked).status()).isEqualTo(409);
    }

    @Test
    void aRejectionThatOnlyWaitsBarsNoLaterLineOfItsRequest() throws InterruptedException {
        save(eve, "both");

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

    private static void save(Caller sender, String id) throws InterruptedException {
        cluster.await(
                "its saving",
                () -> sender.submit(Caller.transfer(id, "P", "Q", "50")).status() == 200);
    }

    private static Caller.Got tell(Caller sender, String id, String outcome) {
        return sender.post("/v1/transfers/" + id + "/outcome", "{'outcome':'" + outcome + "'}");
    }

    private static Caller.Got approve(Caller.Got asked) {
        return admin.post("/v1/approvals/" + asked.json().get("id").asString(), "{'approve':true}");
    }
}
