package ringwatch.tools.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import ringwatch.base.model.Decision;
import ringwatch.tools.audit.Faults;

/**
 * What a run measured, and whether that counts as sustaining its rate.
 *
 * @param finished false if the client gave up because the cluster fell far behind
 * @param figures without the warm-up
 * @param lateMicros how long after their time the client itself sent requests
 * @param owedAtEnd the checks that were still owed when the client stopped waiting
 * @param errors why transfers got no row
 */
public record Report(
        Schedule schedule,
        boolean finished,
        Figures figures,
        List<Second> seconds,
        Histogram lateMicros,
        Histogram alertDelayMillis,
        long owedAtEnd,
        Checks checks,
        Faults errors) {
    /** What was checked of the answers, warm-up included. */
    public record Checks(
            PlantScores plants,
            Innocents innocents,
            int evidence,
            Approvals.Checked approvals,
            int passes,
            Faults wrong) {
        Checks plus(Checks other) {
            return new Checks(
                    plants.plus(other.plants),
                    innocents.plus(other.innocents),
                    evidence + other.evidence,
                    new Approvals.Checked(
                            approvals.sampled() + other.approvals.sampled(),
                            approvals.exhaustive() + other.approvals.exhaustive()),
                    passes + other.passes,
                    wrong.plus(other.wrong));
        }
    }

    private static final double MAX_TIMEOUT_PERCENT = 0.1;
    private static final long MAX_ALERT_DELAY_MILLIS = 5_000;

    /** A backlog may end this much traffic above where it began, plus one request, and still count as level. */
    private static final double LEVEL_BACKLOG_SECONDS = 0.05;

    public boolean passed() {
        return misses().isEmpty();
    }

    /** Whether every transfer was decided and no answer was found wrong, however slowly. */
    public boolean isRight() {
        return errors.count() == 0 && checks.wrong.count() == 0;
    }

    /** With that of another client of the same run. The schedule stays this one's. */
    Report plus(Report other) {
        var both = new TreeMap<Integer, Second>();
        Stream.concat(seconds.stream(), other.seconds.stream())
                .forEach(second -> both.merge(second.number(), second, Second::plus));
        return new Report(
                schedule,
                finished && other.finished,
                figures.plus(other.figures),
                List.copyOf(both.values()),
                Figures.sum(lateMicros, other.lateMicros),
                Figures.sum(alertDelayMillis, other.alertDelayMillis),
                Math.max(owedAtEnd, other.owedAtEnd),
                checks.plus(other.checks),
                errors.plus(other.errors));
    }

    String conclusion() {
        return passed() ? "PASS" : "MISS: " + String.join(", ", misses());
    }

    /** The conditions that were not met, one word each. */
    List<String> misses() {
        var misses = new ArrayList<String>();
        note(misses, "gave_up", !finished);
        note(misses, "p99", figures.latencyMillis(99) > Figures.DEADLINE_MILLIS);
        note(misses, "timeouts", figures.percent(figures.timeouts()) > MAX_TIMEOUT_PERCENT);
        note(misses, "refused", figures.refusals() > 0);
        note(misses, "undecided", errors.count() > 0);
        note(misses, "late_alerts", alertDelayMillis.getMaxValue() > MAX_ALERT_DELAY_MILLIS);
        note(
                misses,
                "backlog",
                owedAtEnd > 0 || backlogGrowth() > schedule.rate() * LEVEL_BACKLOG_SECONDS + schedule.lines());
        note(misses, "wrong_answers", checks.wrong.count() > 0);
        return misses;
    }

    /** The median backlog of the last third of the measured seconds, less that of the first third. */
    long backlogGrowth() {
        var measured = seconds.stream()
                .filter(second -> !second.warmUp())
                .limit(schedule.duration().toSeconds())
                .toList();
        int third = measured.size() / 3;
        return medianBacklog(measured.subList(measured.size() - third, measured.size()))
                - medianBacklog(measured.subList(0, third));
    }

    /** The figures, for people. */
    public List<String> lines() {
        var lines = new ArrayList<String>();
        lines.add(format(
                "decisions    %,d: %.2f%% approve, %.2f%% review, %.2f%% hold",
                figures.decided(), percent(Decision.APPROVE), percent(Decision.REVIEW), percent(Decision.HOLD)));
        lines.add(format(
                "latency      p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms, with %.3f%% timeouts (%,d)",
                figures.latencyMillis(50),
                figures.latencyMillis(99),
                figures.latencyMillis(99.9),
                figures.latencyMillis(100),
                figures.percent(figures.timeouts()),
                figures.timeouts()));
        lines.add(format("in time      %,d a second", inTimePerSecond()));
        lines.add(format(
                "requests     %,d refused, %,d sent again; %,d transfers got no decision",
                figures.refusals(), figures.retries(), figures.undecided()));
        lines.add(format(
                "client       itself late by p99 %.1f ms, max %.1f ms, which the latency includes",
                lateMicros.getValueAtPercentile(99) / 1e3, lateMicros.getMaxValue() / 1e3));
        lines.add(format(
                "alerts       %,d, read after p50 %,d ms, max %,d ms",
                alertDelayMillis.getTotalCount(),
                alertDelayMillis.getValueAtPercentile(50),
                alertDelayMillis.getMaxValue()));
        lines.add(format("backlog      %+,d transfers from the first third to the last", backlogGrowth()));
        lines.addAll(checks.innocents.lines());
        lines.addAll(checks.plants.lines());
        lines.add(format(
                "checked      the evidence of %,d alerts; %,d approvals by a separate search (%,d exhaustively), and %,d for pass_through",
                checks.evidence, checks.approvals.sampled(), checks.approvals.exhaustive(), checks.passes));
        lines.add(format("wrong        %,d answers", checks.wrong.count()));
        checks.wrong.examples().forEach(example -> lines.add("  wrong: " + example));
        errors.examples().forEach(example -> lines.add("  no decision: " + example));
        return lines;
    }

    /** One line of {@code name=value}, for scripts. */
    String summary() {
        var plants = checks.plants.total();
        return format(
                "result=%s rate=%.0f lines=%d seconds=%d decided=%d p50_ms=%.1f p99_ms=%.1f timeout_percent=%.3f"
                        + " refused=%d retries=%d alert_max_ms=%d backlog_growth=%d hold_percent=%.2f"
                        + " review_percent=%.2f planted=%d caught=%d wrong=%d missed=%s stopped=%d"
                        + " innocent_held_percent=%.4f innocent_stopped_percent=%.4f in_time_per_second=%d",
                passed() ? "pass" : "miss",
                schedule.rate(),
                schedule.lines(),
                schedule.duration().toSeconds(),
                figures.decided(),
                figures.latencyMillis(50),
                figures.latencyMillis(99),
                figures.percent(figures.timeouts()),
                figures.refusals(),
                figures.retries(),
                alertDelayMillis.getMaxValue(),
                backlogGrowth(),
                percent(Decision.HOLD),
                percent(Decision.REVIEW),
                plants.cases(),
                plants.right(),
                checks.wrong.count(),
                passed() ? "none" : String.join(",", misses()),
                plants.stopped(),
                checks.innocents.heldPercent(),
                checks.innocents.stoppedPercent(),
                inTimePerSecond());
    }

    private long inTimePerSecond() {
        return figures.inTime() / Math.max(1, schedule.duration().toSeconds());
    }

    private double percent(Decision decision) {
        return figures.percent(figures.count(decision));
    }

    private static long medianBacklog(List<Second> seconds) {
        return seconds.stream()
                .mapToLong(Second::backlog)
                .sorted()
                .skip(seconds.size() / 2)
                .findFirst()
                .orElse(0);
    }

    private static void note(List<String> misses, String condition, boolean missed) {
        if (missed) {
            misses.add(condition);
        }
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency for this one line.
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
