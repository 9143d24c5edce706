package ringwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.vertx.core.http.HttpVersion;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every call ends, and one that has ended is sent no more. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EndingTest {
    /** Less than an attempt's limit. */
    private static final Duration SOON = Duration.ofSeconds(20);

    private static final byte[] TRANSFER = "{}".getBytes(UTF_8);
    private static final String REFUSED_LINE = "{\"status\":429}\n";

    @Test
    void aTokenMayEndAsItsFileDoes() {
        try (var node = new FakeNode(call -> call.answer(200, call.request().getHeader("authorization")));
                var client = new RingwatchClient(FakeNode.settings(node).withToken("one\n"))) {
            assertThat(client.get("/v1/me").thenApply(Reply::text))
                    .succeedsWithin(SOON)
                    .isEqualTo("Bearer one");
            assertThat(client.call(Call.get("/v1/me").as("other\r\n")).thenApply(Reply::text))
                    .succeedsWithin(SOON)
                    .isEqualTo("Bearer other");
        }
    }

    @Test
    void aTokenThatNoHeaderCanHoldFailsItsCallAndIsNotQuoted() {
        try (var node = new FakeNode(call -> call.answer(200, "{}"));
                var client = new RingwatchClient(FakeNode.settings(node))) {
            assertThat(failureOf(client.call(Call.get("/v1/me").as("hush\nhush"))))
                    .contains("token")
                    .doesNotContain("hush");
        }
    }

    @Test
    void aPathThatNoNodeTakesFailsAtOnce() {
        try (var node = new FakeNode(call -> call.answer(200, "{}"));
                var client = new RingwatchClient(FakeNode.settings(node))) {
            assertThat(failureOf(client.transfer("x".repeat(20_000)))).contains("too long");
        }
    }

    @Test
    void aUrlWithNoPortHasThatOfItsScheme() {
        assertThat(Stream.of("http://hub.example", "https://hub.example/", "https://node_1:7400"))
                .map(url -> ClientSettings.addressOf(URI.create(url)).toString())
                .containsExactly("hub.example:80", "hub.example:443", "node_1:7400");
    }

    @ParameterizedTest
    @ValueSource(strings = {"localhost:7400", "http://127.0.0.1:99999", "ftp://127.0.0.1:21", "http:///v1", "hub"})
    void aUrlThatNamesNoNodeIsRefused(String url) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new ClientSettings(List.of(URI.create(url)), "secret", Optional.empty()));
    }

    @ParameterizedTest
    @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
    void aCallThatCannotBeWrittenFailsAloneAndTheClientStillCloses(HttpVersion version) {
        try (var node = new FakeNode(call -> call.answer(200, "{}"));
                var client = new RingwatchClient(FakeNode.settings(node), version)) {
            var bad = version == HttpVersion.HTTP_2 ? Call.transfers(" " + Call.JSON, TRANSFER) : Call.get("/v1/a b");
            // More than there are connections, so that none may keep one.
            for (int i = 0; i < 10; i++) {
                assertThat(failureOf(client.call(bad))).contains("not sent");
            }

            assertThat(client.post("/v1/flags", "{}").thenApply(Reply::status))
                    .succeedsWithin(SOON)
                    .isEqualTo(200);
            assertThat(node.seen).hasSize(1);
        }
    }

    @Test
    void anAnswerThatCannotBeReadEndsItsCall() {
        try (var node = new FakeNode(call -> {
                    call.request().response().putHeader(Call.POSITION_HEADER, "soon");
                    call.answer(200, "{}");
                });
                var client = new RingwatchClient(FakeNode.settings(node))) {
            assertThat(failureOf(client.get("/v1/me"))).contains("cannot be read");
        }
    }

    @Test
    void closingEndsTheCallsThatAreUnderWayOrWaitOrComeLater() {
        var refused = new CompletableFuture<Boolean>();
        try (var node = new FakeNode(call -> {
            if (Call.NDJSON.equals(call.request().getHeader("content-type"))) {
                call.answer(200, REFUSED_LINE);
                refused.complete(true);
            }
        })) {
            var client = new RingwatchClient(FakeNode.settings(node));
            var calls = List.of(client.get("/v1/me"), client.submit(TRANSFER), client.submitLines(List.of(TRANSFER)));
            refused.join();

            client.close();

            assertThat(calls).allMatch(CompletableFuture::isDone);
            assertThat(failureOf(client.get("/v1/me"))).contains("closed");
        }
    }

    @Test
    void refusedLinesWaitAsLongAsARefusedRequest() {
        var nanos = new CopyOnWriteArrayList<Long>();
        try (var node = new FakeNode(call -> {
                    nanos.add(System.nanoTime());
                    call.answer(200, nanos.size() == 1 ? REFUSED_LINE : "{\"status\":200}\n");
                });
                var client = new RingwatchClient(FakeNode.settings(node))) {
            client.submitLines(List.of(TRANSFER)).join();

            assertThat(Duration.ofNanos(nanos.get(1) - nanos.get(0))).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
        }
    }

    @Test
    void linesThatAreGivenUpAreNotSentAgain() throws InterruptedException {
        var calls = new LinkedBlockingQueue<FakeNode.Seen>();
        try (var node = new FakeNode(calls::add);
                var client = new RingwatchClient(FakeNode.settings(node))) {
            var lines = client.submitLines(List.of(TRANSFER));
            calls.take().answer(200, "{\"status\":504}\n");
            var second = calls.take();

            lines.cancel(false);
            second.answer(200, "{\"status\":504}\n");

            Thread.sleep(1000); // The pause would have been 40 ms at most.
            assertThat(node.seen).hasSize(2);
        }
    }

    @Test
    void aCallThatIsGivenUpWhileItWaitsForItsNodeIsNeverSent() throws InterruptedException {
        try (var node = new FakeNode(call -> call.answer(200, "{}"));
                var client = new RingwatchClient(FakeNode.settings(node))) {
            var thaw = new CompletableFuture<Boolean>();
            node.vertx.runOnContext(_ -> thaw.join());
            var givenUp = client.submit(TRANSFER);
            Thread.sleep(500); // It now waits for the node to say that it is ready.

            givenUp.cancel(false);
            thaw.complete(true);

            client.submit("later".getBytes(UTF_8)).join();
            assertThat(node.seen).extracting(call -> call.body().toString()).containsOnly("later");
        }
    }

    private static String failureOf(CompletableFuture<Reply> call) {
        return assertThat(call)
                .failsWithin(SOON)
                .withThrowableOfType(ExecutionException.class)
                .havingCause()
                .isInstanceOf(CallFailed.class)
                .actual()
                .getMessage();
    }
}
