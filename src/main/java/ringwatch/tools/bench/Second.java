package ringwatch.tools.bench;

import java.util.Locale;

/**
 * One second of a run.
 *
 * @param figures of the answers that came in it
 * @param refusals that came in it. Those of its figures may have come long before
 * @param waiting transfers that were due and had no answer at its end
 * @param owedChecks as the cluster last said
 */
public record Second(
        int number, boolean warmUp, long sent, Figures figures, long refusals, long waiting, long owedChecks) {
    static final String CSV_HEADER =
            "rate,second,warm_up,sent,decided,p50_ms,p99_ms,max_ms,timeouts,refusals,retries,undecided,waiting,owed_checks,in_time";

    /** With the same second of another client. */
    Second plus(Second other) {
        return new Second(
                number,
                warmUp,
                sent + other.sent,
                figures.plus(other.figures),
                refusals + other.refusals,
                waiting + other.waiting,
                Math.max(owedChecks, other.owedChecks));
    }

    long backlog() {
        return Math.max(waiting, owedChecks);
    }

    String csv(long rate) {
        return String.format(
                Locale.ROOT,
                "%d,%d,%b,%d,%d,%.2f,%.2f,%.2f,%d,%d,%d,%d,%d,%d,%d",
                rate,
                number,
                warmUp,
                sent,
                figures.decided(),
                figures.latencyMillis(50),
                figures.latencyMillis(99),
                figures.latencyMillis(100),
                figures.timeouts(),
                refusals,
                figures.retries(),
                figures.undecided(),
                waiting,
                owedChecks,
                figures.inTime());
    }

    public String line() {
        return String.format(
                Locale.ROOT,
                "%4d s %,9d decided %,9d in time   p50 %7.1f ms   p99 %7.1f ms   %,d timeouts%s%s",
                number,
                figures.decided(),
                figures.inTime(),
                figures.latencyMillis(50),
                figures.latencyMillis(99),
                figures.timeouts(),
                refusals > 0 ? "   " + refusals + " refused" : "",
                warmUp ? "   (warming up)" : "");
    }
}
