package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.catchThrowable;
import static ringwatch.serve.api.Caller.transfer;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.model.Transfer;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;
import ringwatch.pipeline.ingest.Outcome;

/** Connections with TLS, up to their first request. */
class HandshakesTest {
    private static final int PATIENCE_MILLIS = 20_000;

    /** Frames of HTTP/2. The last ends the connection. */
    private static final String SETTINGS = "000000040000000000";

    private static final String GET = "000003010500000001828684";
    private static final String CANCEL = "00000403000000000100000008";
    private static final String BROKEN_PING = "00000106000000000000";

    private ClusterFolder folder;
    private SSLSocketFactory sockets;

    @BeforeEach
    void createCredentials(@TempDir Path dir) throws Exception {
        folder = ConnectionsTest.withTls(dir);
        sockets = ConnectionsTest.trusting(folder.authority().orElseThrow()).getSocketFactory();
    }

    /** Connections go round the threads that serve requests, so some of these would meet the one that is held. */
    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
    void handshakesTakeNoTurnOfTheThreadThatServesABank(String protocol) throws IOException {
        var node = new HeldThread();
        try (var served = new Served(node, folder.credentials(0), Limits.DEFAULT);
                var bank = connect(served)) {
            var body = transfer("T");
            send(served, bank, "POST /v1/transfers", "Content-Length: " + body.length() + "\r\n\r\n" + body);
            Served.await(node.holder::isDone);
            try {
                assertThat(node.holder.join()).contains("eventloop");
                for (int stranger = 0; stranger < 16; stranger++) {
                    try (var socket = connect(served)) {
                        socket.setEnabledProtocols(new String[] {protocol});
                        assertThatNoException().isThrownBy(socket::startHandshake);
                    }
                }
            } finally {
                node.released.complete(null);
            }
            assertThat(Served.replies(bank).readLine()).contains("200");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA, false",
        "TLS_ECDHE_ECDSA_WITH_AES_256_CBC_SHA, false",
        "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, true",
        "TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, true",
        "TLS_AES_128_GCM_SHA256, true"
    })
    void onlyCiphersThatHttp2AllowsAreOffered(String cipher, boolean offered) throws IOException {
        try (var served = new Served(new FakeService(), folder.credentials(0), Limits.DEFAULT);
                var socket = connect(served)) {
            socket.setEnabledCipherSuites(new String[] {cipher});

            assertThat(catchThrowable(socket::startHandshake) == null).isEqualTo(offered);
        }
    }

    @Test
    void callersThatHangUpWhileTheyChangeThreadsKeepNoPlace() throws IOException {
        var limits = new Limits(64 << 20, 4, Duration.ofMinutes(1), Duration.ofMinutes(1));
        try (var served = new Served(new FakeService(), folder.credentials(0), limits)) {
            for (int caller = 0; caller < 100; caller++) {
                try (var socket = connect(served)) {
                    send(served, socket, "GET /v1/me", "\r\n");
                } catch (IOException _) {
                    // Its forerunners still had all the places.
                }
            }
            Served.await(() -> isAnswered(served));
        }
    }

    @Test
    void aCallerThatSendsNothingAfterItsHandshakeIsIdle() throws IOException {
        var limits = new Limits(64 << 20, 100, Duration.ofMinutes(1), Duration.ofSeconds(3));
        try (var served = new Served(new FakeService(), folder.credentials(0), limits);
                var socket = connect(served)) {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void theUpgradeOfPlainConnectionsIsIgnored() throws IOException {
        try (var served = new Served(new FakeService(), folder.credentials(0), Limits.DEFAULT);
                var socket = connect(served)) {
            send(served, socket, "GET /v1/me", ConnectionsTest.UPGRADE + "\r\n");
            assertThat(Served.replies(socket).readLine()).isEqualTo("HTTP/1.1 200 OK");
        }
    }

    @Test
    @SuppressWarnings("try") // A reset needs the socket closed under its TLS.
    void aConnectionThatBreaksInItsFirstHeadLogsNoError() throws IOException {
        var logged = new ListAppender<ILoggingEvent>();
        var vertx = (Logger) LoggerFactory.getLogger(ConnectionBase.class);
        logged.start();
        vertx.addAppender(logged);
        try (var served = new Served(new FakeService(), folder.credentials(0), Limits.DEFAULT)) {
            var node = served.admin.node();
            for (int caller = 0; caller < 20; caller++) {
                try (var plain = new Socket(node.getHost(), node.getPort());
                        var socket = (SSLSocket) sockets.createSocket(plain, node.getHost(), node.getPort(), true)) {
                    plain.setSoTimeout(PATIENCE_MILLIS);
                    send(served, socket, "GET /v1/me", "");
                    assertThat(isAnswered(served)).isTrue();
                    plain.setSoLinger(true, 0);
                    plain.close();
                } catch (SocketException _) {
                    // Its farewell found the socket closed.
                }
            }
            assertThat(isAnswered(served)).isTrue();
        } finally {
            vertx.detachAppender(logged);
        }

        assertThat(logged.list)
                .noneMatch(line -> line.getLevel().equals(Level.ERROR)
                        && line.getThreadName().contains("eventloop")
                        && line.getMessage().contains("reset"));
    }

    private boolean isAnswered(Served served) {
        try (var socket = connect(served)) {
            send(served, socket, "GET /v1/me", "\r\n");
            return "HTTP/1.1 200 OK".equals(Served.replies(socket).readLine());
        } catch (IOException _) {
            return false;
        }
    }

    /** Of 16 connections, some land on the held thread however many threads there are. */
    @Test
    void malformedRequestsTakeNoTurnOfTheThreadThatServesABank() throws IOException {
        var node = new HeldThread();
        try (var served = new Served(node, folder.credentials(0), Limits.DEFAULT);
                var bank = connect(served)) {
            var body = transfer("T");
            send(served, bank, "POST /v1/transfers", "Content-Length: " + body.length() + "\r\n\r\n" + body);
            node.holder.join();
            try {
                for (int stranger = 0; stranger < 16; stranger++) {
                    try (var socket = connect(served)) {
                        socket.getOutputStream().write("GET / HTTP/1.1\r\nContent-Length: x\r\n\r\n".getBytes(UTF_8));
                        socket.setSoTimeout(2000);
                        assertThatNoException()
                                .isThrownBy(() -> Served.replies(socket).readLine());
                    }
                }
            } finally {
                node.released.complete(null);
            }
        }
    }

    /** The client asks first whether the node is ready, and over HTTP/2 only once it has the server's settings. */
    @ParameterizedTest
    @EnumSource(
            value = HttpVersion.class,
            names = {"HTTP_1_1", "HTTP_2"})
    void norDoAStrangersCancelledStreams(HttpVersion version) throws IOException {
        var node = new HeldThread();
        try (var served = new Served(node, Optional.empty(), Limits.DEFAULT);
                var bank = new RingwatchClient(
                        new ClientSettings(List.of(served.admin.node()), served.admin.token(), Optional.empty()),
                        version)) {
            var decided = bank.submit(transfer("T").getBytes(UTF_8));
            node.holder.join();
            try {
                for (int stranger = 0; stranger < 16; stranger++) {
                    try (var socket = new Socket(
                            served.admin.node().getHost(), served.admin.node().getPort())) {
                        socket.setSoTimeout(PATIENCE_MILLIS);
                        socket.getOutputStream().write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
                        socket.getOutputStream().write(HexFormat.of().parseHex(SETTINGS + GET + CANCEL + BROKEN_PING));

                        assertThat(socket.getInputStream().readAllBytes()).isNotEmpty();
                    }
                }
            } finally {
                node.released.complete(null);
            }
            assertThat(decided.join().status()).isEqualTo(200);
        }
    }

    @Test
    void aHeadThatComesSlowlyIsServed() throws Exception {
        try (var served = new Served(new FakeService(), folder.credentials(0), Limits.DEFAULT);
                var socket = connect(served)) {
            send(served, socket, "GET /v1/me", "");
            Thread.sleep(1500);
            socket.getOutputStream().write("\r\n".getBytes(UTF_8));

            assertThat(Served.replies(socket).readLine()).isEqualTo("HTTP/1.1 200 OK");
        }
    }

    private SSLSocket connect(Served served) throws IOException {
        var node = served.admin.node();
        var socket = (SSLSocket) sockets.createSocket(node.getHost(), node.getPort());
        socket.setSoTimeout(PATIENCE_MILLIS);
        socket.setTcpNoDelay(true);
        return socket;
    }

    private static void send(Served served, SSLSocket socket, String requestLine, String rest) throws IOException {
        var head = requestLine + " HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer " + served.admin.token() + "\r\n";
        socket.getOutputStream().write((head + rest).getBytes(UTF_8));
    }

    /** A node that keeps the thread which brings it a transfer. */
    private static final class HeldThread extends FakeService {
        final CompletableFuture<String> holder = new CompletableFuture<>();
        final CompletableFuture<Void> released = new CompletableFuture<>();

        @Override
        public synchronized CompletableFuture<List<Outcome>> submit(
                String sender, List<Transfer> transfers, long nanos) {
            holder.complete(Thread.currentThread().getName());
            released.join();
            return super.submit(sender, transfers, nanos);
        }
    }
}
