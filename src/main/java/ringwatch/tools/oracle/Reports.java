package ringwatch.tools.oracle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;

/** The reports of fraud, the actions on cases, and the definition of {@code reported}. */
final class Reports {
    private record Done(long position, Action action) {}

    private record Report(long position, long transferPosition, String by, Action.Report about) {}

    private final Map<Name, List<Report>> byPayee = new HashMap<>();
    private final Map<String, List<Done>> byCase = new HashMap<>();

    void add(long position, Action action) {
        var about = action.report();
        if (about != null) {
            byPayee.computeIfAbsent(about.payee(), _ -> new ArrayList<>())
                    .add(new Report(position, action.transferPosition(), action.by(), about));
        } else if (action.target() == Action.Target.CASE) {
            byCase.computeIfAbsent(action.subject().toString(), _ -> new ArrayList<>())
                    .add(new Done(position, action));
        }
    }

    /** Whether enough stand against a transfer's payee, counting only those of the transfers at some positions. */
    boolean areEnough(Leg judged, Predicate<Long> counts) {
        var standing = standing(judged)
                .filter(report -> counts.test(report.transferPosition))
                .toList();
        var payeesBank =
                judged.payee.row.at(judged.position).map(Event.Account::bank).orElse("");
        return !judged.payee.isExempt(judged.position)
                && (standing.stream().map(Report::by).distinct().count() >= 2
                        || standing.stream()
                                .anyMatch(report -> !report.about.isOfBank()
                                        || report.by.equals(payeesBank)
                                        || wasClosedAs(Action.Verb.CONFIRM, report, judged.position)));
    }

    boolean hasStanding(Leg judged, Leg reported) {
        return standing(judged).anyMatch(report -> report.transferPosition == reported.position);
    }

    private Stream<Report> standing(Leg judged) {
        return byPayee.getOrDefault(judged.payee.name, List.of()).stream()
                .filter(report -> report.position <= judged.position
                        && !wasClosedAs(Action.Verb.FALSE_ALARM, report, judged.position));
    }

    private boolean wasClosedAs(Action.Verb verdict, Report report, long position) {
        return Stream.of(report.about.caseId(), Alert.caseOfReportsAgainst(report.about.payee()))
                .flatMap(caseId -> closings(caseId, position))
                .anyMatch(closing -> closing.action.verb() == verdict
                        && closing.position > report.about.judgedFrom(report.position));
    }

    /** Those that no reopening has undone. */
    private Stream<Done> closings(String caseId, long position) {
        var standing = new ArrayDeque<Done>();
        for (var done : byCase.getOrDefault(caseId, List.of())) {
            if (done.position <= position && done.action.verb() == Action.Verb.REOPEN) {
                standing.pollLast();
            } else if (done.position <= position && done.action.verb().closesCase()) {
                if (!standing.isEmpty() && done.action.repeats(standing.getLast().action)) {
                    standing.removeLast();
                }
                standing.add(done);
            }
        }
        return standing.stream();
    }
}
