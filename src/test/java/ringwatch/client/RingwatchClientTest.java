package ringwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RingwatchClientTest {
    private static final byte[] TRANSFER = "{\"id\":\"T1\"}".getBytes(UTF_8);

    @Test
    void sendsTheSameTransferAgainUntilItIsAnsweredAndCountsTheTries() {
        var statuses = new ArrayDeque<>(List.of(429, 504, 503, 429, 200));
        try (var node = new FakeNode(call -> call.answer(statuses.remove(), "{}"));
                var client = new RingwatchClient(FakeNode.settings(node))) {
            var reply = client.submit(TRANSFER).join();

            assertThat(List.of(reply.status(), reply.refusals(), reply.retries()))
                    .containsExactly(200, 2, 4);
            assertThat(node.seen).hasSize(5).allSatisfy(call -> {
                assertThat(call.body().getBytes()).isEqualTo(TRANSFER);
                assertThat(call.request().getHeader("authorization")).isEqualTo("Bearer secret");
                assertThat(call.request().version()).isEqualTo(HttpVersion.HTTP_2);
            });
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 8})
    void spreadsItsLargerCallsOverAllItsThreads(int threads) {
        try (var node = new FakeNode(_ -> {});
                var client = new RingwatchClient(FakeNode.settings(node).withThreads(threads))) {
            var answeredOn = Stream.generate(() -> client.submit(new byte[1000]).thenApply(_ -> Thread.currentThread()))
                    .limit(threads)
                    .toList();
            while (node.seen.size() < answeredOn.size()) {
                LockSupport.parkNanos(1_000_000);
            }
            node.seen.forEach(call -> call.answer(200, "{}"));

            while (!answeredOn.stream().allMatch(CompletableFuture::isDone)) {
                LockSupport.parkNanos(1_000_000);
            }
            assertThat(answeredOn.stream().map(CompletableFuture::join).distinct())
                    .hasSize(threads);
        }
    }

    @Test
    void transfersPassAThreadThatIsHeldUp() {
        var answerFirst = new CompletableFuture<Boolean>();
        try (var node = new FakeNode(call -> call.answer(answerFirst.join() ? 200 : 500, "{}"));
                var client = new RingwatchClient(FakeNode.settings(node).withThreads(2))) {
            // This holds one thread until the other has had an answer.
            var passed = client.submit(TRANSFER)
                    .thenApply(_ -> CompletableFuture.anyOf(Stream.generate(() -> client.submit(TRANSFER))
                                    .limit(33)
                                    .toArray(CompletableFuture[]::new))
                            .join());
            answerFirst.complete(true);

            assertThat(((Reply) passed.join()).status()).isEqualTo(200);
        }
    }

    @Test
    void transfersThatWaitTogetherGoToOneNodeInEights() {
        var answerFirst = new CompletableFuture<Boolean>();
        try (var one = new FakeNode(call -> call.answer(answerFirst.join() ? 200 : 500, "{}"));
                var other = new FakeNode(call -> call.answer(answerFirst.join() ? 200 : 500, "{}"));
                var client = FakeNode.clientOf(one, other)) {
            // They are submitted on the client's one thread, so none can leave before the last has come.
            var submitted = client.submit(TRANSFER)
                    .thenApply(_ -> Stream.generate(() -> client.submit(TRANSFER))
                            .limit(16)
                            .toList());
            answerFirst.complete(true);

            var nodes =
                    submitted.join().stream().map(reply -> reply.join().node()).toList();
            assertThat(nodes.subList(0, 8)).containsOnly(nodes.getFirst());
            assertThat(nodes.subList(8, 16)).containsOnly(nodes.getLast()).doesNotContain(nodes.getFirst());
        }
    }

    @Test
    void aStayingClientChangesItsNodeOnlyAfterARefusal() {
        var statuses = new ConcurrentLinkedQueue<>(List.of(200, 200, 429, 200, 200, 200, 200));
        try (var one = new FakeNode(call -> call.answer(statuses.remove(), "{}"));
                var other = new FakeNode(call -> call.answer(statuses.remove(), "{}"));
                var client = new RingwatchClient(
                        FakeNode.settings(one, other), true, HttpVersion.HTTP_2, FakeNode.clocks(one, other))) {
            for (int i = 0; i < 6; i++) {
                client.submit(TRANSFER).join().orThrow();
            }

            assertThat(List.of(one.seen.size(), other.seen.size())).containsExactlyInAnyOrder(3, 4);
        }
    }

    @Test
    void waitsAsLongAsRetryAfterSays() {
        var statuses = new ArrayDeque<>(List.of(429, 200));
        try (var node = new FakeNode(call -> {
                    call.request().response().putHeader("retry-after", "1");
                    call.answer(statuses.remove(), "{}");
                });
                var client = new RingwatchClient(FakeNode.settings(node))) {
            long start = System.nanoTime();
            client.submit(TRANSFER).join().orThrow();

            assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
        }
    }

    @Test
    void aCrowdThatIsAlwaysRefusedIsSentAgainOnlyWithinTheBudgetAndKeepsItsLastAnswer() {
        int crowd = 4 * RetryBudget.MOST_TOKENS;
        try (var node = new FakeNode(call -> call.answer(429, "busy"));
                var client = new RingwatchClient(FakeNode.settings(node).withRetryFor(Duration.ofSeconds(1)))) {
            long startNanos = System.nanoTime();
            var replies = Stream.generate(() -> client.submit(TRANSFER)).limit(crowd).toList().stream()
                    .map(CompletableFuture::join)
                    .toList();
            long seconds = 1 + Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();

            assertThat(replies).allSatisfy(reply -> {
                assertThat(reply.status()).isEqualTo(429);
                assertThat(reply.text()).isEqualTo("busy");
            });
            assertThat((long) node.seen.size() - crowd)
                    .isLessThanOrEqualTo(
                            RetryBudget.MOST_TOKENS + crowd / 10 + seconds * RetryBudget.TOKENS_PER_SECOND);
        }
    }

    @Test
    void callsThatWereRefusedTogetherComeBackSpreadOut() {
        var waits = IntStream.range(0, 1000)
                .mapToLong(_ -> Lane.spreadMillis(1000, 1))
                .summaryStatistics();

        assertThat(waits.getMin()).isBetween(1000L, 1100L);
        assertThat(waits.getMax()).isBetween(1900L, 2000L);
    }

    @Test
    void neverRepeatsAChangeThatMayHaveBeenSaved() {
        var statuses = new ArrayDeque<>(List.of(429, 504));
        try (var node = new FakeNode(call -> call.problem(statuses.remove()));
                var breaking = new FakeNode(call -> call.request().connection().close());
                var client = new RingwatchClient(FakeNode.settings(node));
                var broken = new RingwatchClient(FakeNode.settings(breaking))) {
            assertThat(client.post("/v1/flags", "{}").join().status()).isEqualTo(504);
            assertThatThrownBy(broken.post("/v1/flags", "{}")::join).hasMessageContaining("may or may not be saved");
            assertThat(node.seen).hasSize(2);
            assertThat(breaking.seen).hasSize(1);
        }
    }

    @Test
    void leavesAFrozenNodeAloneUntilItIsReadyAgain() {
        try (var sleeper = new FakeNode(call -> call.answer(200, "sleeper"));
                var other = new FakeNode(call -> call.answer(200, "other"));
                var client = FakeNode.clientOf(sleeper, other)) {
            assertThat(answerers(client)).contains("sleeper", "other");

            sleeper.frozen = true;
            sleeper.startClock();
            callUntilOneReaches(sleeper, client);
            sleeper.seen.clear();
            assertThat(answerers(client)).containsOnly("other");
            assertThat(sleeper.seen).isEmpty();

            sleeper.frozen = false;
            assertThat(Stream.generate(() -> answerers(client)).anyMatch(names -> names.contains("sleeper")))
                    .isTrue();
        }
    }

    /** As on a slow network, where no probe gets past the call. */
    @Test
    void anAnswerThatKeepsTricklingInIsWaitedFor() {
        var self = new CompletableFuture<FakeNode>();
        try (var slow = new FakeNode(call -> {
                    self.join().frozen = true;
                    call.request().response().setChunked(true);
                    trickle(self.join(), call.request());
                });
                var other = new FakeNode(call -> call.answer(200, "other"));
                var client = FakeNode.clientOf(slow, other)) {
            self.complete(slow);

            while (slow.seen.isEmpty()) {
                var text = client.submit(TRANSFER).join().text();
                assertThat(text).isEqualTo(slow.seen.isEmpty() ? "other" : "x".repeat(75));
            }
        }
    }

    /** Time passes only once the client has read a part. */
    private static void trickle(FakeNode node, HttpServerRequest request) {
        var response = request.response();
        if (response.bytesWritten() == 75) {
            var _ = response.end();
            return;
        }
        var _ = response.write("x");
        var _ = request.connection().ping(Buffer.buffer(new byte[8])).onSuccess(_ -> {
            node.pass(Duration.ofMillis(20));
            node.vertx.setTimer(20, _ -> trickle(node, request));
        });
    }

    @Test
    void connectsAnewWhenEveryConnectionHasDiedInSilence() {
        try (var one = new FakeNode(call -> call.answer(200, "{}"));
                var other = new FakeNode(call -> call.answer(200, "{}"));
                var client = new RingwatchClient(FakeNode.settings(one, other).withThreads(1))) {
            for (int round = 0; round < 3; round++) {
                var replies = Stream.generate(() -> client.submit(new byte[1000]))
                        .limit(20)
                        .toList();

                assertThat(replies).allMatch(reply -> reply.join().status() == 200);
                one.loseConnections();
                other.loseConnections();
            }
        }
    }

    @Test
    void sendsNoTransferToANodeUntilItIsReady() {
        try (var starting = new FakeNode(call -> call.answer(200, "starting"));
                var other = new FakeNode(call -> call.answer(200, "other"));
                var client = FakeNode.clientOf(starting, other)) {
            starting.isReady = false;
            assertThat(answerers(client)).containsOnly("other");
            assertThat(starting.seen).isEmpty();

            starting.isReady = true;
            starting.startClock();
            assertThat(Stream.generate(() -> answerers(client)).anyMatch(names -> names.contains("starting")))
                    .isTrue();
        }
    }

    @Test
    void leavesARefusingNodeThatIsNoLongerReadyAndTellsItsRefusalIfThereIsNoOther() {
        try (var behind = new FakeNode(call -> call.answer(429, "behind"));
                var other = new FakeNode(call -> call.answer(200, "other"));
                var client = FakeNode.clientOf(behind, other);
                var lonely = new RingwatchClient(FakeNode.settings(behind).withRetryFor(Duration.ZERO))) {
            answerers(client);
            behind.isReady = false;
            behind.pass(Duration.ofMillis(600)); // Its last word that it was ready stands for half a second.
            callUntilOneReaches(behind, client);

            for (int i = 0; i < 50; i++) {
                behind.pass(Duration.ofMillis(20));
                assertThat(answerers(client)).containsOnly("other");
            }

            assertThat(behind.seen).hasSize(1);
            assertThat(lonely.submit(TRANSFER).join().text()).isEqualTo("behind");
        }
    }

    /** A server takes a few hundred cancelled calls for an attack, and hangs up. */
    @Test
    void movingManyCallsFromASilentNodeSparesAChangeThatMustWaitThere() {
        try (var sleeper = new FakeNode(call -> call.answer(200, "sleeper"));
                var other = new FakeNode(call -> call.answer(200, "other"));
                var client = FakeNode.clientOf(sleeper, other)) {
            assertThat(answerers(client)).contains("sleeper", "other");
            sleeper.frozen = true;
            // So many, since the sleeper's share of them depends on how quick its first answers were.
            var changes = Stream.generate(() -> client.post("/v1/flags", "{}"))
                    .limit(200)
                    .toList();
            var transfers =
                    Stream.generate(() -> client.submit(TRANSFER)).limit(1000).toList();
            while (sleeper.seen.stream().noneMatch(RingwatchClientTest::isChange)) {
                LockSupport.parkNanos(1_000_000);
            }
            sleeper.startClock();
            assertThat(transfers).allMatch(reply -> reply.join().text().equals("other"));

            sleeper.frozen = false;
            assertThat(Stream.generate(() -> answerers(client)).anyMatch(names -> names.contains("sleeper")))
                    .isTrue();
            var waiting =
                    sleeper.seen.stream().filter(RingwatchClientTest::isChange).toList();
            waiting.stream()
                    .filter(call -> !call.request().response().ended())
                    .forEach(call -> call.answer(200, "sleeper"));
            assertThat(changes)
                    .map(reply -> reply.join().text())
                    .containsOnly("sleeper", "other")
                    .filteredOn("sleeper"::equals)
                    .hasSameSizeAs(waiting);
        }
    }

    @Test
    void movesEvenAChangeAwayFromANodeThatNeverTookTheConnection() throws IOException {
        try (var deaf = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
                var other = new FakeNode(call -> call.answer(200, "other"))) {
            var settings = FakeNode.settings(other);
            var nodes = List.of(
                    URI.create("http://127.0.0.1:" + deaf.getLocalPort()),
                    settings.nodes().getFirst());
            try (var client =
                    new RingwatchClient(settings.withNodes(nodes), false, HttpVersion.HTTP_2, FakeNode.clocks(other))) {
                assertThat(List.of(client.post("/v1/flags", "{}"), client.post("/v1/flags", "{}")))
                        .map(reply -> reply.join().text())
                        .containsExactly("other", "other");
            }
        }
    }

    @Test
    void goesElsewhereWhenANodeIsDeadAndSaysSoWhenAllAre() {
        var dead = new FakeNode(_ -> {});
        dead.close();
        try (var alive = new FakeNode(call -> call.answer(200, "alive"));
                var client = FakeNode.clientOf(dead, alive);
                var lonely = new RingwatchClient(FakeNode.settings(dead).withRetryFor(Duration.ofMillis(100)))) {
            assertThat(answerers(client)).containsOnly("alive");
            assertThatThrownBy(lonely.submit(TRANSFER)::join)
                    .hasCauseInstanceOf(CallFailed.class)
                    .hasMessageContaining("No node answers");
        }
    }

    @Test
    void sendsOnlyTheUnsettledLinesAgainAndAnswersInOrder() {
        var rounds = new ArrayDeque<>(List.of(
                "{\"id\":\"a\",\"status\":200}\n{\"status\":504}\n{\"id\":\"c\",\"status\":400}\n{\"status\":429}\n",
                "{\"id\":\"b\",\"status\":200}\n{\"id\":\"d\",\"status\":409}\n"));
        try (var node = new FakeNode(call -> call.answer(200, rounds.remove()));
                var client = new RingwatchClient(FakeNode.settings(node))) {
            var reply = client.submitLines(Stream.of("a", "b", "c", "d")
                            .map(line -> line.getBytes(UTF_8))
                            .toList())
                    .join();

            assertThat(reply.lines()).map(line -> line.path("id").asString()).containsExactly("a", "b", "c", "d");
            assertThat(node.seen.getLast().body().toString()).isEqualTo("b\nd\n");
            assertThat(reply.refusals()).isOne();
        }
    }

    private static boolean isChange(FakeNode.Seen call) {
        return call.request().path().equals("/v1/flags");
    }

    /** Its share of the calls depends on how quick its first answers were. */
    private static void callUntilOneReaches(FakeNode failing, RingwatchClient client) {
        failing.seen.clear();
        while (failing.seen.isEmpty()) {
            assertThat(answerers(client)).containsOnly("other");
        }
    }

    private static List<String> answerers(RingwatchClient client) {
        return IntStream.range(0, 6)
                .mapToObj(_ -> client.submit(TRANSFER).join().text())
                .toList();
    }
}
