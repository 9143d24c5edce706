package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import ringwatch.tools.cli.LocalCluster;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Someone with a token and the JDK's HTTP client, who holds every reply to the OpenAPI file.
 *
 * @param isStrict whether a timeout, a transfer left undecided or a call to send again fails the test
 */
record Caller(HttpClient client, URI node, String token, boolean isStrict) {
    /** Five nodes on two cores let in little more than a hundred lines a second, and a request may have 10,000. */
    private static final Duration PACED_PATIENCE = Duration.ofMinutes(5);

    /** A timeout among a row's reasons, or what a status report says for the statuses that ask to send again. */
    private static final Pattern MISSED = Pattern.compile(
            "\"reasons\":\\[[^]]*\"timeout\"|<AddtlInf>[a-z_ ]*timeout|<Prtry>(refused|unknown|undecided)<");

    static final JsonMapper JSON = new JsonMapper();

    private static final HttpClient SHARED =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    record Got(int status, HttpClient.Version version, HttpHeaders headers, String body) {
        String header(String name) {
            return headers.firstValue(name).orElse("");
        }

        JsonNode json() {
            return JSON.readTree(body);
        }

        /** The body of a 200. */
        JsonNode ok() {
            assertThat(status).as(body).isEqualTo(200);
            return json();
        }

        List<JsonNode> lines() {
            assertThat(status).as(body).isEqualTo(200);
            return lines(Reply.NDJSON);
        }

        List<JsonNode> lines(String type) {
            return type.equals(Reply.NDJSON) ? body.lines().map(JSON::readTree).toList() : List.of(json());
        }

        List<Integer> statuses() {
            return lines().stream().map(line -> line.get("status").asInt()).toList();
        }

        /** Its own, and those of its lines if it has any. */
        Stream<Integer> allStatuses() {
            var lines = header("content-type").startsWith(Reply.NDJSON) ? lines(Reply.NDJSON) : List.<JsonNode>of();
            return Stream.concat(
                    Stream.of(status),
                    lines.stream().map(line -> line.path("status").asInt(status)));
        }

        void isProblem(int expected, String detail) {
            assertThat(status).as(body).isEqualTo(expected);
            assertThat(json().get("detail").asString()).contains(detail);
        }
    }

    Caller(URI node, String token) {
        this(SHARED, node, token);
    }

    Caller(HttpClient client, URI node, String token) {
        this(client, node, token, false);
    }

    /** Strict, since a healthy cluster has no cause to refuse her. */
    static Caller adminAt(LocalCluster cluster, int node) {
        return new Caller(
                SHARED, cluster.folder().urls().get(node), cluster.folder().adminToken(), true);
    }

    /** JSON with single quotes for double ones. */
    static String quoted(String json) {
        return json.replace('\'', '"');
    }

    static JsonNode tree(String json) {
        return JSON.readTree(quoted(json));
    }

    static String transfer(String id, String payer, String payee, String amount) {
        return JSON.createObjectNode()
                .put("id", id)
                .put("payer", payer)
                .put("payee", payee)
                .put("amount", amount)
                .toString();
    }

    static String transfer(String id) {
        return transfer(id, "A", "B", "10");
    }

    static String encoded(String id) {
        return URLEncoder.encode(id, UTF_8).replace("+", "%20");
    }

    Caller with(String otherToken) {
        return new Caller(client, node, otherToken, isStrict);
    }

    /** Takes any answer, for a test that provokes a timeout or a refusal. */
    Caller once() {
        return new Caller(client, node, token);
    }

    /** Creates a token and takes it up. */
    Caller as(String role, String name) {
        return with(post("/v1/tokens", "{'name':'" + name + "','role':'" + role + "'}")
                .ok()
                .get("token")
                .asString());
    }

    Got get(String path) {
        return send("GET", path, new byte[0], request -> request);
    }

    Got delete(String path) {
        return send("DELETE", path, new byte[0], request -> request);
    }

    Got post(String path, String singleQuotedJson) {
        return post(path, Reply.JSON, quoted(singleQuotedJson));
    }

    Got post(String path, String type, String body) {
        return send("POST", path, body.getBytes(UTF_8), request -> request.header("Content-Type", type));
    }

    /** With the position of an earlier answer. Several lines go as NDJSON. */
    Got postAfter(Got seen, String path, String singleQuotedJson) {
        return send(
                "POST",
                path,
                quoted(singleQuotedJson).getBytes(UTF_8),
                request -> request.header("Content-Type", singleQuotedJson.contains("\n") ? Reply.NDJSON : Reply.JSON)
                        .header("Ringwatch-Position", seen.header("Ringwatch-Position")));
    }

    /** As someone who has seen all that is saved. */
    Got overwrite(String path, String singleQuotedJson) {
        return postAfter(get("/v1/committed"), path, singleQuotedJson);
    }

    Got submit(String json) {
        return post("/v1/transfers", Reply.JSON, json);
    }

    Got submitLines(String... lines) {
        return post("/v1/transfers", Reply.NDJSON, String.join("\n", lines));
    }

    /** For so many lines that a real cluster takes long to let them in. */
    Got submitPaced(String... lines) {
        return send(
                "POST",
                "/v1/transfers",
                String.join("\n", lines).getBytes(UTF_8),
                request -> request.header("Content-Type", Reply.NDJSON).timeout(PACED_PATIENCE));
    }

    Got submitXml(String message, String accept) {
        return send(
                "POST",
                "/v1/transfers",
                message.getBytes(UTF_8),
                request -> request.header("Content-Type", Reply.XML).header("Accept", accept));
    }

    Got send(String method, String path, byte[] body, UnaryOperator<HttpRequest.Builder> more) {
        var request = HttpRequest.newBuilder(URI.create(node + path))
                .timeout(Duration.ofSeconds(60))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
        if (!token.isEmpty()) {
            request.header("Authorization", "Bearer " + token);
        }
        var response = client.sendAsync(more.apply(request).build(), HttpResponse.BodyHandlers.ofString())
                .join();
        var got = new Got(response.statusCode(), response.version(), response.headers(), response.body());
        Description.check(method, path.split("\\?", 2)[0], got);
        if (isStrict) {
            assertThat(got.allStatuses())
                    .as("%s %s: %s", method, path, got.body)
                    .doesNotContain(429, 503, 504);
        }
        if (isStrict
                && method.equals("POST")
                && path.startsWith("/v1/transfers")
                && !path.startsWith("/v1/transfers/")) {
            assertThat(got.allStatuses()).as(got.body).doesNotContain(202);
            assertThat(got.body).doesNotContainPattern(MISSED);
        }
        return got;
    }
}
