package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import io.netty.channel.embedded.EmbeddedChannel;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Callers with no token cost a bounded amount, and keep neither banks nor health checks out. */
class StrangersTest {
    private static final long MEMORY_BYTES = 16 << 20;
    private static final int CONNECTIONS = 20;

    private final Served served = new Served(
            new FakeService(),
            Optional.empty(),
            new Limits(MEMORY_BYTES, CONNECTIONS, Duration.ofMinutes(5), Duration.ofMinutes(5)));
    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void close() throws IOException {
        served.close();
        for (var socket : sockets) {
            socket.close();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "GET /v1/me HTTP/1.1\r\nHo", "GET /healthz HTTP/1.1\r\nHost: t\r\n\r\n"})
    void connectionsThatShowNoTokenCountAndMakeRoomForOthers(String sent) throws IOException {
        try (var bank = Served.open(served.admin, "GET /v1/me", "\r\n")) {
            assertThat(Served.replies(bank).readLine()).contains("200");

            for (int i = 0; i < 5 * CONNECTIONS; i++) {
                connect().getOutputStream().write(sent.getBytes(UTF_8));
            }

            Served.await(() -> sockets.stream().filter(StrangersTest::isOpen).count() < CONNECTIONS);
            assertThat(isOpen(bank)).isTrue();
            served.admin.get("/healthz").ok();
            served.admin.submit(transfer("T")).ok();
        }
    }

    @Test
    void bodiesSentToHealthChecksAreNotKept() throws IOException {
        var head =
                "GET /healthz HTTP/1.1\r\nHost: t\r\nContent-Type: application/xml\r\nContent-Length: 30000000\r\n\r\n";
        for (int i = 0; i < 4; i++) {
            connect().getOutputStream().write((head + " ".repeat(1 << 20)).getBytes(UTF_8));
        }

        assertThat(sockets)
                .allSatisfy(
                        socket -> assertThat(Served.replies(socket).readLine()).contains("200"));
        assertThat(served.heldBytes(MEMORY_BYTES)).isLessThan(1 << 20);
    }

    /** Together the refusals would hold twice the memory, nearly all of it for their cookies. */
    @Test
    void aClientThatTakesNoRefusalLosesItsConnectionAtTheBound() {
        var vertx = Vertx.vertx();
        try {
            var options = http2(served);
            options.getInitialSettings().setInitialWindowSize(0);
            var isCut = new AtomicBoolean();
            var client = vertx.httpClientBuilder()
                    .with(options)
                    .withConnectHandler(
                            connection -> connection.exceptionHandler(_ -> {}).closeHandler(_ -> isCut.set(true)))
                    .build();
            for (int i = 0; i < 3000 && !isCut.get(); i++) {
                client.request(HttpMethod.GET, "/v1/me")
                        .compose(request -> request.exceptionHandler(_ -> {})
                                .putHeader("cookie", "x".repeat(8000))
                                .send())
                        .map(response -> response.exceptionHandler(_ -> {}))
                        .otherwiseEmpty()
                        .await();
            }

            assertThat(isCut).isTrue();
            served.admin.get("/healthz").ok();
            served.admin.submit(transfer("T")).ok();
        } finally {
            vertx.close().await();
        }
    }

    /** Each of these replies is sent by the thread that also reads the banks' transfers. */
    @Test
    void aStrangerIsNotServedFilesWithoutEnd() {
        var stranger = served.admin.with("none");

        var statuses = IntStream.range(0, 1000)
                .mapToObj(_ -> stranger.get("/openapi.json").status());

        assertThat(statuses.distinct()).contains(503);
    }

    /** At 4 KiB a reply, the pace allows 2,048 a second after a burst of 512. Only a lower bound is put on the time. */
    @ParameterizedTest
    @CsvSource({"/healthz,", "/readyz,", "/nothing,", "/console/none.js,", "/v1/me,", "/v1/me,Bearer wrong"})
    void everyCallWithoutAGoodTokenIsPacedAndKeepsNobodyWaiting(String path, @Nullable String authorization) {
        var vertx = Vertx.vertx();
        // The small server has room for 800 waiting requests only if it has one event loop, as with under 16 cores.
        try (var roomy = new Served(new FakeService(), Optional.empty(), Limits.DEFAULT)) {
            var client = vertx.createHttpClient(http2(roomy));
            var answered = new AtomicInteger();
            long began = System.nanoTime();
            for (int round = 0; round < 8; round++) {
                var calls = Stream.generate(() -> client.request(HttpMethod.GET, path)
                                .compose(request -> (authorization == null
                                                ? request
                                                : request.putHeader("authorization", authorization))
                                        .send()
                                        .compose(HttpClientResponse::body))
                                .onSuccess(_ -> answered.incrementAndGet()))
                        .limit(800)
                        .toList();
                roomy.admin.with("none").get("/healthz").ok();
                assertThat(roomy.admin.with("none").get("/console/main.js").status())
                        .isEqualTo(200);
                roomy.admin.submit(transfer("T" + round)).ok();
                Future.all(calls).await();
            }

            assertThat(answered).hasValue(6400);
            assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofMillis(2800));
        } finally {
            vertx.close().await();
        }
    }

    @Test
    void aBodyWithoutATokenIsThrownAwayAtTheSamePace() throws IOException {
        var socket = connect();
        int bytes = 30 << 20;
        var head = "POST /v1/transfers HTTP/1.1\r\nHost: t\r\nContent-Length: " + bytes + "\r\n\r\n";
        long began = System.nanoTime();

        socket.getOutputStream().write(head.getBytes(UTF_8));
        socket.getOutputStream().write(new byte[bytes]);
        socket.getOutputStream().write("GET /healthz HTTP/1.1\r\nHost: t\r\nConnection: close\r\n\r\n".getBytes(UTF_8));

        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).containsSubsequence("401", "200 OK");
        assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofSeconds(3));
    }

    @Test
    void aSmallReplyPassesAWholeRoundOfLargeOnes() {
        var loop = new EmbeddedChannel();
        var strangers = new Strangers(loop.eventLoop());
        var sent = new ArrayList<String>();
        var connections = Stream.generate(EmbeddedChannel::new).limit(1000).toList();
        connections.forEach(connection -> strangers.inTurn(connection, 1 << 20, () -> true, () -> sent.add("file")));
        for (int atOnce = sent.size(); sent.size() == atOnce; ) {
            loop.runScheduledPendingTasks();
        }
        sent.clear();

        strangers.inTurn(new EmbeddedChannel(), 4096, () -> true, () -> sent.add("health"));
        while (sent.isEmpty()) {
            loop.runScheduledPendingTasks();
        }

        assertThat(sent).startsWith("health");
    }

    private static HttpClientOptions http2(Served server) {
        return new HttpClientOptions()
                .setProtocolVersion(HttpVersion.HTTP_2)
                .setHttp2ClearTextUpgrade(false)
                .setDefaultHost(server.admin.node().getHost())
                .setDefaultPort(server.admin.node().getPort());
    }

    private Socket connect() throws IOException {
        var socket =
                new Socket(served.admin.node().getHost(), served.admin.node().getPort());
        socket.setSoTimeout(30_000);
        sockets.add(socket);
        return socket;
    }

    private static boolean isOpen(Socket socket) {
        try {
            socket.setSoTimeout(1);
            socket.getInputStream().readAllBytes();
            return false;
        } catch (IOException e) {
            return e instanceof SocketTimeoutException;
        }
    }
}
