package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.KnownBug;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.query.Read;

class HangUpTest {
    private final CompletableFuture<Author> author = new CompletableFuture<>();

    @AutoClose
    private final Served served = new Served(
            new FakeService() {
                @Override
                public synchronized CompletableFuture<Receipt> save(Amendment amendment) {
                    author.complete(amendment.author());
                    return new CompletableFuture<Receipt>();
                }
            },
            Optional.empty(),
            Limits.DEFAULT);

    @AutoClose
    private final Vertx vertx = Vertx.vertx();

    @ParameterizedTest
    @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
    void theNodeLearnsThatTheSenderOfAChangeHasGivenUp(HttpVersion version) {
        var node = served.admin.node();
        var client = vertx.createHttpClient(
                new HttpClientOptions().setProtocolVersion(version).setHttp2ClearTextUpgrade(false));
        var request = client.request(HttpMethod.POST, node.getPort(), node.getHost(), "/v1/high-risk")
                .await();
        request.putHeader("Authorization", "Bearer admin").send("{\"country\":\"IR\"}");
        Served.await(author::isDone);
        assertThat(author.join().isWaiting().getAsBoolean()).isTrue();

        request.reset().await();

        Served.await(() -> !author.join().isWaiting().getAsBoolean());
        client.close().await();
    }

    /** As after an outage, when TCP delivers what a closed socket still held, and the close only later. That may be its handshake too. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1500})
    void aChangeThatMayBeOldIsSavedOnlyIfItsSenderShowsASignOfLife(int connectedMillis) throws IOException {
        var change = "{\"country\":\"IR\"}";
        var head = "Content-Length: " + change.length() + "\r\n\r\n";
        var reading = new ReentrantLock();
        var service = new FakeService() {
            @Override
            public Read<Grant> grant(String tokenHash) {
                reading.lock();
                try {
                    return super.grant(tokenHash);
                } finally {
                    reading.unlock();
                }
            }
        };
        try (var node = new Served(service, Optional.empty(), Limits.DEFAULT);
                var waiting = Served.open(node.admin, "POST /v1/high-risk", head)) {
            var gone = Served.open(node.admin, "POST /v1/high-risk", head);
            LockSupport.parkNanos(Duration.ofMillis(connectedMillis).toNanos());
            // The node's thread gets past the request only once its socket is closed, and has not seen the close by
            // then.
            reading.lock();
            try (gone) {
                gone.getOutputStream().write(change.replace("IR", "KP").getBytes(UTF_8));
            } finally {
                reading.unlock();
            }
            waiting.getOutputStream().write(change.getBytes(UTF_8));

            assertThat(Served.replies(waiting).readLine()).isEqualTo("HTTP/1.1 200 OK");
            assertThat(node.node.saved).containsExactly(new Event.HighRisk("IR", false));
        }
    }

    /** Clients take a thousand pings at once for an attack, and hang up. */
    @Test
    void aBurstOfChangesSharesItsPings() {
        try (var node = new Served()) {
            var url = node.admin.node();
            var client = vertx.createHttpClient(new HttpClientOptions()
                    .setProtocolVersion(HttpVersion.HTTP_2)
                    .setHttp2ClearTextUpgrade(false));
            var requests = Stream.generate(
                            () -> client.request(HttpMethod.POST, url.getPort(), url.getHost(), "/v1/high-risk")
                                    .await())
                    .limit(100)
                    .toList();
            var pings = new AtomicInteger();
            var connection = requests.getFirst().connection().pingHandler(_ -> pings.incrementAndGet());
            LockSupport.parkNanos(Duration.ofMillis(1500).toNanos());

            // The client's thread answers no ping until it has sent them all.
            var answers = CompletableFuture.supplyAsync(
                    () -> requests.stream()
                            .map(request -> request.putHeader("Authorization", "Bearer admin")
                                    .send("{\"country\":\"IR\"}"))
                            .toList(),
                    Listener.channelOf(connection).eventLoop());

            assertThat(answers.join()).allMatch(answer -> answer.await().statusCode() == 200);
            assertThat(pings.get()).isBetween(1, 50);
            client.close().await();
        }
    }

    @Test
    void aChangesHeaderIsItsBoundAndEveryAnswerHasOne() {
        var _ = CompletableFuture.runAsync(() -> served.admin.send(
                "POST",
                "/v1/high-risk",
                "{\"country\":\"IR\"}".getBytes(UTF_8),
                request -> request.header("Ringwatch-Position", "5")));

        assertThat(author.join().guard()).isEqualTo(new Author.Bound(5));
        assertThat(served.admin.get("/v1/rules").header("Ringwatch-Position")).isEqualTo("7");
    }

    /** The proxy's own connection is alive, so to the node this is a sender that still waits. */
    @Test
    @KnownBug(
            "A change with no Ringwatch-Position is saved when a proxy delivers it, however long ago its sender gave up")
    void aChangeThatAProxyHeldUpUndoesNoNewerOne() throws IOException {
        var removal = "{\"country\":\"IR\",\"remove\":true}";
        try (var node = new Served();
                var heldUp = Served.open(
                        node.admin, "POST /v1/high-risk", "Content-Length: " + removal.length() + "\r\n\r\n")) {
            node.admin.post("/v1/high-risk", "{'country':'IR'}").ok();
            var newer = node.node.saved.getLast();

            heldUp.getOutputStream().write(removal.getBytes(UTF_8));
            var _ = Served.replies(heldUp).readLine();

            assertThat(node.node.saved).endsWith(newer);
        }
    }
}
