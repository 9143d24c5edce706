package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Currency;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Credentials;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Member;
import ringwatch.tools.cli.FreePorts;

/** A real server on a free loopback port, in front of a fake node. */
final class Served implements AutoCloseable {
    static final ClusterConfig CONFIG = new ClusterConfig(
            new UUID(0, 0), 0, 1, Currency.getInstance("EUR"), ZoneOffset.UTC, List.of(), "", Duration.ofMinutes(1));

    private static final Duration PATIENCE = Duration.ofSeconds(30);

    final FakeService node;
    final Caller admin;
    final PrometheusRegistry metrics = new PrometheusRegistry();

    private final FreePorts ports = new FreePorts(1);
    private final ApiServer server;

    Served() {
        this(new FakeService(), Optional.empty(), Limits.DEFAULT);
    }

    Served(FakeService node, Optional<Credentials> tls, Limits limits) {
        this(CONFIG, node, tls, limits);
    }

    Served(ClusterConfig config, FakeService node, Optional<Credentials> tls, Limits limits) {
        var self = new Member(0, "127.0.0.1", ports.base(), true);
        this.node = node;
        server = ApiServer.start(config, self, tls, node, metrics, HeapAccount.ofWholeHeap(), limits);
        var url = URI.create((tls.isPresent() ? "https" : "http") + "://127.0.0.1:" + self.port());
        admin = new Caller(url, node.know("admin", Grant.Role.ADMIN));
    }

    static Served createdIn(int format, FakeService node) {
        var config = new ClusterConfig(
                CONFIG.id(),
                0,
                1,
                CONFIG.currency(),
                CONFIG.zone(),
                List.of(),
                "",
                CONFIG.rebuildAfter(),
                null,
                true,
                true,
                CONFIG.lineage(),
                format,
                null);
        return new Served(config, node, Optional.empty(), Limits.DEFAULT);
    }

    /** Of a cluster that may hold what an earlier release stored. */
    static Served restored(FakeService node) {
        var config = new ClusterConfig(
                CONFIG.id(),
                0,
                1,
                CONFIG.currency(),
                CONFIG.zone(),
                List.of(),
                "",
                CONFIG.rebuildAfter(),
                new UUID(1, 1));
        return new Served(config, node, Optional.empty(), Limits.DEFAULT);
    }

    /** Opens a connection that takes in little, and sends the start of a request with the admin's token. */
    static Socket open(Caller caller, String requestLine, String rest) throws IOException {
        var socket = new Socket();
        socket.setReceiveBufferSize(4096);
        socket.setSoTimeout((int) PATIENCE.toMillis());
        socket.connect(
                new InetSocketAddress(caller.node().getHost(), caller.node().getPort()));
        var head = requestLine + " HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer " + caller.token() + "\r\n";
        socket.getOutputStream().write((head + rest).getBytes(UTF_8));
        return socket;
    }

    static BufferedReader replies(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    }

    static void await(BooleanSupplier condition) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                throw new AssertionError("Did not happen within " + PATIENCE);
            }
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }
    }

    /** Of a budget of this size. The scrape holds a little itself. */
    long heldBytes(long memoryBytes) {
        var line = admin.get("/metrics")
                .body()
                .lines()
                .filter(sample -> sample.startsWith("ringwatch_http_free_memory_bytes"))
                .findFirst()
                .orElseThrow();
        return memoryBytes - 4096 - (long) Double.parseDouble(line.substring(line.indexOf(' ')));
    }

    @Override
    public void close() {
        server.close();
        ports.close();
    }
}
