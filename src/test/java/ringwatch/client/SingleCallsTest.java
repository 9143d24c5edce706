package ringwatch.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Optional;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class SingleCallsTest {
    @Test
    void aDeadConnectionCostsOneCall() {
        try (var node = new FakeNode(call -> call.answer(200, "{}"));
                var calls = new SingleCalls(Optional.empty())) {
            assertThat(post(calls, node, 60_000)).isEqualTo(200);
            node.loseConnections();

            assertThatThrownBy(() -> post(calls, node, 1000)).hasCauseInstanceOf(TimeoutException.class);
            assertThat(post(calls, node, 60_000)).isEqualTo(200);
        }
    }

    private static int post(SingleCalls calls, FakeNode node, long patienceMillis) {
        var url = FakeNode.settings(node).nodes().getFirst();
        return calls.post(url, "/v1/archive", "secret", new byte[1], MILLISECONDS.toNanos(patienceMillis))
                .join()
                .status();
    }
}
