package ringwatch.tools.export;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import ringwatch.client.FollowUps;
import ringwatch.client.RingwatchClient;
import tools.jackson.databind.json.JsonMapper;

/** Steady traffic with rings, a mule and awkward ids, until it is closed. */
final class Payments implements AutoCloseable {
    private static final List<String> AWKWARD =
            List.of("'); DROP TABLE decisions; --", "\"{a,b}\"\\N\\", "NULL", "=1+1 $$ ? %s", "żółć 支付 \uD83D\uDCB6");
    private static final int MAX_ROUNDS = 5_000;

    /** Five nodes that never pause leave the exporters none of two slow cores. */
    private static final Duration PAUSE = Duration.ofMillis(Runtime.getRuntime().availableProcessors() <= 2 ? 400 : 50);

    private final AtomicBoolean stop = new AtomicBoolean();
    private final CompletableFuture<Void> done;

    Payments(RingwatchClient client, String series) {
        done = CompletableFuture.runAsync(
                () -> {
                    for (int round = 0; round < MAX_ROUNDS && !stop.get(); round++) {
                        send(client, series + round, 1);
                        LockSupport.parkNanos(PAUSE.toNanos());
                    }
                },
                Thread.ofPlatform().daemon()::start);
    }

    /** For each awkward text, so many times, a ring of three and a payment to the account {@code MULE}. */
    static void send(RingwatchClient client, String series, int times) {
        var lines = new ArrayList<byte[]>();
        for (int i = 0; i < times * AWKWARD.size(); i++) {
            var text = AWKWARD.get(i % AWKWARD.size());
            var name = text + series + "." + i;
            for (int leg = 0; leg < 3; leg++) {
                lines.add(transfer(name + "/" + leg, leg + name, (leg + 1) % 3 + name));
            }
            lines.add(transfer(name, text, "MULE"));
        }
        client.submitLines(lines).join().orThrow();
    }

    /** Settles the first transfer that was decided, and returns a cent of it. */
    static void tellOutcomes(RingwatchClient client) {
        var id = client.page("decisions", null, 1)
                .join()
                .orThrow()
                .json()
                .at("/items/0/id")
                .asString();
        new FollowUps(client).settled(id).join().orThrow();
        new FollowUps(client).returned(id, "R1", "0.01").join().orThrow();
    }

    /** Sets a floor that the other payments reach, and sends a ring below it, which the transfer {@code weak2} closes. */
    static void sendWeakRing(RingwatchClient client) {
        client.post("/v1/rules", "{\"policy\":\"graded\",\"strong_min_amount\":10}")
                .join()
                .orThrow();
        for (int leg = 0; leg < 3; leg++) {
            client.post("/v1/transfers", """
                    {"id":"weak%1$d","payer":"W%1$d","payee":"W%2$d","amount":5}""".formatted(leg, (leg + 1) % 3))
                    .join()
                    .orThrow();
        }
    }

    @Override
    public void close() {
        stop.set(true);
        done.join();
    }

    private static byte[] transfer(String id, String payer, String payee) {
        return JsonMapper.shared().writeValueAsBytes(Map.of("id", id, "payer", payer, "payee", payee, "amount", "10"));
    }
}
