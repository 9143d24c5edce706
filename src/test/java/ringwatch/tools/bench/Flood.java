package ringwatch.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import ringwatch.base.config.ClusterFolder;
import ringwatch.client.Call;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;

/**
 * Overloads the running cluster whose folder is the argument. Forty banks raise their rate until it fails, which gives the
 * capacity, and then offer 70 percent of that, three times it, and 70 percent again. They ignore {@code Retry-After}: what is
 * refused goes again after 10 ms, and then after twice as long each time, seven times in all.
 */
final class Flood {
    private static final int TRIES = 7;
    private static final int ACCOUNTS = 200_000;
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final long DEADLINE_NANOS = 150_000_000;

    /** Answers that came in some span. One that took over 150 ms is slow, whatever its row says. */
    private record Answers(long inTime, long slow, long timeouts, long refused) {}

    private final RingwatchClient client;
    private final List<String> tokens;
    private final LongAdder inTime = new LongAdder();
    private final LongAdder slow = new LongAdder();
    private final LongAdder timeouts = new LongAdder();
    private final LongAdder refused = new LongAdder();

    private Flood(RingwatchClient client) {
        this.client = client;
        this.tokens = IntStream.range(0, 40)
                .mapToObj(bank -> client.post("/v1/tokens", "{\"role\":\"bank\",\"name\":\"flood" + bank + "\"}"))
                .map(reply -> reply.join().orThrow().json().required("token").asString())
                .toList();
    }

    static void main(String[] folder) {
        var settings = ClientSettings.of(new ClusterFolder(Path.of(folder[0])));
        try (var client = new RingwatchClient(settings.withThreads(8).withRetryFor(Duration.ZERO))) {
            new Flood(client).run();
        }
    }

    private void run() {
        IntStream.rangeClosed(1, 15).forEach(second -> send(200 * second, 1));
        long capacity = 0;
        for (int rate = 3000, failures = 0; failures < 2; rate += rate / 7) {
            var answers = send(rate, 1);
            boolean passed = answers.refused == 0 && 100 * (answers.timeouts + answers.slow) < answers.inTime;
            failures = passed ? 0 : failures + 1;
            capacity = Math.max(capacity, answers.inTime);
        }
        int usual = (int) (capacity * 7 / 10);
        System.out.println("capacity " + capacity + ", the most in time in any second");
        send(usual, 3);
        System.out.println("70%:            " + send(usual, 1));
        System.out.println("300%, 1st s:    " + send((int) (3 * capacity), 1));
        System.out.println("300%, next 9 s: " + send((int) (3 * capacity), 9));
        System.out.println("70%, first 2 s: " + send(usual, 2));
        System.out.println("70%, next 2 s:  " + send(usual, 2));
    }

    private Answers send(int perSecond, int seconds) {
        long startNanos = System.nanoTime();
        for (long sent = 0; sent < (long) perSecond * seconds; sent++) {
            long dueNanos = startNanos + sent * SECOND_NANOS / perSecond;
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            attempt(transfer(), dueNanos, 1);
        }
        return new Answers(inTime.sumThenReset(), slow.sumThenReset(), timeouts.sumThenReset(), refused.sumThenReset());
    }

    private void attempt(Call call, long dueNanos, int attempt) {
        var _ = client.call(call).whenComplete((reply, _) -> {
            if (reply != null && reply.status() == 200) {
                boolean isSlow = System.nanoTime() - dueNanos > DEADLINE_NANOS;
                (reply.text().contains("timeout") ? timeouts : isSlow ? slow : inTime).increment();
                return;
            }
            refused.increment();
            if (attempt < TRIES) {
                long waitMicros = (long)
                        ((10_000 << (attempt - 1)) * ThreadLocalRandom.current().nextDouble(1, 1.5));
                CompletableFuture.delayedExecutor(waitMicros, TimeUnit.MICROSECONDS, Runnable::run)
                        .execute(() -> attempt(call, System.nanoTime(), attempt + 1));
            }
        });
    }

    private Call transfer() {
        var random = ThreadLocalRandom.current();
        var json = "{\"id\":\"" + new UUID(random.nextLong(), random.nextLong()) + "\",\"payer\":\"A"
                + random.nextInt(ACCOUNTS) + "\",\"payee\":\"A" + random.nextInt(ACCOUNTS) + "\",\"amount\":"
                + random.nextInt(1, 1000) + "}";
        return Call.transfers(Call.JSON, json.getBytes(UTF_8)).as(tokens.get(random.nextInt(tokens.size())));
    }
}
