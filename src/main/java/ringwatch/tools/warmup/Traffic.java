package ringwatch.tools.warmup;

import io.vertx.core.http.HttpVersion;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import ringwatch.base.loop.Nanos;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Rows;

/** The made-up transfers of a rehearsal, in rounds. Half of a round's go singly, and half as the lines of one request. For one thread. */
final class Traffic {
    private static final int LINES = 20;

    /** One more each round, as the code gets quicker. */
    private static final int FIRST_AT_ONCE = 48;

    private static final int MOST_AT_ONCE = 200;

    /** Every so many rounds of a rush are followed by an earlier one again: by turns one that is under way, and one that is over. */
    private static final int ROUNDS_PER_RESEND = 4;

    private static final long BACK_OFF_NANOS = Nanos.millis(20);

    /** What it came to. Only single requests count as timed out or refused, and lines are taken to have fared like them. */
    record Tally(long transfers, long timeouts, long refusals) {}

    private final Meridian data;
    private final RingwatchClient client;
    private final ExtraTraffic extras;
    private final Semaphore slots = new Semaphore(FIRST_AT_ONCE);
    private final List<CompletableFuture<?>> rushed = new ArrayList<>();
    private final LongAdder decisions = new LongAdder();
    private final LongAdder timeouts = new LongAdder();
    private final LongAdder refusals = new LongAdder();
    private CompletableFuture<?> story;
    private int atOnce = FIRST_AT_ONCE;
    private int rounds;
    private long refusalsSeen;

    Traffic(Stage stage, Meridian data) throws URISyntaxException {
        this.data = data;
        // What is refused stays so, since the wait for another try would idle the rehearsal.
        client = stage.client(HttpVersion.HTTP_2, Duration.ZERO);
        extras = new ExtraTraffic(stage.client(HttpVersion.HTTP_1_1, Stage.PATIENCE));
        story = extras.scrape().thenCompose(_ -> extras.play(0));
    }

    /** How many rounds' worth have been decided. */
    int roundsDecided() {
        return decisions.intValue() / LINES;
    }

    Tally tally() {
        return new Tally(2 * decisions.sum(), timeouts.sum(), refusals.sum());
    }

    /** Sends a round as quickly as earlier requests are answered. */
    void sendRound() {
        if (atOnce < MOST_AT_ONCE) {
            atOnce++;
            slots.release();
        }
        if (story.isDone() && !story.isCompletedExceptionally()) {
            story = extras.play(rounds + 1);
        }
        if (refusals.sum() > refusalsSeen) {
            refusalsSeen = refusals.sum();
            LockSupport.parkNanos(BACK_OFF_NANOS);
        }
        for (var request : requestsOf(rounds++)) {
            slots.acquireUninterruptibly();
            var _ = request.get().whenComplete((_, _) -> slots.release());
        }
    }

    /** Sends a round at once, whatever has become of earlier ones. */
    void rushRound() {
        var requests = requestsOf(rounds++);
        if (rounds % ROUNDS_PER_RESEND == 0) {
            requests.addAll(requestsOf(rounds % (2 * ROUNDS_PER_RESEND) == 0 ? rounds - 2 : rounds / 2));
        }
        requests.forEach(request -> rushed.add(request.get().exceptionally(_ -> null)));
    }

    void awaitAnswers() {
        story.join();
        rushed.forEach(CompletableFuture::join);
        rushed.clear();
        slots.acquireUninterruptibly(atOnce);
        slots.release(atOnce);
    }

    private List<Supplier<CompletableFuture<?>>> requestsOf(int round) {
        var transfers = LongStream.range(2L * LINES * round, 2L * LINES * (round + 1))
                .mapToObj(index -> Rows.json(data.live(index), Stage.CURRENCY))
                .toList();
        var requests = new ArrayList<Supplier<CompletableFuture<?>>>();
        for (var one : transfers.subList(0, LINES)) {
            requests.add(() -> client.submit(one).thenAccept(this::count));
        }
        requests.add(() -> client.submitLines(transfers.subList(LINES, 2 * LINES)));
        return requests;
    }

    private void count(Reply reply) {
        if (reply.status() == 429) {
            refusals.increment();
        } else if (reply.status() == 200) {
            decisions.increment();
            timeouts.add(reply.text().contains("\"timeout\"") ? 1 : 0);
        }
    }
}
