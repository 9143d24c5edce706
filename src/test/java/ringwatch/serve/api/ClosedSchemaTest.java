package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClosedSchemaTest {
    @AutoClose
    private final Served served = new Served();

    static String transferWith(String fields) {
        return Caller.quoted("{'id':'T','payer':'A','payee':'B','amount':'5'," + fields + "}");
    }

    /** All that change something, but for those whose body is no JSON. */
    static Stream<String> calls() {
        return routes().filter(route -> !route.method().equals("GET") && route.access() != Access.ANYONE)
                .filter(route ->
                        !route.schema().takesBody() || !route.schema().fields().isEmpty())
                .map(ClosedSchemaTest::example);
    }

    static Stream<String> allButTheConsolesPage() {
        return routes().map(ClosedSchemaTest::example).filter(call -> !call.equals("GET /"));
    }

    private static Stream<Routes.Route> routes() {
        return ApiServer.routes(Served.CONFIG, new FakeService(), new PrometheusRegistry()).all().stream();
    }

    private static String example(Routes.Route route) {
        return route.method() + " "
                + route.template().replace("{digest}", "0".repeat(64)).replaceAll("\\{\\w+}", "1");
    }

    @ParameterizedTest
    @MethodSource("allButTheConsolesPage")
    void everyCallRefusesAParameterThatItDoesNotKnow(String call) {
        served.admin
                .send(call.split(" ", 2)[0], call.split(" ", 2)[1] + "?colour=", new byte[0], request -> request)
                .isProblem(400, "colour: unknown parameter");

        assertThat(served.node.saved).isEmpty();
    }

    @Test
    void noPartOfAQueryIsPassedOver() {
        served.admin
                .get("/v1/alerts?limit=1&limt=2&Limit=3")
                .isProblem(400, "limt, Limit: unknown parameters, expected after");
        served.admin.get("/v1/queue?reasons=ring&reasons=mule").isProblem(400, "reasons: given twice");
        served.admin.get("/v1/accounts/A?id=B").isProblem(400, "id: unknown parameter");
    }

    @Test
    void theConsolesPageTakesWhateverAProviderAdds() {
        assertThat(served.admin.get("/?code=1&state=2&session_state=3&iss=4").status())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @MethodSource("calls")
    void everyCallRefusesAFieldThatItDoesNotKnow(String call) {
        var body = "{\"colour\":null}".getBytes(UTF_8);

        served.admin
                .send(call.split(" ", 2)[0], call.split(" ", 2)[1], body, request -> request)
                .isProblem(400, "colour: unknown field");

        assertThat(served.node.saved).isEmpty();
    }

    @Test
    void aCallThatIsNotDescribedCannotBeAdded() {
        assertThatThrownBy(() -> new Routes().add("POST", "/v1/new", Access.ADMIN, _ -> null))
                .hasMessageContaining("openapi.json describes post /v1/new");
    }

    @Test
    void aLineWithUnknownFieldsNamesThemAllAndSpoilsNoOther() {
        var got = served.admin.submitLines(
                Caller.transfer("first"), transferWith("'timestamp':1,'creditor':{}"), Caller.transfer("last"));

        assertThat(got.statuses()).containsExactly(200, 400, 200);
        assertThat(got.body().lines().toList().get(1)).contains("timestamp, creditor: unknown fields", "\"id\":\"T\"");
        assertThat(served.node.transfers()).map(it -> it.id().toString()).containsExactly("first", "last");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "null",
                "'USD'",
                "[1e99999999999,{'a':[]}]",
                "{'currency':'USD','status':'rejected','amount':1,'amount':2,'tz':'Asia/Tokyo'}",
                "1,'metadata':2"
            })
    void metadataIsNeverRead(String value) {
        var time = "'time':'2027-01-05T10:00:00'";

        served.admin.submit(transferWith(time)).ok();
        served.admin.submit(transferWith("'metadata':" + value + "," + time)).ok();

        assertThat(served.node.transfers().getLast())
                .isEqualTo(served.node.transfers().getFirst());
    }

    @Test
    void anyCallTakesMetadata() {
        served.admin
                .post("/v1/tokens", "{'name':'north','role':'bank','metadata':{'role':'admin'}}")
                .ok();
    }
}
