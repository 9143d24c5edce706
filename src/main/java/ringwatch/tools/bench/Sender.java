package ringwatch.tools.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Decision;
import ringwatch.client.Call;
import ringwatch.client.Reply;
import ringwatch.tools.audit.Faults;
import ringwatch.tools.audit.Reasons;
import ringwatch.tools.audit.Records;
import ringwatch.tools.generate.Rows;
import tools.jackson.databind.JsonNode;

/**
 * Sends each request when it is due, without waiting for earlier answers. Latency counts from that moment, so a stall
 * anywhere, in this client too, shows in the figures.
 */
final class Sender {
    /** With this much traffic unanswered, the run is lost, and going on would only fill the client's memory. */
    private static final Duration GIVE_UP_BEHIND = Duration.ofSeconds(5);

    private static final Duration LAST_ANSWER_PATIENCE = Duration.ofMinutes(2);
    private static final long LEAST_SLEEP_NANOS = 500_000;
    private static final int MOST_AT_ONCE = 32;

    private final Records records;
    private final Banks banks;
    private final Answers answers;
    private final Schedule schedule;
    private final long startNanos;
    private final Faults errors;

    // Guarded by this.
    private final Figures measured = new Figures();
    private Figures thisSecond = new Figures();
    private volatile int answered;

    private volatile int sent;
    private volatile boolean isSending = true;

    Sender(Records records, Banks banks, Answers answers, long startNanos, Faults errors) {
        this.banks = banks;
        this.records = records;
        this.answers = answers;
        this.schedule = answers.schedule;
        this.startNanos = startNanos;
        this.errors = errors;
    }

    /** Returns when every request that was sent has ended, and says whether all were sent. */
    boolean run() {
        int turns = schedule.turns();
        double mostWaiting = schedule.ownRate() * GIVE_UP_BEHIND.toSeconds() + schedule.lines();
        int turn = 0;
        while (turn < turns && turn - answered <= mostWaiting) {
            // Those that are due by the next waking are made before the sleep, and then leave together.
            long wakeNanos = wakeNanos(turn);
            int first = turn;
            var calls = new ArrayList<Supplier<CompletableFuture<Reply>>>();
            do {
                calls.add(prepare(turn));
                turn += schedule.lines();
            } while (turn < turns && calls.size() < MOST_AT_ONCE && startNanos + schedule.dueNanos(turn) <= wakeNanos);
            parkUntil(wakeNanos);
            sent = turn;
            for (int i = 0; i < calls.size(); i++) {
                send(first + i * schedule.lines(), calls.get(i));
            }
        }
        isSending = false;
        awaitAnswers();
        return turn == turns;
    }

    /** False once it has sent all or given up, though answers may be outstanding. */
    boolean isSending() {
        return isSending;
    }

    private void awaitAnswers() {
        long sinceNanos = System.nanoTime();
        while (waiting() > 0 && System.nanoTime() - sinceNanos < LAST_ANSWER_PATIENCE.toNanos()) {
            LockSupport.parkNanos(LEAST_SLEEP_NANOS);
        }
        errors.unless(waiting() == 0, () -> waiting() + " transfers were never answered");
    }

    /** It sleeps long enough for a few requests to fall due and share the cost of waking. The wait counts as latency. */
    private long wakeNanos(int turn) {
        long dueNanos = startNanos + schedule.dueNanos(turn);
        long nowNanos = System.nanoTime();
        return dueNanos > nowNanos ? Math.max(dueNanos, nowNanos + LEAST_SLEEP_NANOS) : nowNanos;
    }

    int sent() {
        return sent;
    }

    int waiting() {
        return Math.max(0, sent - answered);
    }

    /** Everything after the warm-up. */
    synchronized Figures measured() {
        return measured;
    }

    synchronized Figures takeSecond() {
        var taken = thisSecond;
        thisSecond = new Figures();
        return taken;
    }

    static void parkUntil(long nanos) {
        for (long left = nanos - System.nanoTime(); left > 0; left = nanos - System.nanoTime()) {
            LockSupport.parkNanos(left);
        }
    }

    private List<byte[]> bodies(int firstTurn) {
        var bodies = new ArrayList<byte[]>(schedule.lines());
        for (int line = 0; line < schedule.lines(); line++) {
            bodies.add(Rows.json(answers.meridian.live(schedule.liveIndex(firstTurn + line)), records.currency()));
        }
        return bodies;
    }

    private Supplier<CompletableFuture<Reply>> prepare(int firstTurn) {
        var bodies = bodies(firstTurn);
        if (bodies.size() > 1) {
            return () -> records.client().submitLines(bodies);
        }
        var call = banks.sign(
                Call.transfers(Call.JSON, bodies.getFirst()), answers.meridian, schedule.liveIndex(firstTurn));
        return () -> records.client().call(call);
    }

    private void send(int firstTurn, Supplier<CompletableFuture<Reply>> call) {
        CompletableFuture<?> _ = call.get()
                .thenAccept(reply -> onReply(firstTurn, reply))
                .exceptionally(failure -> onFailure(firstTurn, failure));
    }

    /** A row, or null where the cluster gave none. */
    private record Line(long position, @Nullable Decision decision, int reasons) {}

    private void onReply(int firstTurn, Reply reply) {
        long latencyNanos = System.nanoTime() - startNanos - schedule.dueNanos(firstTurn);
        var bodies =
                schedule.lines() == 1 ? List.of(reply.json()) : reply.orThrow().lines();
        var lines = new ArrayList<Line>(bodies.size());
        for (var body : bodies) {
            lines.add(line(
                    body,
                    schedule.lines() == 1 ? reply.status() : body.path("status").asInt(0)));
        }
        record(firstTurn, latencyNanos, reply, lines);
    }

    private Line line(JsonNode body, int status) {
        if (status != 200) {
            errors.add("status " + status + ": " + body);
            return new Line(0, null, 0);
        }
        return new Line(
                body.required("position").asLong(),
                Decision.valueOf(body.required("decision").asString().toUpperCase(Locale.ROOT)),
                Reasons.of(body));
    }

    private synchronized void record(int firstTurn, long latencyNanos, Reply reply, List<Line> lines) {
        for (var figures : figuresOf(firstTurn)) {
            figures.onRequest(reply.refusals(), reply.retries());
            for (var line : lines) {
                if (line.decision == null) {
                    figures.onUndecided(1);
                } else {
                    figures.onRow(latencyNanos, line.decision, line.reasons);
                }
            }
        }
        for (int i = 0; i < lines.size(); i++) {
            answers.onRow(firstTurn + i, lines.get(i).position, lines.get(i).reasons);
        }
        onEnded();
    }

    private synchronized @Nullable Void onFailure(int firstTurn, Throwable failure) {
        errors.add(String.valueOf(failure.getMessage()));
        figuresOf(firstTurn).forEach(figures -> figures.onUndecided(schedule.lines()));
        onEnded();
        return null;
    }

    private synchronized void onEnded() {
        answered += schedule.lines();
    }

    private List<Figures> figuresOf(int turn) {
        return turn < schedule.firstMeasuredTurn() ? List.of(thisSecond) : List.of(thisSecond, measured);
    }
}
