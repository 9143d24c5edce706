package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import ringwatch.client.RingwatchClient;
import tools.jackson.databind.JsonNode;

/** Sends rings of three, each over new accounts, from a few threads until it is closed. Closing rethrows any failure. */
public final class SteadyLoad implements AutoCloseable {
    private static final int SENDERS = 4;
    private static final Duration PAUSE = Duration.ofMillis(10);

    private final Queue<JsonNode> answers = new ConcurrentLinkedQueue<>();
    private final AtomicInteger refusals = new AtomicInteger();
    private final List<CompletableFuture<Void>> senders;
    private volatile boolean closed;

    public SteadyLoad(RingwatchClient client, String prefix) {
        senders = IntStream.range(0, SENDERS)
                .mapToObj(sender -> CompletableFuture.runAsync(
                        () -> send(client, prefix + sender + "-"), Thread::startVirtualThread))
                .toList();
    }

    public static byte[] transfer(String id, String payer, String payee) {
        return "{\"id\":\"%s\",\"payer\":\"%s\",\"payee\":\"%s\",\"amount\":100}"
                .formatted(id, payer, payee)
                .getBytes(UTF_8);
    }

    /** The body of every acknowledgement so far. */
    public List<JsonNode> answers() {
        return List.copyOf(answers);
    }

    /** How often a node has answered 429, after which the client sent again. */
    public int refusals() {
        return refusals.get();
    }

    @Override
    public void close() {
        closed = true;
        senders.forEach(CompletableFuture::join);
    }

    private void send(RingwatchClient client, String prefix) {
        for (int leg = 0; !closed; leg++) {
            int payee = leg % 3 == 2 ? leg - 2 : leg + 1;
            var reply = client.submit(transfer(prefix + leg, prefix + leg, prefix + payee))
                    .join()
                    .orThrow();
            refusals.addAndGet(reply.refusals());
            answers.add(reply.json());
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }
}
