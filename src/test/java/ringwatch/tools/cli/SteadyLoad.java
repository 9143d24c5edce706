package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.client.RingwatchClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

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

    /** The body of every acknowledgement so far, {@link #withoutLateRelease}. */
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
            answers.add(withoutLateRelease(reply.json(), leg % 3 == 2));
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }

    /**
     * A resend tells what has become of its payment. Nobody acts on these, so that can only be the release of a clean timeout by its
     * own late check. The rest of the answer is the row.
     */
    static JsonNode withoutLateRelease(JsonNode answer, boolean closesARing) {
        if (!answer.has("resolution") && !answer.has("money")) {
            return answer;
        }
        assertThat(closesARing).as("closes a ring: %s", answer).isFalse();
        assertThat(Stream.of("/reasons", "/resolution/action", "/resolution/by", "/money"))
                .as("%s", answer)
                .map(pointer -> answer.at(pointer).toString())
                .containsExactly("[\"timeout\"]", "\"release\"", "\"late_check\"", "\"paid\"");
        return ((ObjectNode) answer.deepCopy()).remove(List.of("resolution", "money"));
    }
}
