package ringwatch.tools.audit;

import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;

/** Takes every alert of the feed, and holds them against the rows and against the transfers that they cite. */
final class AlertAudit {
    private final Object2IntMap<Name> alerted = new Object2IntOpenHashMap<>();
    /** The last report of each id. No row has a reason for these. */
    private final Map<Name, ShownAlert> reported = new HashMap<>();

    private final List<ShownAlert> reportedAgain = new ArrayList<>();

    private final Faults unmatched = new Faults();
    private final Sample<ShownAlert> sample;
    private final Effort effort;
    private long alerts;
    private long reports;
    private long announcedThrough;

    AlertAudit(Effort effort) {
        this.effort = effort;
        sample = new Sample<>(effort.items());
    }

    void onAlert(ShownAlert alert) {
        if (alert.kind() == Reason.REPORT) {
            Optional.ofNullable(reported.put(alert.transfer(), alert)).ifPresent(reportedAgain::add);
            reports++;
            alerts++;
            return;
        }
        int earlier = alerted.getInt(alert.transfer());
        unmatched.unless(!Reasons.has(earlier, alert.kind()), () -> "alert " + alert.id() + " was raised twice");
        alerted.put(alert.transfer(), earlier | Reasons.of(alert.kind(), alert.weak()));
        announcedThrough = Math.max(announcedThrough, alert.announcedThrough());
        sample.offer(alert);
        alerts++;
    }

    /** The reasons that a transfer has alerts for. */
    int reasonsOf(Name transfer) {
        return alerted.getInt(transfer);
    }

    /** The highest that any alert names. */
    long announcedThrough() {
        return announcedThrough;
    }

    Stream<Finding> findings(Records records, RowAudit rows, Totals totals, Forgotten forgotten) {
        matchRows(rows, totals.settled(), forgotten.any());
        for (var report : reportedAgain) {
            unmatched.unless(
                    forgotten.any() && hasOutlivedItsTransfer(report, records),
                    () -> "alert " + report.id() + " was raised twice");
        }
        var unsound = new Faults();
        var evidence = EvidenceCheck.ofAnyAlert(records);
        int tried = effort.sum(sample.items(), Effort.LOOKUPS_AT_ONCE, alert -> {
            evidence.fault(alert).ifPresent(unsound::add);
            return 1;
        });
        return Stream.of(
                new Finding("Each reason has exactly one alert", alerts + " alerts", unmatched),
                Finding.ofSome(
                        "Evidence proves its alert, and was announced before it",
                        Math.max(0, tried - evidence.unchecked()),
                        alerts - reports,
                        "alerts",
                        unsound));
    }

    /** A report ages from its own time, so its id may have passed to another transfer. */
    private static boolean hasOutlivedItsTransfer(ShownAlert report, Records records) {
        return records.transfer(report.transfer())
                .filter(saved -> saved.position() <= report.announcedThrough())
                .isEmpty();
    }

    /** While checks are under way, an alert may be ahead of its row, and a row that timed out ahead of its alerts. */
    private void matchRows(RowAudit rows, boolean settled, boolean rowsAreLeftOut) {
        for (var row : rows.reasons.object2IntEntrySet()) {
            int raised = alerted.getInt(row.getKey());
            int missing = Reasons.missingAlerts(row.getIntValue(), raised);
            int surplus = Reasons.surplusAlerts(row.getIntValue(), raised);
            boolean mayFollow = !settled && Reasons.has(row.getIntValue(), Reason.TIMEOUT);
            unmatched.unless(
                    missing == 0 || mayFollow,
                    () -> "transfer " + row.getKey() + " has no alert for " + Reasons.list(missing));
            unmatched.unless(
                    surplus == 0,
                    () -> "transfer " + row.getKey() + " has an alert but no reason for " + Reasons.list(surplus));
        }
        for (var transfer : alerted.keySet()) {
            unmatched.unless(
                    !settled || rowsAreLeftOut || rows.reasons.containsKey(transfer),
                    () -> "transfer " + transfer + " has an alert but no row");
        }
    }
}
