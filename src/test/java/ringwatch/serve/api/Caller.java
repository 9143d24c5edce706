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
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import ringwatch.tools.cli.LocalCluster;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Someone with a token and the JDK's HTTP client, who holds every reply to the OpenAPI file.
 *
 * @param adminToken makes her patient: she sends again when asked to, and uses it to wait for her timeouts' late checks
 */
record Caller(HttpClient client, URI node, String token, Optional<String> adminToken) {
    /** Five nodes on two cores let in little more than a hundred lines a second, and a request may have 10,000. */
    private static final Duration PACED_PATIENCE = Duration.ofMinutes(5);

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
        this(client, node, token, Optional.empty());
    }

    /** Patient, since a real node may pause at any moment. */
    static Caller adminAt(LocalCluster cluster, int node) {
        var token = cluster.folder().adminToken();
        return new Caller(SHARED, cluster.folder().urls().get(node), token, Optional.of(token));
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
        return new Caller(client, node, otherToken, adminToken);
    }

    /** Takes the first answer, whatever it is. */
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

    /** For transfers that must not wait as timeouts. Makes them from a new tag until all are approved, and gives that tag. */
    String approved(Function<String, List<String>> transfers) {
        return Patience.staged(
                tag -> tag,
                tag -> submitLines(transfers.apply(tag).toArray(String[]::new)).lines().stream()
                        .allMatch(row -> row.get("decision").asString().equals("approve")));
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
        Supplier<Got> send = () -> sendOnce(method, path, body, more);
        if (adminToken.isEmpty()) {
            return send.get();
        }
        if (!path.equals("/v1/transfers")) {
            return Patience.until(send, Patience::isAnswered);
        }
        var got = Patience.until(send, Patience::isDecided);
        if (got.body.contains("timeout")) {
            Patience.until(
                    () -> with(adminToken.get()).get("/v1/totals").ok(),
                    totals -> totals.get("owed_checks").asInt() == 0);
        }
        return got;
    }

    private Got sendOnce(String method, String path, byte[] body, UnaryOperator<HttpRequest.Builder> more) {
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
        return got;
    }
}
