package ringwatch.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import ringwatch.client.ClientSettings;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.audit.Records;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Rows;

/**
 * Before a run with no warm-up, gets this process's own code compiled against a stand-in, so that the first second
 * measures the cluster. The nodes only see their connections opened.
 */
final class ClientWarmUp {
    private static final Duration LONGEST = Duration.ofSeconds(3);
    private static final int AT_ONCE = 100;
    private static final int MOST_CALLS = 20_000;
    private static final byte[] ROW = "{\"position\":1,\"decision\":\"approve\",\"reasons\":[]}".getBytes(UTF_8);

    private ClientWarmUp() {}

    static void run(Records records, Meridian meridian, ClientSettings real) {
        var vertx = Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(1)
                .setPreferNativeTransport(true)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
        var server = vertx.createHttpServer()
                .requestHandler(request ->
                        request.end().onSuccess(_ -> request.response().end(Buffer.buffer(ROW))))
                .listen(0, "127.0.0.1")
                .await();
        var url = URI.create("http://127.0.0.1:" + server.actualPort());
        try (var client = new RingwatchClient(new ClientSettings(List.of(url), "none", Optional.empty()))) {
            long startNanos = System.nanoTime();
            for (int sent = 0;
                    sent < MOST_CALLS && System.nanoTime() - startNanos < LONGEST.toNanos();
                    sent += AT_ONCE) {
                int first = sent;
                all(
                        AT_ONCE,
                        i -> client.submit(Rows.json(meridian.live(first + i), records.currency()))
                                .thenApply(Reply::json));
            }
        } finally {
            vertx.close().await();
        }
        all(real.threads() * real.nodes().size(), _ -> records.client().get("/healthz"));
    }

    private static void all(int calls, IntFunction<CompletableFuture<?>> call) {
        IntStream.range(0, calls).mapToObj(call).toList().forEach(CompletableFuture::join);
    }
}
