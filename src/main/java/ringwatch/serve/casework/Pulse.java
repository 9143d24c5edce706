package ringwatch.serve.casework;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Decision;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Rows;

/**
 * Counts the whole cluster's decisions second by second, from the log that every node follows. Times are those at which
 * the leader wrote the entries, so all nodes count alike, and catching up makes no spike. Owned by the front loop.
 */
public final class Pulse {
    private static final int SECONDS_KEPT = 300;
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long MAX_LATENCY_MICROS = 60 * MICROS_PER_SECOND;

    /** The latencies run from the entry that saved a transfer to the one that decided it. Timeouts are among the reviews. */
    public record Second(
            long epochSecond, long approve, long review, long hold, long timeouts, long p50Micros, long p99Micros) {}

    private final @Nullable Second[] seconds = new Second[SECONDS_KEPT];
    private final SaveTimes saveTimes = new SaveTimes();
    private final long[] decisions = new long[Decision.values().length];
    private final Histogram latencies = new Histogram(MAX_LATENCY_MICROS, 2);
    private long firstSecond = Long.MAX_VALUE;
    private long second;
    private long timeouts;

    public void onApplied(long wallMicros, List<Change> changes) {
        if (wallMicros / MICROS_PER_SECOND != second) {
            keepCurrent();
            second = wallMicros / MICROS_PER_SECOND;
            timeouts = 0;
            Arrays.fill(decisions, 0);
            latencies.reset();
        }
        firstSecond = Math.min(firstSecond, second);
        for (var change : changes) {
            if (change instanceof Rows rows) {
                count(rows);
            } else if (change instanceof Change.Accepted accepted
                    && !accepted.events().isEmpty()) {
                saveTimes.add(accepted.events().firstPosition(), wallMicros);
            }
        }
    }

    /**
     * Those seconds of the last minutes that lie wholly between the first and the last entry that this node has applied since
     * its start, oldest first. Of the others it knows nothing, which is not the same as no traffic.
     */
    List<Second> before(long nowMicros) {
        long end = endSecond(nowMicros);
        return LongStream.range(end - SECONDS_KEPT, end)
                .filter(at -> firstSecond < at && at < second)
                .mapToObj(at -> {
                    var kept = seconds[Math.floorMod(at, SECONDS_KEPT)];
                    return kept != null && kept.epochSecond == at ? kept : new Second(at, 0, 0, 0, 0, 0, 0);
                })
                .toList();
    }

    /** The second after the last whose entries have usually come. */
    public static long endSecond(long nowMicros) {
        return nowMicros / MICROS_PER_SECOND - 1;
    }

    /** Rows come in runs with the same latency, and each run is recorded at once. */
    private void count(Rows rows) {
        long runMicros = SaveTimes.UNKNOWN;
        int runStart = 0;
        for (int i = 0; i < rows.size(); i++) {
            decisions[rows.decision(i).ordinal()]++;
            timeouts += rows.timedOut(i) ? 1 : 0;
            long savedAt = saveTimes.microsOf(rows.position(i));
            long micros = savedAt == SaveTimes.UNKNOWN
                    ? savedAt
                    : Math.clamp(rows.decidedAtMicros(i) - savedAt, 0, MAX_LATENCY_MICROS);
            if (micros != runMicros) {
                record(runMicros, i - runStart);
                runMicros = micros;
                runStart = i;
            }
        }
        record(runMicros, rows.size() - runStart);
    }

    private void record(long micros, int rows) {
        if (micros != SaveTimes.UNKNOWN) {
            latencies.recordValueWithCount(micros, rows);
        }
    }

    private void keepCurrent() {
        seconds[Math.floorMod(second, SECONDS_KEPT)] = new Second(
                second,
                decisions[Decision.APPROVE.ordinal()],
                decisions[Decision.REVIEW.ordinal()],
                decisions[Decision.HOLD.ordinal()],
                timeouts,
                latencies.getValueAtPercentile(50),
                latencies.getValueAtPercentile(99));
    }
}
