package ringwatch.serve;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Reason;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.OutcomeRequest.Fate;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.RepeatedReport;
import ringwatch.serve.casework.TransferFile;
import ringwatch.serve.query.Read;

/**
 * The reports of fraud among an {@link OutcomeRequest}'s lines. A report raises its alert only once, so it is not saved without the
 * banks that the alert is to tell. Tracing its money can outlast any precondition, so that is done between two reads, a few at a time.
 */
final class FraudReports {
    private static final int CASES_AT_ONCE = 256;
    private static final int MOST_OF_ONE_NAME = 20;
    private static final int TRACES_AT_ONCE = 8;
    private static final int MOST_UNSAVED_TRACES = 64;

    private final Service service;
    private final Grant sender;
    private final Executor executor;

    /** Both are by the transfers' positions. */
    private final SequencedMap<Long, TransferFile> untraced = new LinkedHashMap<>();

    private final Map<Long, List<Alert.Arrival>> traced = new HashMap<>();

    /** For the cases that judge a report which is sent again. They are read between two parts too. */
    private final Set<Precondition.Thing.Actions> unread = new LinkedHashSet<>();

    private final Map<Precondition.Thing.Actions, List<Long>> falseAlarms = new HashMap<>();

    FraudReports(Service service, Grant sender, Executor executor) {
        this.service = service;
        this.sender = sender;
        this.executor = executor;
    }

    /** Adds what it saves to a batch. Empty if its money must be traced first, or its verdicts read. No alert may be ahead of its transfer's notice or row. */
    Optional<Fate> judge(
            TransferFile file, String why, long announcedThrough, List<Event> events, Set<Precondition.Thing> reads) {
        var id = file.transfer().id();
        if (file.position() > announcedThrough || file.lacksRow()) {
            return Optional.of(new Fate.Failed(new Receipt.Refused("the transfer is not decided yet")));
        }
        var earlier = file.caseOf(Reason.REPORT);
        var arrivals = earlier.isEmpty() ? traced.get(file.position()) : List.<Alert.Arrival>of();
        if (arrivals == null) {
            if (untraced.size() < MOST_UNSAVED_TRACES) {
                untraced.put(file.position(), file);
            }
            return Optional.empty();
        }
        boolean gathers = service.rules().reasonRules().isOnForAny(Reason.REPORTED);
        var raised = Alert.ofReport(file.transfer(), file.position(), gathers);
        var alert = service.format() >= 7 ? raised.apartFromNamesakes() : raised;
        var caseId = earlier.orElseGet(alert::caseId);
        var report = new Action.Report(file.transfer().payee(), caseId, sender.role() == Grant.Role.BANK);
        // Another's report of the same transfer raises no second alert, but it can weigh more than the first.
        var hers = RepeatedReport.earlierBy(sender.name(), report.isOfBank(), file);
        var repeated = new RepeatedReport(true, Optional.of(new RepeatedReport.Copy(why, 0)));
        if (earlier.isPresent() && !hers.isEmpty()) {
            var cases = RepeatedReport.casesOf(report);
            if (!falseAlarms.keySet().containsAll(cases)) {
                unread.addAll(cases);
                return Optional.empty();
            }
            var verdicts = cases.stream().flatMap(each -> falseAlarms.getOrDefault(each, List.of()).stream());
            repeated = RepeatedReport.of(why, hers, verdicts.toList());
        }
        var copy = repeated.toSave().orElse(null);
        if (copy != null && hers.size() >= MOST_OF_ONE_NAME) {
            return Optional.of(new Fate.Refused(
                    "you have reported this transfer " + hers.size() + " times already, which is the limit"));
        } else if (copy != null && copy.firstAt() > 0 && service.format() < 7) {
            return Optional.of(new Fate.Refused(
                    "a report from before 0.4.0 keeps its verdict only if it is sent again after `upgrade --finish`"));
        } else if (copy != null && reads.add(new Precondition.Thing.Actions(Action.Target.TRANSFER, id))) {
            reads.add(new Precondition.Thing.TransferRecord(file.position()));
            var action =
                    Action.reporting(file.transfer(), file.position(), sender.name(), service.nowMicros(), copy.why());
            events.add(new Event.Acted(action.counting(
                    new Action.Report(report.payee(), caseId, report.isOfBank(), copy.firstAt()),
                    earlier.isEmpty() ? alert.with(arrivals) : null)));
        } else if (copy != null) {
            return Optional.empty(); // The next part finds the earlier line's report saved.
        }
        return Optional.of(new Fate.Reported(id, caseId, repeated.stands()));
    }

    /** So many wait for what is read next. */
    int untraced() {
        return untraced.size() + unread.size();
    }

    void onSaved(List<Event> events) {
        for (var event : events) {
            if (event instanceof Event.Acted(var action)) {
                traced.remove(action.transferPosition());
            }
        }
    }

    private CompletableFuture<Boolean> readVerdicts() {
        var cases = unread.stream().limit(CASES_AT_ONCE).toList();
        return service.casework()
                .histories(cases)
                .thenComposeAsync(
                        read -> {
                            if (!(read instanceof Read.Found<List<History>>(var histories))) {
                                return completedFuture(false);
                            }
                            for (int i = 0; i < cases.size(); i++) {
                                falseAlarms.put(cases.get(i), RepeatedReport.falseAlarmsIn(histories.get(i)));
                                unread.remove(cases.get(i));
                            }
                            return trace();
                        },
                        executor);
    }

    /** Reads and traces what the last lines lacked, and tells whether it could. */
    CompletableFuture<Boolean> trace() {
        if (untraced.isEmpty()) {
            return unread.isEmpty() ? completedFuture(true) : readVerdicts();
        }
        var traces = new HashMap<Long, CompletableFuture<Read<List<Alert.Arrival>>>>();
        Stream.generate(untraced::pollFirstEntry)
                .limit(Math.min(TRACES_AT_ONCE, untraced.size()))
                .forEach(next ->
                        traces.put(next.getKey(), service.casework().byBank().arrivalsOf(next.getValue())));
        return CompletableFuture.allOf(traces.values().toArray(CompletableFuture[]::new))
                .thenComposeAsync(
                        _ -> {
                            traces.forEach((position, trace) -> {
                                if (trace.join() instanceof Read.Found<List<Alert.Arrival>>(var arrivals)) {
                                    traced.put(position, arrivals);
                                }
                            });
                            return traced.keySet().containsAll(traces.keySet()) ? trace() : completedFuture(false);
                        },
                        executor);
    }
}
