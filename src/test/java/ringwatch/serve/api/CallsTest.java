package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.quoted;
import static ringwatch.serve.api.Caller.tree;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Arrays;
import java.util.Collections;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.input.ImportChunk;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Effect;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.ReasonRules;
import ringwatch.base.model.ReasonRules.Bank;
import ringwatch.base.model.ReasonRules.Does;
import ringwatch.base.model.ReasonRules.Floor;
import ringwatch.base.model.Rules;
import ringwatch.base.wire.Codec;
import ringwatch.pipeline.ingest.Receipt;

/** The calls other than transfers and tokens. */
class CallsTest {
    @AutoClose
    private final Served served = new Served();

    private final FakeService node = served.node;
    private final Caller admin = served.admin;

    @Test
    void theOpenApiFileListsExactlyTheRoutesAndWhoMayCallThem() {
        var described = admin.with("")
                .get("/openapi.json")
                .ok()
                .get("paths")
                .propertyStream()
                .flatMap(path -> path.getValue()
                        .propertyStream()
                        .map(call -> call.getKey() + " " + path.getKey() + " "
                                + call.getValue()
                                        .get("security")
                                        .valueStream()
                                        .map(way -> way.at("/token/0").asString())
                                        .toList()));
        var routed = ApiServer.routes(Served.CONFIG, node, new PrometheusRegistry()).all().stream()
                .map(route -> route.method().toLowerCase(Locale.ROOT) + " " + route.template() + " "
                        + Arrays.stream(Grant.Role.values())
                                .filter(role -> route.access() != Access.ANYONE
                                        && route.access().admits(role == Grant.Role.SWITCH ? Grant.Role.BANK : role))
                                .map(role -> role.name().toLowerCase(Locale.ROOT))
                                .toList());
        assertThat(described).containsExactlyInAnyOrderElementsOf(routed.toList());
    }

    @Test
    void aFullNodeIsReadyOnlyForReads() {
        node.fullness = Optional.of("Disks are nearly full");

        admin.get("/readyz").isProblem(503, "Disks are nearly full");
        admin.get("/readyz?for=reads").ok();
    }

    @Test
    void unknownPathsAndMethodsGetProblems() {
        admin.get("/v1/nothing").isProblem(404, "no call");
        assertThat(admin.delete("/v1/rules").header("Allow")).isEqualTo("GET, HEAD, POST");
    }

    @Test
    void referenceRowsGetConsecutivePositionsAroundABadOne() {
        var rows =
                quoted("{'subject':'a','flag':'mule'}\n{'subject':'b'}\n{'subject':'c','flag':'mule','remove':true}");
        assertThat(admin.post("/v1/flags", Reply.NDJSON, rows).lines())
                .extracting(line -> line.path("position").asInt(0))
                .containsExactly(7, 0, 8);
        assertThat(node.saved).last().isEqualTo(new Event.Flagged(Name.of("C"), Flag.MULE, true));

        node.receipt = Receipt.Unknown::new;
        assertThat(admin.post("/v1/flags", Reply.NDJSON, rows).statuses()).containsExactly(504, 400, 504);
        node.receipt = () -> new Receipt.Refused("disk nearly full");
        admin.post("/v1/flags", Reply.NDJSON, rows).isProblem(429, "disk");
    }

    @Test
    void longReferenceRowsAreSavedInPartsAndNoneAfterAPartThatFailed() {
        var receipts = List.of(new Receipt.Stored(1), new Receipt.Unknown()).iterator();
        node.receipt = receipts::next;
        var row = quoted("{'customer':'c','kind':'address','value':'" + "é".repeat(500) + "'}\n");

        var statuses =
                admin.post("/v1/identifiers", Reply.NDJSON, row.repeat(5000)).statuses();

        assertThat(statuses).hasSize(5000).startsWith(200).contains(504).endsWith(429);
        assertThat(node.saved).hasSize(statuses.indexOf(429));
    }

    @Test
    void aChangeOfWhatReasonsDoHasOnlyWhatItGives() {
        admin.post("/v1/rules", "{'actions':{'reported':'off','ring':'watch','mule':null}}")
                .ok();
        admin.post(
                        "/v1/rules",
                        "{'min_amounts':null,'banks':{'b':{'min_amounts':{'mule':1e2}},'a':{'actions':{'ring':'review'}}}}")
                .ok();

        assertThat(node.saved)
                .map(saved -> ((Event.RulesChanged) saved).values().reasonRules())
                .containsExactly(
                        ReasonRules.of(
                                List.of(new Does(Reason.RING, Effect.WATCH), new Does(Reason.REPORTED, Effect.OFF))),
                        new ReasonRules(
                                List.of(),
                                List.of(),
                                List.of(
                                        new Bank("a", List.of(new Does(Reason.RING, Effect.REVIEW)), List.of()),
                                        new Bank("b", List.of(), List.of(new Floor(Reason.MULE, 10_000))))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'actions':{'ring':'off'}                        | actions.ring:
            'actions':{'timeout':'watch'}                   | actions:
            'actions':{'ring':'hold','ring':'watch'}        | actions:
            'actions':['ring']                              | actions:
            'min_amounts':{'ring':0}                        | min_amounts.ring:
            'min_amounts':{'ring':1e999999999}              | min_amounts.ring:
            'min_amounts':{'ring':10.000}                   | min_amounts.ring:
            'banks':{'a:b':{}}                              | banks:
            'banks':{'a':{'policy':'strict'}}               | banks.a:
            'banks':{'a':{'actions':{'mule':'off'}}}        | banks.a.actions.mule:
            """)
    void aMistakeInWhatReasonsDoIsNamedAndSavesNothing(String member, String field) {
        admin.post("/v1/rules", "{" + member + "}").isProblem(400, field);

        assertThat(node.saved).isEmpty();
    }

    @Test
    void aChangeToTheRulesNamesOnlyTheFieldsGiven() {
        admin.post("/v1/rules", "{'ring_window':'P2DT1S','flow_window':null,'flow_min_legs':null}")
                .ok();
        assertThat(node.saved)
                .containsExactly(new Event.RulesChanged(
                        new Rules(0, 172_801_000_000L, Rules.NO_WINDOW, 2, false)
                                .completed(Currency.getInstance("EUR")),
                        List.of(Rules.Field.RING_WINDOW, Rules.Field.FLOW_WINDOW)));
        for (var window : List.of("'P1M'", "'P1W'", "'-PT1H'", "'PT0S'", "'P99999999999999D'", "48")) {
            admin.post("/v1/rules", "{'ring_window':" + window + "}").isProblem(400, "ring_window: ");
        }
        for (var legs : List.of("1", "9", "2.5")) {
            admin.post("/v1/rules", "{'flow_min_legs':" + legs + "}").isProblem(400, "flow_min_legs: ");
        }
        for (var bad : List.of(
                "policy:'lax'",
                "busy_limit:21",
                "busy_limit:-1",
                "busy_window:null",
                "recent_window:'PT0S'",
                "mule_money:0",
                "strong_min_amount:0.001")) {
            var parts = bad.split(":", 2);
            admin.post("/v1/rules", "{'" + parts[0] + "':" + parts[1] + "}").isProblem(400, parts[0] + ": ");
        }
        admin.post("/v1/rules", "{'ringWindow':'P1D'}").isProblem(400, "ringWindow: unknown field");
        admin.post("/v1/retention", "{'edges':'P9D','dryRun':true}").isProblem(400, "dryRun: unknown field");
        admin.post("/v1/rules", "{'ring_skips_exempt':1}").isProblem(400, "ring_skips_exempt: ");
        assertThat(node.saved).hasSize(1);
    }

    @Test
    void badCursorsAndLimitsAreNamedAndABehindNodeSaysSo() {
        for (var query :
                List.of("after=x", "after=-1", "after=99999999999999999999", "after=5", "limit=0", "limit=10001")) {
            admin.get("/v1/alerts?" + query).isProblem(400, query.substring(0, 5) + ": ");
        }
        assertThat(admin.get("/v1/alerts?limit=10000").ok()).isEqualTo(tree("{'items':[],'next':'00'}"));
        admin.get("/v1/decisions").isProblem(503, "behind");
    }

    @Test
    void aLargeCaseGivesACursorForItsFurtherAlerts() {
        var evidence = new Evidence(
                Reason.NEAR_MULE, List.of(), List.of(Name.of("B"), Name.of("M")), List.of("customer:c"), 0);
        node.alerts = List.of(new Alert(1, Name.of("T"), 5, 100, evidence, 5, 0));
        assertThat(admin.get("/v1/cases/c").ok()).isEqualTo(tree("""
                {'id':'c','kind':'mule','accounts':['M'],'opened_at':'1970-01-01T00:00:00.000000Z',
                 'alerts':['T/near_mule'],'alerts_next':'9'}"""));
        assertThat(admin.get("/v1/cases/c?after=9").ok().has("alerts_next")).isFalse();
    }

    @Test
    void givesTheTotalsThatAnAuditChecksTheFeedsAgainst() {
        assertThat(admin.get("/v1/totals").ok())
                .isEqualTo(tree("{'live_transfers':4,'decisions':3,'alerts':2,'owed_checks':1}"));
    }

    @Test
    void aChunkMayHoldOnlyWellFormedHistoryAndReferenceData() {
        node.receipt = () -> new Receipt.Loaded(List.of(3), List.of(3), false);
        put(new byte[] {5, 100, 1}).isProblem(400, "not a chunk");
        put(new byte[ImportChunk.MAX_BYTES + 1]).isProblem(413, "2 MiB");
        admin.send("PUT", "/v1/imports/abc/0", new byte[5 << 20], request -> request.header("Content-Type", Reply.XML))
                .isProblem(413, "2 MiB");
        put(chunk(new Event.TokenRevoked("hash"))).isProblem(400, "row 0");
        put(chunk(new Event.Flagged(Name.of("lower"), Flag.MULE, false))).isProblem(400, "row 0");
        put(chunk(new Event.Flagged(new Name(new byte[] {9}), Flag.MULE, false)))
                .isProblem(400, "body");
        assertThat(node.saved).isEmpty();

        assertThat(put(chunk(new Event.HighRisk("IR", false))).ok())
                .isEqualTo(tree("{'conflicts':[3],'absent':[3],'overtaken':[],'guarded':[],'new':false}"));
        assertThat(admin.get("/v1/imports/abc").ok()).isEqualTo(tree("{'chunks':[0,2],'began':5}"));
        assertThat(admin.send(
                                "POST",
                                "/v1/imports/abc/compare",
                                chunk(new Event.HighRisk("IR", false)),
                                request -> request.header("Content-Type", "application/octet-stream"))
                        .ok())
                .isEqualTo(tree("{'rows':[0]}"));
    }

    @Test
    void aChunkLosesTheRowsThatWouldUndoAChange() {
        node.receipt = () -> new Receipt.Loaded(List.of(), List.of(), true);
        var rows = List.<Event>of(new Event.HighRisk("IR", false), new Event.HighRisk("KP", false));

        assertThat(admin.get("/v1/imports").ok()).isEqualTo(tree("{'position':7,'settling':0}"));
        assertThat(admin.post("/v1/imports/abc/begin?position=7", "").ok()).isEqualTo(tree("{'began':5}"));
        assertThat(put(Codec.of(ImportChunk.class).encode(new ImportChunk(rows)))
                        .ok())
                .isEqualTo(tree("{'conflicts':[],'absent':[],'overtaken':[1],'guarded':[],'new':true}"));
        admin.post("/v1/imports/abc/end", "").ok();

        assertThat(node.saved).containsExactly(rows.getFirst());
    }

    @Test
    void aChunkThatWouldBurdenOrStopANodeIsRefused() {
        var row = new Event.HighRisk("IR", false);
        admin.send(
                        "PUT",
                        "/v1/imports/abc/1000000",
                        chunk(row),
                        request -> request.header("Content-Type", "application/octet-stream"))
                .isProblem(400, "chunk");
        put(Codec.of(ImportChunk.class).encode(new ImportChunk(Collections.nCopies(10_001, row))))
                .isProblem(413, "10000 rows");
        byte[] nullForACountry = {1, chunk(row)[1], (byte) 0x80, 0};
        put(nullForACountry).isProblem(400, "not a chunk");
        assertThat(node.saved).isEmpty();
    }

    @Test
    void aNodeThatIsNotReadyIsStillAliveAndSaysWhy() {
        var anyone = admin.with("");
        anyone.get("/readyz").ok();
        node.problem = "catching up";
        anyone.get("/healthz").ok();
        anyone.get("/readyz").isProblem(503, "catching up");
        assertThat(admin.get("/v1/status").ok().get("ready").asBoolean()).isFalse();
        assertThat(anyone.get("/metrics").body())
                .contains("ringwatch_http_replies_total{route=\"/readyz\",status=\"503\"} 1");
    }

    private static byte[] chunk(Event event) {
        return Codec.of(ImportChunk.class).encode(new ImportChunk(List.of(event)));
    }

    private Caller.Got put(byte[] body) {
        return admin.send(
                "PUT",
                "/v1/imports/abc/0",
                body,
                request -> request.header("Content-Type", "application/octet-stream"));
    }
}
