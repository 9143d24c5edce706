package ringwatch.serve.casework;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import ringwatch.base.model.Action;
import ringwatch.base.model.Precondition.Thing;

/**
 * What it means that somebody reports a transfer again. The same report keeps its verdict, and one with a new reason is saved.
 *
 * @param stands whether her report stands afterwards
 * @param toSave nothing if what is saved says it all
 */
public record RepeatedReport(boolean stands, Optional<Copy> toSave) {
    /** {@code firstAt} is where a report from before format 6 was saved, which counts only through this copy, or else 0. */
    public record Copy(String why, long firstAt) {}

    /** One reporter's, oldest first. */
    public static List<History.Entry> earlierBy(String name, boolean isBank, TransferFile file) {
        return file.history().entries().stream()
                .filter(entry -> entry.action().verb() == Action.Verb.REPORT
                        && entry.action().transferPosition() == file.position()
                        && entry.action().by().equals(name))
                .filter(entry -> {
                    var report = entry.action().report();
                    return report == null || report.isOfBank() == isBank;
                })
                .toList();
    }

    /** The cases whose verdicts judge a report. */
    public static List<Thing.Actions> casesOf(Action.Report report) {
        return WarningSearch.casesOf(report).distinct().toList();
    }

    /** Of one case: the positions of those that no reopening has undone. */
    public static List<Long> falseAlarmsIn(History ofCase) {
        return ofCase.closings().stream()
                .filter(entry -> entry.action().verb() == Action.Verb.FALSE_ALARM)
                .map(History.Entry::position)
                .toList();
    }

    /** She has made at least one earlier report. */
    public static RepeatedReport of(String why, List<History.Entry> earlier, List<Long> falseAlarms) {
        var first = earlier.getFirst();
        var reasons = new HashSet<String>();
        for (var entry : earlier) {
            if (reasons.add(entry.action().why()) && isDismissed(first, entry.position(), falseAlarms)) {
                first = entry;
            }
        }
        boolean stands = !isDismissed(first, Long.MAX_VALUE, falseAlarms);
        if (!reasons.contains(why)) {
            boolean goesOn = stands && first.action().report() == null;
            return new RepeatedReport(true, Optional.of(new Copy(why, goesOn ? first.position() : 0)));
        }
        // 0.4.0 saved such a copy without its first position.
        var last = earlier.getLast().action().report();
        boolean lacksCopy = first.action().report() == null && (last == null || last.firstAt() != first.position());
        return new RepeatedReport(
                stands,
                Optional.of(new Copy(first.action().why(), first.position())).filter(_ -> lacksCopy));
    }

    private static boolean isDismissed(History.Entry report, long before, List<Long> falseAlarms) {
        return falseAlarms.stream().anyMatch(at -> at > report.position() && at < before);
    }
}
