package ringwatch.tools.bench;

import java.util.Locale;

/**
 * One second of a run.
 *
 * @param figures of the answers that came in it
 * @param waiting transfers that were due and had no answer at its end
 * @param owedChecks as the cluster last said
 */
public record Second(int number, boolean warmUp, long sent, Figures figures, long waiting, long owedChecks) {
    static final String CSV_HEADER =
            "rate,second,warm_up,sent,decided,p50_ms,p99_ms,max_ms,timeouts,refusals,retries,undecided,waiting,owed_checks";

    /** With the same second of another client. */
    Second plus(Second other) {
        return new Second(
                number,
                warmUp,
                sent + other.sent,
                figures.plus(other.figures),
                waiting + other.waiting,
                Math.max(owedChecks, other.owedChecks));
    }

    long backlog() {
        return Math.max(waiting, owedChecks);
    }

    String csv(long rate) {
        return String.format(
                Locale.ROOT,
                "%d,%d,%b,%d,%d,%.2f,%.2f,%.2f,%d,%d,%d,%d,%d,%d",
                rate,
                number,
                warmUp,
                sent,
                figures.decided(),
                figures.latencyMillis(50),
                figures.latencyMillis(99),
                figures.latencyMillis(100),
                figures.timeouts(),
                figures.refusals(),
                figures.retries(),
                figures.undecided(),
                waiting,
                owedChecks);
    }

    public String line() {
        return String.format(
                Locale.ROOT,
                "%4d s %,9d decided   p50 %7.1f ms   p99 %7.1f ms   %,d timeouts%s%s",
                number,
                figures.decided(),
                figures.latencyMillis(50),
                figures.latencyMillis(99),
                figures.timeouts(),
                figures.refusals() > 0 ? "   " + figures.refusals() + " refused" : "",
                warmUp ? "   (warming up)" : "");
    }
}
