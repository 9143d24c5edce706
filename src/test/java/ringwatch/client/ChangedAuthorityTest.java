package ringwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import javax.net.ssl.HttpsURLConnection;
import org.bouncycastle.asn1.x509.GeneralName;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.Credentials;
import ringwatch.base.config.HubAuthority;
import ringwatch.base.net.EveryAddress;
import ringwatch.base.net.TestNames;
import ringwatch.tools.command.StatusPoll;

/** The node already has the hub's certificate, while the program still trusts an earlier authority. */
class ChangedAuthorityTest {
    private final Vertx vertx = Vertx.vertx();
    private Credentials files;
    private HubAuthority hub;

    @BeforeEach
    void trustAnotherAuthority(@TempDir Path dir) throws Exception {
        files = new Credentials(dir.resolve("authority.pem"), dir.resolve("node.pem"), dir.resolve("node.key"));
        Files.writeString(files.authority(), new HubAuthority().root());
        hub = new HubAuthority();
    }

    @AfterEach
    void stop() {
        vertx.close().await();
    }

    @Test
    void theClientFollowsTheFile() throws Exception {
        try (var client = clientOf(nodeCertifiedFor(Blueprint.LOOPBACK))) {
            assertFollows(() -> client.call(Call.get("/")));
        }
    }

    @Test
    void soDoTheCallsOfTheArchiver() throws Exception {
        var node = nodeCertifiedFor(Blueprint.LOOPBACK);
        try (var calls = new SingleCalls(Optional.of(files.authority()))) {
            assertFollows(() -> post(calls, node));
        }
    }

    /** It sits out the JVM's own cache, which keeps an address for 30 s. The certificate has only the name. */
    @Test
    @Timeout(180)
    void bothConnectAgainOnceTheNameServerIsLost() throws Exception {
        Files.writeString(files.authority(), hub.root());
        try (var name = new TestNames.Name()) {
            var node = URI.create(
                    "https://" + name.host + ":" + listenAs(new GeneralName(GeneralName.dNSName, name.host)));
            name.pointAt(InetAddress.ofLiteral(Blueprint.LOOPBACK));
            assertThat(newConnectionsTo(node)).containsOnly(true);

            name.fail();
            while (name.questions.get() < 2) {
                Thread.sleep(1000);
                assertThat(newConnectionsTo(node)).containsOnly(true);
            }

            assertThat(newConnectionsTo(node)).containsOnly(true);
        }
    }

    @Test
    void theFirstCallReachesANodeAtItsNamesSecondAddress() throws Exception {
        Files.writeString(files.authority(), hub.root());
        try (var name = new TestNames.Name()) {
            var node = URI.create(
                    "https://" + name.host + ":" + listenAs(new GeneralName(GeneralName.dNSName, name.host)));
            name.pointAt(InetAddress.ofLiteral("127.0.0.9"), InetAddress.ofLiteral(Blueprint.LOOPBACK));

            assertThat(newConnectionsTo(node)).containsOnly(true);
            var poll = (HttpsURLConnection) node.toURL().openConnection(Proxy.NO_PROXY);
            poll.setSSLSocketFactory(
                    new EveryAddress(StatusPoll.trusting(files.authority()).getSocketFactory()));
            assertThat(poll.getResponseCode()).isEqualTo(200);
        }
    }

    @Test
    void theContextOfTheStatusPollFollowsTheFile() throws Exception {
        var request =
                HttpRequest.newBuilder(nodeCertifiedFor(Blueprint.LOOPBACK)).build();
        try (var client = HttpClient.newBuilder()
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(StatusPoll.trusting(files.authority()))
                .build()) {
            assertFollows(() -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding()));
        }
    }

    @Test
    void aCertificateForAnotherHostIsStillTurnedAway() throws Exception {
        Files.writeString(files.authority(), hub.root());
        assertThat(newConnectionsTo(nodeCertifiedFor("127.0.0.9"))).containsOnly(false);
    }

    @Test
    void soIsOneForTheAddressOfANodeThatIsCalledByName() throws Exception {
        Files.writeString(files.authority(), hub.root());
        int port = nodeCertifiedFor(Blueprint.LOOPBACK).getPort();
        try (var name = new TestNames.Name()) {
            name.pointAt(InetAddress.ofLiteral(Blueprint.LOOPBACK));

            assertThat(newConnectionsTo(URI.create("https://" + name.host + ":" + port)))
                    .containsOnly(false);
        }
    }

    private List<Boolean> newConnectionsTo(URI node) {
        try (var client = clientOf(node);
                var calls = new SingleCalls(Optional.of(files.authority()))) {
            return List.of(succeeds(client.call(Call.get("/"))), succeeds(post(calls, node)));
        }
    }

    private static CompletableFuture<Reply> post(SingleCalls calls, URI node) {
        return calls.post(node, "/", "token", new byte[1], Duration.ofMinutes(1).toNanos());
    }

    private void assertFollows(Supplier<CompletableFuture<?>> call) throws Exception {
        assertThat(succeeds(call.get())).isFalse();

        Files.writeString(files.authority(), hub.root());

        boolean isThrough = false;
        for (int tries = 0; tries < 100 && !isThrough; tries++) {
            Thread.sleep(100);
            isThrough = succeeds(call.get());
        }
        assertThat(isThrough).isTrue();
    }

    private static boolean succeeds(CompletableFuture<?> call) {
        return call.handle((_, failure) -> failure == null).join();
    }

    private RingwatchClient clientOf(URI node) {
        return new RingwatchClient(
                new ClientSettings(List.of(node), "token", Optional.of(files.authority())).withRetryFor(Duration.ZERO));
    }

    private URI nodeCertifiedFor(String address) throws Exception {
        return URI.create(
                "https://" + Blueprint.LOOPBACK + ":" + listenAs(new GeneralName(GeneralName.iPAddress, address)));
    }

    private int listenAs(GeneralName host) throws Exception {
        hub.issue(files, "CN=node-0", host, HubAuthority.LIFETIME);
        var pem = new PemKeyCertOptions()
                .setCertPath(files.certificate().toString())
                .setKeyPath(files.key().toString());
        HttpServer server = vertx.createHttpServer(
                        new HttpServerOptions().setSsl(true).setUseAlpn(true).setKeyCertOptions(pem))
                .requestHandler(request -> {
                    var _ = request.response().end("{}");
                })
                .listen(0, Blueprint.LOOPBACK)
                .await();
        return server.actualPort();
    }
}
