package ringwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

/** A client that is short of time must not make more work for itself. */
class OwnStallTest {
    private static final byte[] TRANSFER = "{}".getBytes(UTF_8);

    private final LinkedBlockingQueue<FakeNode.Seen> held = new LinkedBlockingQueue<>();

    @Test
    void timeInWhichTheClientStoodStillIsNoSilenceOfANode() throws InterruptedException {
        try (var node = new FakeNode(held::add);
                var other = new FakeNode(held::add);
                var client = FakeNode.clientOf(node, other)) {
            var reply = client.submit(TRANSFER);
            var call = held.take();
            node.frozen = true;
            other.frozen = true;
            for (int stalls = 0; stalls < 4; stalls++) {
                node.pass(Duration.ofSeconds(1));
                other.pass(Duration.ofSeconds(1));
                Thread.sleep(4 * Lane.TICK_MILLIS);
            }
            call.answer(200, "{}");

            assertThat(reply.thenApply(Reply::retries))
                    .succeedsWithin(Duration.ofSeconds(30))
                    .isEqualTo(0);
        }
    }

    @Test
    void aClientThatIsBehindReadsAnswersBetweenItsCalls() throws InterruptedException {
        try (var node = new FakeNode(held::add);
                var client = FakeNode.clientOf(node)) {
            var isStalled = new CompletableFuture<Void>();
            var goesOn = new CompletableFuture<Void>();
            var _ = client.submit(TRANSFER).thenRun(() -> {
                isStalled.complete(null);
                goesOn.join();
            });
            var first = held.take();
            var readNanos = client.submit(TRANSFER).thenApply(_ -> System.nanoTime());
            var second = held.take();
            first.answer(200, "{}");
            isStalled.join();
            second.request().response().end("{}").await();
            int behind = 4 * Lane.MOST_BETWEEN_READS;
            for (int i = 1; i < behind; i++) {
                var _ = client.submit(TRANSFER);
            }
            long calledNanos = System.nanoTime();
            var last = client.submit(TRANSFER);
            goesOn.complete(null);
            for (int i = 0; i < behind; i++) {
                held.take().answer(200, "{}");
            }

            assertThat(readNanos.join())
                    .isLessThan(calledNanos + last.join().unsavedNanos().getFirst());
        }
    }
}
