package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static ringwatch.serve.api.Caller.transfer;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Vertx;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Member;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Transfer;
import ringwatch.client.Call;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;
import ringwatch.pipeline.ingest.Outcome;

/** Protocols, and clients that are slow, stuck or greedy. */
class ConnectionsTest {
    private static final long MEMORY_BYTES = 64 << 20;
    private static final int BURST = 2000;
    private static final Duration LONG = Duration.ofMinutes(1);

    static final String UPGRADE = "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMAAABk\r\n";

    private static Served served(long memoryBytes, int connections, Duration patience) {
        return new Served(new FakeService(), Optional.empty(), new Limits(memoryBytes, connections, patience, LONG));
    }

    static ClusterFolder withTls(Path dir) {
        var folder = new ClusterFolder(dir);
        folder.create(new Blueprint(
                Blueprint.loopbackHosts(5), 1, true, false, Blueprint.DEFAULT_CURRENCY, ZoneOffset.UTC, LONG));
        return folder;
    }

    @Test
    void speaksBothVersionsOverTls(@TempDir Path dir) throws Exception {
        var folder = withTls(dir);
        try (var served = new Served(new FakeService(), folder.credentials(0), Limits.DEFAULT)) {
            for (var version : List.of(HttpClient.Version.HTTP_1_1, HttpClient.Version.HTTP_2)) {
                try (var client = HttpClient.newBuilder()
                        .version(version)
                        .sslContext(trusting(folder.authority().orElseThrow()))
                        .build()) {
                    exercise(new Caller(client, served.admin.node(), served.admin.token()), version);
                }
            }
            Served.await(() -> served.node.transfers().size() == 2 * 5002);
        }
    }

    /** Such a change is saved only after a round trip to its sender, which must not disturb the answer. */
    @Test
    void savesAChangeThatComesOverAnIdleConnectionInBothVersionsOverTls(@TempDir Path dir) throws Exception {
        var folder = withTls(dir);
        try (var served = new Served(new FakeService(), folder.credentials(0), Limits.DEFAULT)) {
            for (var version : List.of(HttpClient.Version.HTTP_1_1, HttpClient.Version.HTTP_2)) {
                try (var client = HttpClient.newBuilder()
                        .version(version)
                        .sslContext(trusting(folder.authority().orElseThrow()))
                        .build()) {
                    var admin = new Caller(client, served.admin.node(), served.admin.token());
                    for (int change = 0; change < 2; change++) {
                        admin.get("/v1/rules").ok();
                        Thread.sleep(1100);
                        admin.post("/v1/high-risk", "{'country':'IR'}").ok();
                    }
                }
            }
        }
    }

    /** Each of its 512 characters takes twelve in an address. */
    @Test
    void takesTheLongestIdentifierInAnAddressInBothVersions() {
        var path = "/?q=address:" + Call.encode("\uD840\uDC00".repeat(512));
        try (var served = new Served();
                var overHttp2 = new RingwatchClient(new ClientSettings(
                        List.of(served.admin.node()), served.admin.token(), Optional.empty(), 1, Duration.ZERO))) {
            assertThat(served.admin.get(path).status()).isEqualTo(200);
            assertThat(overHttp2.get(path).join().status()).isEqualTo(200);
        }
    }

    /** Whether a connection fills and empties between two of its events depends on the size of the replies. */
    @Test
    void sendsEveryReplyOfABurstThatOverfillsTheConnection(@TempDir Path dir) {
        var folder = withTls(dir);
        try (var served = new Served(new HeldAnswers(), folder.credentials(0), Limits.DEFAULT);
                var client = new RingwatchClient(new ClientSettings(
                        List.of(served.admin.node()), served.admin.token(), folder.authority(), 1, Duration.ZERO))) {
            for (int lines = 1; lines <= 10; lines++) {
                var call = Call.transfers(
                        Call.NDJSON, (transfer("T") + "\n").repeat(lines).getBytes(UTF_8));
                var replies =
                        Stream.generate(() -> client.call(call)).limit(BURST).toList();

                Served.await(() -> replies.stream().allMatch(CompletableFuture::isDone));
                assertThat(replies).allMatch(reply -> reply.join().status() == 200);
            }
        }
    }

    @Test
    void servesAClientThatAsksToUpgradeToHttp2WithItsFirstBody() {
        try (var served = new Served();
                var client = HttpClient.newHttpClient()) {
            var caller = new Caller(client, served.admin.node(), served.admin.token());
            assertThat(caller.submitLines((transfer("T") + "\n").repeat(10_000)).lines())
                    .hasSize(10_000);
            exercise(caller, caller.get("/healthz").version());
        }
    }

    private static void exercise(Caller caller, HttpClient.Version version) {
        var body = transfer("T").getBytes(UTF_8);
        assertThat(caller.submit(transfer("T")).version()).isEqualTo(version);
        caller.send("POST", "/v1/transfers", body, request -> request.expectContinue(true))
                .ok();
        assertThat(caller.submitLines((transfer("T") + "\n").repeat(5000)).lines())
                .hasSize(5000);
        var endless = HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(new byte[3 << 20]));
        caller.send("POST", "/v1/transfers", body, request -> request.POST(endless))
                .isProblem(413, "1 MiB");
        caller.with("bad").submitLines(" ".repeat(20 << 20)).isProblem(401, "unknown");
    }

    @Test
    void refusesToListenBeyondLoopbackWithoutTls() {
        var everywhere = new Member(0, "0.0.0.0", 0, true);
        assertThatThrownBy(() -> ApiServer.start(
                        Served.CONFIG,
                        everywhere,
                        Optional.empty(),
                        new FakeService(),
                        new PrometheusRegistry(),
                        new HeapAccount(0)))
                .hasMessageContaining("without TLS");
    }

    @Test
    void refusesAnOversizedBodyBeforeItIsSent() throws IOException {
        try (var served = new Served();
                var socket = Served.open(
                        served.admin,
                        "POST /v1/transfers",
                        "Content-Length: 9000000000\r\nExpect: 100-continue\r\n\r\n")) {
            assertThat(Served.replies(socket).lines()).first().asString().contains("413");
        }
    }

    @Test
    void saysContinueBeforeItUpgrades() throws IOException {
        try (var served = new Served();
                var socket = Served.open(
                        served.admin,
                        "POST /v1/transfers",
                        UPGRADE + "Content-Length: 2\r\nExpect: 100-continue\r\n\r\n")) {
            assertThat(Served.replies(socket).readLine()).contains("100");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "Content-Length: 2, 200 OK",
        "Transfer-Encoding: chunked, 200 OK",
        "Content-Length: 0, 101 Switching Protocols"
    })
    void upgradesOnlyARequestWithoutABody(String framing, String status) throws IOException {
        var body = framing.endsWith("chunked") ? "0\r\n\r\n" : framing.endsWith("2") ? "{}" : "";
        try (var served = new Served();
                var socket = Served.open(served.admin, "GET /v1/me", UPGRADE + framing + "\r\n\r\n" + body)) {
            assertThat(Served.replies(socket).readLine()).isEqualTo("HTTP/1.1 " + status);
        }
    }

    @Test
    void answersPipelinedAndMalformedRequests() throws IOException {
        var next = "\r\nGET /healthz HTTP/1.1\r\nHost: t\r\n\r\nGET /healthz HTTP/1.1\r\nContent-Length: x\r\n\r\n";
        try (var served = new Served();
                var socket = Served.open(served.admin, "GET /v1/alerts?after=%zz", next)) {
            assertThat(Served.replies(socket).lines().filter(line -> line.startsWith("HTTP/")))
                    .containsExactly("HTTP/1.1 400 Bad Request", "HTTP/1.1 200 OK", "HTTP/1.1 400 Bad Request");
        }
    }

    @Test
    void dropsAClientThatNeverFinishesItsBodyOrNeverReads() throws IOException {
        try (var served = served(MEMORY_BYTES, 100, Duration.ofSeconds(8))) {
            var names = Collections.nCopies(8, Name.of("x".repeat(64)));
            var alert =
                    new Alert(1, names.getFirst(), 1, 1, new Evidence(Reason.RING, names, names, List.of(), 1), 1, 0);
            served.node.alerts = Collections.nCopies(10_000, alert);
            try (var writer = Served.open(served.admin, "POST /v1/transfers", "Content-Length: 99\r\n\r\n{");
                    var reader = Served.open(served.admin, "GET /v1/alerts", "\r\n")) {
                Served.await(() -> served.heldBytes(MEMORY_BYTES) > 10 << 20);
                Served.await(() -> served.heldBytes(MEMORY_BYTES) == 0);

                assertThat(writer.getInputStream().read()).isEqualTo(-1);
                assertThat(reader.getInputStream().readAllBytes().length).isLessThan(10 << 20);
            }
        }
    }

    @Test
    void oneSendersUploadsLeaveRoomForOthersAndForItsOwnSingleTransfers() throws IOException {
        long memoryBytes = 4 << 20;
        var large = transfer("T") + " ".repeat(500_000);
        try (var served = served(memoryBytes, 100, LONG)) {
            var greedy = served.admin;
            var unfinished =
                    "Content-Type: application/x-ndjson\r\nContent-Length: 9000000\r\n\r\n" + " ".repeat(1_800_000);
            try (var _ = Served.open(greedy, "POST /v1/transfers", unfinished)) {
                Served.await(() -> served.heldBytes(memoryBytes) > 1_800_000);

                greedy.submitLines(large).isProblem(429, "too much");
                greedy.submit(transfer("T")).ok();
                greedy.with(served.node.know("north", Grant.Role.BANK))
                        .submitLines(large)
                        .ok();
            }
            Served.await(() -> served.heldBytes(memoryBytes) == 0);
        }
    }

    @Test
    void turnsAwayConnectionsPastTheLimit() throws IOException {
        try (var served = served(MEMORY_BYTES, 1, LONG)) {
            try (var first = Served.open(served.admin, "GET /v1/me", "\r\n")) {
                assertThat(Served.replies(first).readLine()).contains("200");
                assertThat(isAnswered(served)).isFalse();
            }
            Served.await(() -> isAnswered(served));
        }
    }

    private static boolean isAnswered(Served served) {
        try (var socket = Served.open(served.admin, "GET /healthz", "\r\n")) {
            return Served.replies(socket).readLine() != null;
        } catch (IOException _) {
            return false;
        }
    }

    static SSLContext trusting(Path authority) throws Exception {
        var store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        store.setCertificateEntry(
                "authority",
                CertificateFactory.getInstance("X.509")
                        .generateCertificate(new ByteArrayInputStream(Files.readAllBytes(authority))));
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        var context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }

    /** A node that answers nothing until it has a burst of requests, and then all in one turn of the connection's thread. */
    private static final class HeldAnswers extends FakeService {
        private final List<Runnable> held = new ArrayList<>();

        @Override
        public synchronized CompletableFuture<List<Outcome>> submit(
                String sender, List<Transfer> transfers, long nanos) {
            var answer = new CompletableFuture<List<Outcome>>();
            held.add(() -> answer.complete(transfers.stream().map(outcome).toList()));
            if (held.size() == BURST) {
                var burst = List.copyOf(held);
                held.clear();
                Objects.requireNonNull(Vertx.currentContext()).runOnContext(_ -> burst.forEach(Runnable::run));
            }
            return answer;
        }
    }
}
