package ringwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Handler;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ChangePositionsTest {
    private static final Call CHANGE = Call.post("/v1/rules", Call.JSON, new byte[] {'{', '}'});

    private final List<Call> sent = new ArrayList<>();
    private CompletableFuture<Reply> question = new CompletableFuture<>();
    private final ChangePositions positions = new ChangePositions((call, _) -> {
        if (!call.isChange()) {
            return question;
        }
        sent.add(call);
        return CompletableFuture.completedFuture(replyAt(call.position() + 1));
    });

    @Test
    void aChangeCarriesThePositionOfItsCallAndIsNotSentAgainAfter412() {
        try (var node = new FakeNode(answer(412, 20));
                var client = new RingwatchClient(FakeNode.settings(node))) {
            node.position = answer(200, 10);
            client.get("/healthz").join(); // A cold start would make the answer late.

            var refused = client.call(CHANGE).join();
            client.call(CHANGE.after(refused)).join();

            assertThat(refused.status()).isEqualTo(412);
            assertThat(node.seen)
                    .extracting(call -> call.request().getHeader(Call.POSITION_HEADER))
                    .containsExactly("10", "20");
        }
    }

    @Test
    void byDefaultAChangeVouchesForNothingThatItsCallerHasNotSeen() {
        try (var node = new FakeNode(answer(428, 20));
                var client = new RingwatchClient(
                        new ClientSettings(FakeNode.settings(node).nodes(), "secret", Optional.empty()))) {
            assertThat(client.call(CHANGE).join().status()).isEqualTo(428);

            assertThat(node.seen)
                    .singleElement()
                    .matches(call -> call.request().getHeader(Call.POSITION_HEADER) == null);
        }
    }

    @Test
    void thePositionGoesBackWithARestoredCluster() {
        for (long position : new long[] {1000, 5}) {
            question = CompletableFuture.completedFuture(replyAt(position));
            positions.send(CHANGE).join();
        }

        assertThat(sent).map(Call::position).containsExactly(1000L, 5L);
    }

    @Test
    void ifNoNodeTellsThePositionPromptlyOneFromBeforeTheCallStandsIn() {
        var heldUp = positions.send(CHANGE);
        question = CompletableFuture.completedFuture(replyAt(10));
        positions.send(CHANGE).join();

        assertThat(heldUp).succeedsWithin(Duration.ofMinutes(1));
        assertThat(sent).map(Call::position).containsExactly(10L, 0L);
    }

    @Test
    void aChangeThatIsGivenUpBeforeItHasAPositionIsNotSent() {
        positions.send(CHANGE).cancel(false);
        question.complete(replyAt(10));

        assertThat(sent).isEmpty();
    }

    private static Reply replyAt(long position) {
        return new Reply(200, new byte[0], URI.create("http://127.0.0.1"), 0, 0, OptionalLong.of(position));
    }

    private static Handler<FakeNode.Seen> answer(int status, long position) {
        return call -> {
            call.request().response().putHeader(Call.POSITION_HEADER, Long.toString(position));
            call.answer(status, "{}");
        };
    }
}
