package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Grant;

/** North's client opens connections with its good token, and never closes one. */
class LeakedConnectionsTest {
    private static final int CONNECTIONS = 64;
    private static final Duration LONG = Duration.ofMinutes(5);

    private final Served served =
            new Served(new FakeService(), Optional.empty(), new Limits(64 << 20, CONNECTIONS, LONG, LONG));
    private final String north = served.node.know("north", Grant.Role.BANK);
    private final String south = served.node.know("south", Grant.Role.BANK);
    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void close() throws IOException {
        for (var socket : sockets) {
            socket.close();
        }
        served.close();
    }

    @Test
    void anotherBankKeepsItsConnectionAndOpensSeveralAtOnce() throws IOException {
        var idle = connect();
        assertThat(isServed(idle, south)).isTrue();
        for (int i = 0; i < 2 * CONNECTIONS; i++) {
            var _ = isServed(connect(), north);
        }

        assertThat(List.of(idle, connect(), connect(), connect())).allMatch(socket -> isServed(socket, south));
        Served.await(
                () -> sockets.stream().filter(socket -> isServed(socket, north)).count() <= CONNECTIONS);
    }

    @Test
    void theLeakingBankKeepsTheConnectionThatItUses() throws IOException {
        var busy = connect();
        for (int i = 0; i < 2 * CONNECTIONS; i++) {
            assertThat(isServed(busy, north)).isTrue();
            assertThat(isServed(connect(), north)).isTrue();
        }
    }

    private Socket connect() throws IOException {
        var socket =
                new Socket(served.admin.node().getHost(), served.admin.node().getPort());
        socket.setSoTimeout(30_000);
        sockets.add(socket);
        return socket;
    }

    private static boolean isServed(Socket socket, String token) {
        var request = "HEAD /v1/me HTTP/1.1\r\nHost: t\r\nAuthorization: Bearer " + token + "\r\n\r\n";
        try {
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return Served.replies(socket)
                    .lines()
                    .takeWhile(line -> !line.isEmpty())
                    .toList()
                    .contains("HTTP/1.1 200 OK");
        } catch (IOException | UncheckedIOException _) {
            return false;
        }
    }
}
