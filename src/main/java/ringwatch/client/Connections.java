package ringwatch.client;

import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.TrustOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import ringwatch.base.config.AuthorityFile;

/** What all connections to nodes have in common. */
final class Connections {
    private static final int CONNECT_LIMIT_MILLIS = 5_000;

    /** Vert.x prints a stack trace each second from then on. Merely loading classes takes seconds on a busy machine. */
    private static final Duration STUCK_AFTER = Duration.ofSeconds(30);

    private Connections() {}

    static Vertx newLoop() {
        return Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(1)
                .setMaxEventLoopExecuteTime(STUCK_AFTER.toNanos())
                .setPreferNativeTransport(true)
                .setUseDaemonThread(true)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
    }

    static HttpClientOptions options(Optional<Path> authority) {
        var options = new HttpClientOptions()
                .setConnectTimeout(CONNECT_LIMIT_MILLIS)
                // Closing drops what is unsent, so that no change that was given up arrives after a newer one.
                .setSoLinger(0)
                .setSslEngineOptions(new OpenSSLEngineOptions());
        authority.ifPresent(file -> options.setTrustOptions(TrustOptions.wrap(new AuthorityFile(file))));
        return options;
    }
}
