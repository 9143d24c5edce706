package ringwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the client reports of a call speaks of all its attempts. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DoubtTest {
    private static final Handler<FakeNode.Seen> HANG_UP =
            call -> call.request().connection().close();
    private static final Handler<FakeNode.Seen> BEHIND = call -> call.problem(503);
    private static final Handler<FakeNode.Seen> NO_NODE = call -> call.answer(502, "<html>No node</html>");
    private static final Call CHANGE = Call.post("/v1/retention", Call.JSON, "{}".getBytes(UTF_8));
    private static final String DOUBT = "may or may not be saved";

    /** Of two seconds, the first round takes one, and the second is refused whole after the rest. */
    @Test
    void allRoundsOfLinesShareOneTimeForRetries() {
        var laterCalls = new AtomicInteger();

        var statuses = statusesAfter(delayed(lines(200, 429)), delayed(call -> {
            laterCalls.incrementAndGet();
            call.answer(429, "{}");
        }));

        assertThat(statuses).startsWith(200);
        assertThat(laterCalls.get()).isLessThanOrEqualTo(1);
    }

    private static Handler<FakeNode.Seen> delayed(Handler<FakeNode.Seen> answer) {
        return call -> Vertx.currentContext().owner().setTimer(1000, _ -> answer.handle(call));
    }

    @Test
    void aLineIsReportedAsRefusedOnlyIfEveryAttemptRefusedIt() {
        assertThat(statusesAfter(lines(504, 429), lines(429, 429))).containsExactly(504, 429);
    }

    @Test
    void aBrokenAttemptMayHaveSavedAnyLine() {
        assertThat(statusesAfter(HANG_UP, lines(429, 429))).containsExactly(504, 504);
    }

    @Test
    void whenTheLastRoundFailsTheAnswersOfEarlierOnesStand() {
        assertThat(statusesAfter(lines(200, 429), HANG_UP)).containsExactly(200, 504);
    }

    @Test
    void aSingleTransferThatAnAttemptMayHaveSavedEndsWith504() {
        Handler<FakeNode.Seen> unknown = call -> call.answer(504, "{}");
        Handler<FakeNode.Seen> refuse = call -> call.answer(429, "{}");

        assertThat(statusAfter(unknown, refuse)).isEqualTo(504);
        assertThat(statusAfter(HANG_UP, call -> call.answer(503, "{}"))).isEqualTo(504);
        assertThat(statusAfter(HANG_UP, HANG_UP)).isEqualTo(504);
        assertThat(statusAfter(refuse, refuse)).isEqualTo(429);
    }

    @ParameterizedTest
    @ValueSource(ints = {502, 503})
    void aProxysErrorMayHideASavedTransfer(int status) {
        Handler<FakeNode.Seen> proxy = call -> call.answer(status, "<html>No node</html>");

        var calls = new AtomicInteger();
        try (var node = new FakeNode(call -> call.answer(calls.getAndIncrement() == 0 ? status : 200, "{}"));
                var client = new RingwatchClient(FakeNode.settings(node))) {
            assertThat(client.submit("{}".getBytes(UTF_8)).join().status()).isEqualTo(200);
        }
        assertThat(statusAfter(proxy, call -> call.answer(429, "{}"))).isEqualTo(504);
        assertThat(statusAfter(proxy, proxy)).isEqualTo(504);
    }

    @ParameterizedTest
    @ValueSource(ints = {502, 503})
    void aProxyWithNoNodeIsShunnedThoughItAnswersAtOnce(int status) {
        try (var proxy = new FakeNode(call -> call.answer(status, "<html>No node</html>"));
                var node = new FakeNode(call -> call.answer(200, "{}"));
                var client = FakeNode.clientOf(proxy, node)) {
            proxy.probeStatus = status;
            for (int i = 0; i < 40; i++) {
                assertThat(client.submit("{}".getBytes(UTF_8)).join().status()).isEqualTo(200);
            }

            assertThat(proxy.seen).isEmpty();
        }
    }

    @Test
    void aNodesOwn503LeavesNoDoubt() {
        assertThat(statusAfter(BEHIND, BEHIND)).isEqualTo(503);
    }

    @ParameterizedTest
    @ValueSource(ints = {502, 503, 504})
    void aProxysErrorMayHideASavedChange(int status) {
        Handler<FakeNode.Seen> proxy = call -> call.answer(status, "upstream reset before headers");

        assertThatThrownBy(() -> statusOf(CHANGE, proxy, BEHIND)).hasMessageContaining(DOUBT);
    }

    @Test
    void aChangeThatIsSentAgainStaysInDoubtHoweverItsLastAttemptFails() {
        List<Handler<FakeNode.Seen>> endings = List.of(
                BEHIND,
                HANG_UP,
                call -> call.answer(429, "{}"),
                call -> call.answer(412, "{}"),
                call -> call.answer(409, "{}"),
                call -> call.answer(404, "{}"));

        assertThat(endings)
                .allSatisfy(last -> assertThatThrownBy(() -> statusOf(CHANGE.asRepeatable(), NO_NODE, last))
                        .hasMessageContaining(DOUBT));
    }

    @Test
    void aReleaseOrAnApprovalThatGetsNoAnswerIsNotSentAgain() {
        try (var node = new FakeNode(HANG_UP);
                var client = new RingwatchClient(FakeNode.settings(node).withRetryFor(Duration.ofSeconds(5)))) {
            var calls = new FollowUps(client);

            assertThatThrownBy(calls.release("T1", "why")::join).hasMessageContaining(DOUBT);
            assertThatThrownBy(calls.answer("R1", true)::join).hasMessageContaining(DOUBT);
            assertThat(node.seen).hasSize(2);
        }
    }

    @Test
    void thereIsNoDoubtOfAReadOrOfAChangeThatANodeTurnedAway() {
        assertThat(statusOf(CHANGE, BEHIND, BEHIND)).isEqualTo(503);
        assertThat(statusOf(Call.get("/v1/rules"), NO_NODE, call -> call.answer(429, "{}")))
                .isIn(429, 502);
    }

    @ParameterizedTest
    @ValueSource(strings = {"text/xml", "application/x-ndjson; charset=utf-8"})
    void linesAreInDoubtUnderAnyContentType(String type) {
        var calls = new AtomicInteger();
        try (var node = new FakeNode(call -> (calls.getAndIncrement() == 0 ? HANG_UP : lines(200, 429)).handle(call));
                var client = new RingwatchClient(FakeNode.settings(node))) {
            var reply =
                    client.call(Call.transfers(type, "a\nb".getBytes(UTF_8))).join();

            assertThat(reply.lines()).map(line -> line.path("status").asInt()).containsExactly(200, 504);
        }
    }

    @Test
    void aRevocationThatMayHaveBeenSavedIsNotSentAgain() {
        var calls = new AtomicInteger();
        try (var node = new FakeNode(call -> call.problem(calls.getAndIncrement() == 0 ? 504 : 404));
                var client = new RingwatchClient(FakeNode.settings(node))) {
            assertThat(client.call(Call.delete("/v1/tokens/1")).join().status()).isEqualTo(504);
        }
    }

    /** After a plain close, the kernel would go on trying to deliver a change that was given up, also after the program's end. */
    @Test
    void closingTheClientResetsItsConnections() throws IOException {
        try (var door = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            var url = URI.create("http://127.0.0.1:" + door.getLocalPort());
            var client = new RingwatchClient(new ClientSettings(List.of(url), "secret", Optional.empty()));
            var _ = client.post("/v1/retention", "{}");
            try (var connection = door.accept()) {
                var bytes = connection.getInputStream();
                assertThat(bytes.read()).isNotNegative();

                client.close();

                assertThatThrownBy(bytes::readAllBytes).isInstanceOf(SocketException.class);
            }
        }
    }

    @Test
    void aLineCountsAsUnsavedOnlyUntilAnAttemptMayHaveSavedIt() {
        var rounds = List.of(lines(504, 429), lines(429, 429), lines(200, 200)).iterator();
        try (var node = new FakeNode(call -> rounds.next().handle(call));
                var client = new RingwatchClient(FakeNode.settings(node))) {
            var nanos = client.submitLines(List.of("a".getBytes(UTF_8), "b".getBytes(UTF_8)))
                    .join()
                    .unsavedNanos();

            assertThat(Duration.ofNanos(nanos.getLast() - nanos.getFirst())).isGreaterThan(Duration.ofSeconds(2));
        }
    }

    @Test
    void aRefusalAfterAnUnknownFateAddsNoUnsavedTime() {
        var statuses = List.of(429, 504, 429, 200).iterator();
        try (var node = new FakeNode(call -> {
                    call.request().response().putHeader("retry-after", "1");
                    call.answer(statuses.next(), "{}");
                });
                var client = new RingwatchClient(FakeNode.settings(node))) {
            long startNanos = System.nanoTime();
            long unsavedNanos =
                    client.submit("{}".getBytes(UTF_8)).join().unsavedNanos().getFirst();

            long second = Duration.ofSeconds(1).toNanos();
            assertThat(unsavedNanos).isBetween(second, System.nanoTime() - startNanos - second);
        }
    }

    private static int statusAfter(Handler<FakeNode.Seen> first, Handler<FakeNode.Seen> later) {
        return statusOf(Call.transfers(Call.JSON, "{}".getBytes(UTF_8)), first, later);
    }

    private static int statusOf(Call sent, Handler<FakeNode.Seen> first, Handler<FakeNode.Seen> later) {
        var calls = new AtomicInteger();
        try (var node = new FakeNode(call -> (calls.getAndIncrement() == 0 ? first : later).handle(call));
                var client = new RingwatchClient(FakeNode.settings(node).withRetryFor(Duration.ofSeconds(1)))) {
            client.get("/healthz").join();
            return client.call(sent).join().status();
        }
    }

    /** Of two transfers, when the client's time is up. */
    private static List<Integer> statusesAfter(Handler<FakeNode.Seen> first, Handler<FakeNode.Seen> later) {
        var calls = new AtomicInteger();
        try (var node = new FakeNode(call -> (calls.getAndIncrement() == 0 ? first : later).handle(call));
                var client = new RingwatchClient(FakeNode.settings(node).withRetryFor(Duration.ofSeconds(2)))) {
            client.get("/healthz").join(); // A cold start takes none of that time.
            var reply = client.submitLines(List.of("a".getBytes(UTF_8), "b".getBytes(UTF_8)))
                    .join();
            return reply.lines().stream()
                    .map(line -> line.path("status").asInt())
                    .toList();
        }
    }

    private static Handler<FakeNode.Seen> lines(int first, int second) {
        return call -> call.answer(200, "{\"status\":%d}\n{\"status\":%d}\n".formatted(first, second));
    }
}
