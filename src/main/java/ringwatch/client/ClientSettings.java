package ringwatch.client;

import io.vertx.core.net.HostAndPort;
import java.net.MalformedURLException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import ringwatch.base.config.AdminAccess;

/**
 * How to reach a cluster.
 *
 * @param nodes {@code http} or {@code https} URLs. One with no port has its scheme's
 * @param token space around it, such as a file's line end, is dropped
 * @param authority the PEM certificate to trust, for {@code https} nodes
 * @param threads each has its own connection to each node
 * @param retryFor how long after its start a call is still sent again; zero to send each call once, but for a change that first has to learn its position
 * @param bank that a switch's token acts as, in each call that names none
 * @param overwrites whether a change with no position replaces whatever was there when it was called, and does not get 428
 */
public record ClientSettings(
        List<URI> nodes,
        String token,
        Optional<Path> authority,
        int threads,
        Duration retryFor,
        Optional<String> bank,
        boolean overwrites) {
    private static final Duration DEFAULT_RETRY_FOR = Duration.ofMinutes(2);
    private static final int MAX_PORT = 65_535;

    public ClientSettings {
        if (nodes.isEmpty() || threads < 1) {
            throw new IllegalArgumentException("A client needs at least one node and one thread");
        }
        nodes.forEach(ClientSettings::addressOf);
        token = token.strip();
    }

    public ClientSettings(List<URI> nodes, String token, Optional<Path> authority, int threads, Duration retryFor) {
        this(nodes, token, authority, threads, retryFor, Optional.empty(), false);
    }

    public ClientSettings(List<URI> nodes, String token, Optional<Path> authority) {
        this(nodes, token, authority, 1, DEFAULT_RETRY_FOR);
    }

    /** The nodes that hold the graph, as the admin, whose command says what is to hold from now on. */
    public static ClientSettings of(AdminAccess folder) {
        return new ClientSettings(folder.graphUrls(), folder.adminToken(), folder.authority()).overwriting();
    }

    /** {@link URI} itself knows no default port, and no host with an underscore. */
    static HostAndPort addressOf(URI node) {
        try {
            var url = node.toURL();
            int port = url.getPort() < 0 ? url.getDefaultPort() : url.getPort();
            if (url.getProtocol().matches("https?") && !url.getHost().isEmpty() && port <= MAX_PORT) {
                return HostAndPort.create(url.getHost(), port);
            }
        } catch (MalformedURLException | IllegalArgumentException _) {
            // Refused below, like one of another scheme.
        }
        throw new IllegalArgumentException(
                "A node's URL must be like https://HOST:PORT, with a port up to " + MAX_PORT);
    }

    boolean stillRetries(long startNanos) {
        return Duration.ofNanos(System.nanoTime() - startNanos).compareTo(retryFor) < 0;
    }

    public ClientSettings withNodes(List<URI> nodes) {
        return new ClientSettings(nodes, token, authority, threads, retryFor, bank, overwrites);
    }

    public ClientSettings withToken(String token) {
        return new ClientSettings(nodes, token, authority, threads, retryFor, bank, overwrites);
    }

    public ClientSettings withBank(String name) {
        return new ClientSettings(nodes, token, authority, threads, retryFor, Optional.of(name), overwrites);
    }

    /** For a program that owns what it sets, such as a nightly feed. */
    public ClientSettings overwriting() {
        return new ClientSettings(nodes, token, authority, threads, retryFor, bank, true);
    }

    public ClientSettings withThreads(int threads) {
        return new ClientSettings(nodes, token, authority, threads, retryFor, bank, overwrites);
    }

    public ClientSettings withRetryFor(Duration retryFor) {
        return new ClientSettings(nodes, token, authority, threads, retryFor, bank, overwrites);
    }
}
