package ringwatch.tools.bench;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import ringwatch.tools.export.LocalPostgres;
import ringwatch.tools.generate.Leg;
import ringwatch.tools.generate.Meridian;

/** One run at one rate. A transfer takes the first free connection, and its latency counts from when it was due. */
final class BaselineRun {
    /** A check that was cut off has {@code timedOut}. Otherwise the path is the ring's other legs, or empty. */
    record Answer(int turn, long sentNanos, long answeredNanos, boolean timedOut, List<Long> path) {}

    private static final long GIVE_UP_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long CONNECT_NANOS = Duration.ofSeconds(1).toNanos();
    private static final String CANCELLED = "57014";

    /** The planner's guesses about a recursive walk are poor, and every right plan here is a chain of index probes. */
    private static final String SESSION = """
            SET statement_timeout = 150; SET plan_cache_mode = force_generic_plan; SET max_parallel_workers_per_gather = 0;
            SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_mergejoin = off; SET enable_memoize = off""";

    /** One round trip. Only the check has a time limit. */
    private static final String SAVE_AND_CHECK =
            "BEGIN; SET LOCAL statement_timeout = 0; SELECT save(?, ?, ?, ?, ?); COMMIT; SELECT ring(?, ?, ?, ?)";

    final Meridian meridian;
    final Schedule schedule;
    private final Answer[] answers;
    private final AtomicInteger nextTurn = new AtomicInteger();
    private final long startNanos = System.nanoTime() + CONNECT_NANOS;
    private volatile boolean gaveUp;

    private BaselineRun(Meridian meridian, Schedule schedule) {
        this.meridian = meridian;
        this.schedule = schedule;
        answers = new Answer[schedule.turns()];
    }

    static BaselineRun of(LocalPostgres server, Meridian meridian, Schedule schedule, int clients)
            throws InterruptedException, ExecutionException {
        var run = new BaselineRun(meridian, schedule);
        Callable<Void> client = () -> run.send(server);
        try (var threads = Executors.newFixedThreadPool(clients)) {
            for (var done : threads.invokeAll(Collections.nCopies(clients, client))) {
                done.get();
            }
        }
        return run;
    }

    boolean gaveUp() {
        return gaveUp;
    }

    List<Answer> answers() {
        return IntStream.range(0, answers.length)
                .mapToObj(turn -> answers[turn])
                .filter(Objects::nonNull)
                .toList();
    }

    long latencyNanos(Answer answer) {
        return answer.answeredNanos - schedule.dueNanos(answer.turn);
    }

    /** Live transfers count down from -1. */
    long id(int turn) {
        return -1 - meridian.firstSending(schedule.liveIndex(turn));
    }

    Leg leg(long id) {
        return id < 0 ? meridian.liveLeg(-1 - id) : meridian.historyLeg(id);
    }

    private Void send(LocalPostgres server) throws SQLException {
        try (var connection = server.connect();
                var statement = connection.prepareStatement(SAVE_AND_CHECK)) {
            connection.createStatement().execute(SESSION);
            for (int turn = nextTurn.getAndIncrement();
                    turn < answers.length && !gaveUp;
                    turn = nextTurn.getAndIncrement()) {
                while (now() < schedule.dueNanos(turn)) {
                    LockSupport.parkNanos(schedule.dueNanos(turn) - now());
                }
                answers[turn] = saveAndCheck(statement, turn);
                if (latencyNanos(answers[turn]) > GIVE_UP_NANOS) {
                    gaveUp = true;
                }
            }
        }
        return null;
    }

    private Answer saveAndCheck(PreparedStatement statement, int turn) throws SQLException {
        var leg = leg(id(turn));
        statement.setLong(1, id(turn));
        for (int first : new int[] {2, 6}) {
            statement.setInt(first, (int) leg.payer());
            statement.setInt(first + 1, (int) leg.payee());
            statement.setLong(first + 2, leg.amountMinor());
            statement.setLong(first + 3, leg.timeMicros());
        }
        long sentNanos = now();
        try {
            statement.execute();
        } catch (SQLException e) {
            if (!CANCELLED.equals(e.getSQLState())) {
                throw e;
            }
            return new Answer(turn, sentNanos, now(), true, List.of());
        }
        for (int skipped = 0; skipped < 4; skipped++) {
            statement.getMoreResults();
        }
        var rows = statement.getResultSet();
        rows.next();
        var path = rows.getArray(1);
        return new Answer(turn, sentNanos, now(), false, path == null ? List.of() : List.of((Long[]) path.getArray()));
    }

    private long now() {
        return System.nanoTime() - startNanos;
    }
}
