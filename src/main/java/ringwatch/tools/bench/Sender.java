package ringwatch.tools.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Decision;
import ringwatch.client.Reply;
import ringwatch.tools.audit.Faults;
import ringwatch.tools.audit.Reasons;
import tools.jackson.databind.JsonNode;

/**
 * Sends each request when it is due, without waiting for earlier answers. Latency counts from that moment, so a stall
 * anywhere, in this client too, shows in the figures.
 */
final class Sender {
    /** What a transfer that waits for its answer may take of the heap, with room for the collector. */
    private static final long WAITING_BYTES = 4096;

    private static final Duration LAST_ANSWER_PATIENCE = Duration.ofMinutes(2);
    private static final long LEAST_SLEEP_NANOS = 1_000_000;

    private final Requests requests;
    private final Answers answers;
    private final Schedule schedule;
    private final int firstMeasuredTurn;
    private final long startNanos;
    private final Faults errors;

    /** Of each waking's first request. Written by the sending thread, and read once it has ended. */
    private final Histogram lateMicros = new Histogram(2);

    // Guarded by this.
    private final Figures measured = new Figures();
    private final Figures[] stages = {measured, new Figures()};
    private Figures thisSecond = new Figures();
    private volatile int answered;

    private volatile int sent;
    private volatile boolean isSending = true;

    Sender(Requests requests, Answers answers, long startNanos, Faults errors) {
        this.requests = requests;
        this.answers = answers;
        this.schedule = answers.schedule;
        this.firstMeasuredTurn = schedule.firstMeasuredTurn();
        this.startNanos = startNanos;
        this.errors = errors;
    }

    /**
     * Returns when every request that was sent has ended, and says whether all were sent. It gives up when so much traffic is
     * unanswered, or more than the heap can hold.
     */
    boolean run(Duration giveUpBehind) {
        int turns = schedule.turns();
        double mostWaiting = Math.min(
                schedule.ownRate() * giveUpBehind.toSeconds() + schedule.lines(),
                (double) Runtime.getRuntime().maxMemory() / WAITING_BYTES);
        int turn = 0;
        long nanos = -LEAST_SLEEP_NANOS;
        while (turn < turns && turn - answered <= mostWaiting) {
            parkUntil(startNanos + wakeNanos(turn, nanos));
            nanos = System.nanoTime() - startNanos;
            lateMicros.recordValue((nanos - schedule.dueNanos(turn)) / 1_000);
            do {
                sent = turn + schedule.lines();
                send(turn, requests.next());
                turn += schedule.lines();
            } while (turn < turns && schedule.dueNanos(turn) <= nanos);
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
    private long wakeNanos(int turn, long lastWakeNanos) {
        return Math.max(schedule.dueNanos(turn), lastWakeNanos + LEAST_SLEEP_NANOS);
    }

    Histogram lateMicros() {
        return lateMicros;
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

    private void send(int firstTurn, Requests.Request request) {
        long calledNanos = System.nanoTime() - startNanos;
        CompletableFuture<?> _ = request.get()
                .thenAccept(reply -> onReply(firstTurn, calledNanos, reply))
                .exceptionally(failure -> onFailure(firstTurn, failure));
    }

    /** A row, or null where the cluster gave none. */
    private record Line(long position, @Nullable Decision decision, int reasons) {}

    private void onReply(int firstTurn, long calledNanos, Reply reply) {
        long latencyNanos = System.nanoTime() - startNanos - schedule.dueNanos(firstTurn);
        var bodies =
                schedule.lines() == 1 ? List.of(reply.json()) : reply.orThrow().lines();
        var lines = new ArrayList<Line>(bodies.size());
        for (var body : bodies) {
            lines.add(line(
                    body,
                    schedule.lines() == 1 ? reply.status() : body.path("status").asInt(0)));
        }
        record(firstTurn, calledNanos, latencyNanos, reply, lines);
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

    private synchronized void record(
            int firstTurn, long calledNanos, long latencyNanos, Reply reply, List<Line> lines) {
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
            answers.onEnded(
                    firstTurn + i, (calledNanos + reply.unsavedNanos().get(i)) / 1_000_000, reply.retries() > 0);
        }
        onEnded();
    }

    private synchronized @Nullable Void onFailure(int firstTurn, Throwable failure) {
        errors.add(String.valueOf(failure.getMessage()));
        figuresOf(firstTurn).forEach(figures -> figures.onUndecided(schedule.lines()));
        // A later turn may resend one of these, and raise its alerts.
        long nowMillis = (System.nanoTime() - startNanos) / 1_000_000;
        for (int i = 0; i < schedule.lines(); i++) {
            answers.onEnded(firstTurn + i, nowMillis, true);
        }
        onEnded();
        return null;
    }

    private synchronized void onEnded() {
        answered += schedule.lines();
    }

    /** With no branch, for the reason that {@link Schedule#dueNanos} gives. */
    private List<Figures> figuresOf(int turn) {
        return List.of(thisSecond, stages[(turn - firstMeasuredTurn) >>> (Integer.SIZE - 1)]);
    }
}
