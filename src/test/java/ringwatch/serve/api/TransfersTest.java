package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.quoted;
import static ringwatch.serve.api.Caller.transfer;
import static ringwatch.serve.api.Caller.tree;
import static ringwatch.serve.iso.Messages.document;
import static ringwatch.serve.iso.Messages.transaction;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.query.Read;

class TransfersTest {
    private static final Map<String, Outcome> OUTCOMES = Map.of(
            "held", new Outcome.Decided(new Row(Name.of("held"), 5, List.of(Reason.RING, Reason.MULE), 0, 3)),
            "waiting", new Outcome.Undecided(6),
            "taken", new Outcome.Conflict(false),
            "refused", new Outcome.Refused("overload"),
            "lost", new Outcome.Unknown());

    @AutoClose
    private final Served served = new Served();

    private final FakeService node = served.node;
    private final Caller admin = served.admin;

    private void outcomesFollowIds() {
        node.outcome = transfer -> OUTCOMES.get(transfer.id().toString());
    }

    @Test
    void eachOutcomeHasItsStatus() {
        outcomesFollowIds();
        assertThat(admin.submit(transfer("held")).ok()).isEqualTo(tree("""
                {'id':'held','position':5,'decision':'hold','reasons':['ring','mule'],'weak_reasons':[],'watched_reasons':[],
                 'decided_at':'1970-01-01T00:00:00.000000Z','rules_version':3}"""));
        var waiting = admin.submit(transfer("waiting"));
        assertThat(waiting.status()).isEqualTo(202);
        assertThat(waiting.json()).isEqualTo(tree("{'id':'waiting','position':6}"));
        admin.submit(transfer("taken")).isProblem(409, "id: taken");
        admin.submit(transfer("lost")).isProblem(504, "again");
        admin.submit(transfer("refused")).isProblem(429, "overload");
        assertThat(admin.submit(transfer("refused")).header("Retry-After")).isEqualTo("1");
    }

    @Test
    void aStrainedNodeStatesItsWeightInRefusalsToo() {
        outcomesFollowIds();
        node.weight = 0.25;

        assertThat(admin.submit(transfer("held")).header("Ringwatch-Weight")).isEqualTo("25");
        assertThat(admin.submit(transfer("refused")).header("Ringwatch-Weight")).isEqualTo("25");
        node.refusal = "overload";
        var unread = admin.submit(transfer("held"));
        assertThat(unread.header("Ringwatch-Weight")).isEqualTo("25");
        assertThat(unread.header("Retry-After")).isEqualTo("1");
    }

    @Test
    void oneBadLineSpoilsNoOther() {
        outcomesFollowIds();
        var got = admin.submitLines(
                "\ufeff" + transfer("held") + "\r",
                " \r",
                quoted("{'id':'torn','payer':"),
                transfer("waiting"),
                "[]",
                transfer("zero", "A", "B", "0"),
                transfer("taken"),
                transfer("refused"),
                transfer("lost"),
                "");
        assertThat(got.statuses()).containsExactly(200, 400, 202, 400, 400, 409, 429, 504);
        assertThat(got.lines())
                .extracting(line -> line.path("id").asString(""))
                .containsExactly("held", "torn", "waiting", "", "zero", "taken", "refused", "lost");
    }

    @Test
    void aRequestOfWhichNothingWasLetInIsRefusedWhole() {
        outcomesFollowIds();
        admin.submitLines(transfer("refused"), "bad", transfer("refused")).isProblem(429, "overload");
    }

    @Test
    void takesTenThousandLinesAndNoMore() {
        var lines = (transfer("T") + "\n\n").repeat(10_000);
        admin.submitLines(lines + transfer("T")).isProblem(413, "10000");
        assertThat(node.transfers()).isEmpty();
        assertThat(admin.submitLines(lines).statuses()).hasSize(10_000).containsOnly(200);
        assertThat(admin.submitLines("").lines()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"application/json; charset=UTF-8", "application/x-www-form-urlencoded", "text/plain"})
    void readsJsonUnderTheTypesThatClientsGiveIt(String type) {
        var json = quoted("{'id':'100%&=é','payer':7,'payee':'b','amount':1.25e1,'time':null,'metadata':{'id':[]}}");
        admin.post("/v1/transfers", type, "\ufeff" + json + "\r\n").ok();
        assertThat(node.transfers())
                .containsExactly(new Transfer(Name.of("100%&=é"), Name.of("7"), Name.of("B"), 1250, 0, true, null));
    }

    @Test
    void aNumberIsNeverReadAsAFloat() {
        admin.submit(transfer("T").replace("\"10\"", "999999999999999.99")).ok();
        assertThat(node.transfers().getFirst().amountMinor()).isEqualTo(99_999_999_999_999_999L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1e999999999", "1e-999999999", "1e99999999999", "true", "[1]", "-0.0", "1,\"amount\":2"})
    void refusesAnAmountThatIsNoneOrTwo(String amount) {
        admin.submit(transfer("T").replace("\"10\"", amount)).isProblem(400, "amount: ");
        assertThat(node.transfers()).isEmpty();
    }

    @Test
    void refusesWhatIsNotOneObject() {
        admin.submit("").isProblem(400, "expected an object");
        admin.submit(transfer("T") + transfer("U")).isProblem(400, "application/x-ndjson");
        admin.submit("{\"x\":" + "[".repeat(100_000)).isProblem(400, "nested");
        admin.submit("\0\0\0{\0").isProblem(400, "JSON");
        admin.submit(transfer("T").replace("\"T\"", "\"T\\ud800\"")).isProblem(400, "id: ");
        admin.submit(transfer("T").replace("\"T\"", "true")).isProblem(400, "id: ");
        assertThat(node.transfers()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/b", "..", ".", "a+b c", "100%25", "a?b#c;d", "{id}", "ü😀"})
    void anyIdCanBeAskedFor(String id) {
        admin.get("/v1/transfers/" + Caller.encoded(id)).isProblem(404, "no transfer");
        assertThat(node.askedFor).hasToString(id);
    }

    @Test
    void aPlusInAPathIsAPlusAndBadEscapesAreRefused() {
        admin.get("/v1/transfers/a+b");
        assertThat(node.askedFor).hasToString("a+b");
        admin.get("/v1/transfers/a%FF").isProblem(400, "id: ");
    }

    @Test
    void showsUndecidedAndHistoricalTransfersWithoutADecision() {
        var transfer = new Transfer(Name.of("T"), Name.of("A"), Name.of("B"), 1000, 0, false, "IR");
        node.stored = new Read.Found<>(new StoredTransfer(4, new Event.Live(transfer), null));
        assertThat(admin.get("/v1/transfers/T").status()).isEqualTo(202);

        node.stored = new Read.Found<>(new StoredTransfer(4, new Event.History(transfer), null));
        assertThat(admin.get("/v1/transfers/T").ok()).isEqualTo(tree("""
                {'id':'T','payer':'A','payee':'B','amount':'10.00','currency':'EUR',
                 'time':'1970-01-01T00:00:00.000000Z','payee_country':'IR','history':true,'position':4,'money':'paid'}"""));

        node.problem = "it is cut off";
        admin.get("/v1/transfers/T").isProblem(503, "cut off");
    }

    @Test
    void aBankHasAnIdSpaceOfItsOwn() {
        var north = admin.with(node.know("north", Grant.Role.BANK));
        assertThat(north.submit(transfer("T1")).ok().get("id").asString()).isEqualTo("T1");
        assertThat(node.transfers().getFirst().id()).hasToString("north:T1");
        north.get("/v1/transfers/south:T1");
        assertThat(node.askedFor).hasToString("north:south:T1");
    }

    @Test
    void aPacs008IsAnsweredInLinesOrWithAPacs002() {
        outcomesFollowIds();
        var message = document("M", transaction("held", "1"), transaction("zero", "0"), transaction("taken", "1"));
        assertThat(admin.submitXml(message, "*/*").statuses()).containsExactly(200, 400, 409);
        assertThat(admin.submitXml(message, Reply.XML).body())
                .containsSubsequence("pacs.002.001.10", ">M<", ">held<", "PDNG", ">hold<", ">ring mule<")
                .containsSubsequence(">zero<", "RJCT", ">invalid<", "amount: ", ">taken<", "RJCT", ">conflict<");
    }

    @Test
    void nothingOfATornOrOverlongMessageIsSaved() {
        var message = document("M", transaction("T", "1"));
        admin.submitXml(message.replace("</Document>", ""), "*/*").isProblem(400, "XML");
        admin.submitXml(document("M", transaction("T", "1").repeat(10_001)), "*/*")
                .isProblem(413, "10000");
        assertThat(node.transfers()).isEmpty();
    }
}
