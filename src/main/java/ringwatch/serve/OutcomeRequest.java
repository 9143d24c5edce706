package ringwatch.serve;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Reason;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.pipeline.sink.Movement;
import ringwatch.pipeline.sink.OutcomeSink;
import ringwatch.serve.casework.Casework;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.OutcomeHistory;
import ringwatch.serve.casework.OutcomeRules;
import ringwatch.serve.casework.Sought;
import ringwatch.serve.casework.TransferFile;
import ringwatch.serve.query.Read;

/**
 * Finds the transfers that some lines are about, and saves their outcomes and reports of fraud, each transfer's outcomes in order. They are offered on the precondition that those
 * transfers have gained no others since they were read. If they have, the lines are judged again.
 */
public final class OutcomeRequest {
    /** The look-ups of one read. */
    private static final int PART_IDS = 2000;

    private static final int MAX_TRIES = 10;
    private static final int TRACES_AT_ONCE = 8;

    /**
     * One statement about a transfer.
     *
     * @param wish null if it tells of no outcome
     * @param report why the transfer is fraud, or null. With neither, the transfer is only found
     */
    public record Line(
            Sought sought,
            OutcomeRules.@Nullable Wish wish,
            @Nullable String report) {}

    /** What became of a line. */
    public sealed interface Fate {
        /** By this line, or by an earlier copy of it. */
        record Saved(OutcomeSink.Told told) implements Fate {}

        /** It waits for a second approval. */
        record Requested(ApprovalRequest request) implements Fate {}

        /** By this line, or by an earlier one. */
        record Reported(Name transfer, String caseId) implements Fate {}

        record Found(Name transfer) implements Fate {}

        record Unmatched(String cause) implements Fate {}

        record Ambiguous(List<Name> ids) implements Fate {}

        record Refused(String cause) implements Fate {}

        record Failed(Receipt receipt) implements Fate {}
    }

    /** Only the lines of one part have their ids at a time. */
    private record Asked(int index, Line line, List<Name> ids) {}

    private final Service service;
    private final List<Line> lines;
    private final Grant sender;
    private final Author author;
    private final Precondition premise;
    private final Executor executor;
    private final SortedMap<Integer, Fate> fates = new TreeMap<>();

    /** The indexes of the lines that have no fate yet. */
    private final BitSet open = new BitSet();

    /** It halves whenever a part does not fit in the log, and is otherwise twice what the last part got through. */
    private int partLines = PART_IDS;

    /** The ledger objects to a whole part if its outcomes that need a second approval cannot wait for it. */
    private @Nullable Receipt barToWaiting;

    private OutcomeRequest(
            Service service, List<Line> lines, Grant sender, Author author, Precondition premise, Executor executor) {
        this.premise = premise;
        this.service = service;
        this.lines = lines;
        this.sender = sender;
        this.author = author;
        this.executor = executor;
        open.set(0, lines.size());
    }

    /** Gives each line's fate. Its steps run on the executor, one after another. */
    public static CompletableFuture<List<Fate>> save(
            Service service, List<Line> lines, Grant sender, Author author, Executor executor) {
        return save(service, lines, sender, author, Precondition.NONE, executor);
    }

    /** The same, while what gives the sender her right still holds. */
    public static CompletableFuture<List<Fate>> save(
            Service service, List<Line> lines, Grant sender, Author author, Precondition premise, Executor executor) {
        return new OutcomeRequest(service, lines, sender, author, premise, executor).saveNextPart(MAX_TRIES);
    }

    private CompletableFuture<List<Fate>> saveNextPart(int triesLeft) {
        var ids = new LinkedHashSet<Name>();
        var part = new ArrayList<Asked>();
        for (int i = open.nextSetBit(0);
                i >= 0 && ids.size() < PART_IDS && part.size() < partLines;
                i = open.nextSetBit(i + 1)) {
            var line = lines.get(i);
            part.add(new Asked(i, line, line.sought.ids()));
            ids.addAll(part.getLast().ids);
        }
        if (part.isEmpty()) {
            return completedFuture(List.copyOf(fates.values()));
        }
        return service.casework()
                .filesWithAliases(List.copyOf(ids))
                .thenComposeAsync(
                        read -> switch (read) {
                            case Read.Found<Casework.Files>(var found) ->
                                new Part(part, found).traceAndOffer(triesLeft);
                            case Read.Unavailable<Casework.Files>(var cause) ->
                                giveUp(Set.of(), new Receipt.Refused(cause));
                            case Read.Missing<Casework.Files> _ ->
                                throw new IllegalStateException("No files were found");
                        },
                        executor);
    }

    /** No later part is tried, so no line overtakes an earlier one. */
    private CompletableFuture<List<Fate>> giveUp(Set<Integer> offered, Receipt receipt) {
        var ofRest = offered.isEmpty() ? receipt : new Receipt.Refused("an earlier line may not be saved");
        open.stream().forEach(index -> fates.put(index, new Fate.Failed(offered.contains(index) ? receipt : ofRest)));
        return completedFuture(List.copyOf(fates.values()));
    }

    /** Lines as judged at one position. Until they are saved, a new outcome's position is its index among the events, less their most. */
    private final class Part {
        private final Map<Name, TransferFile> files = new HashMap<>();
        private final Map<Name, List<Name>> aliases;
        private final Map<Long, OutcomeHistory> grown = new LinkedHashMap<>();
        private final List<Event> events = new ArrayList<>();
        private final Map<Integer, Fate> judged = new HashMap<>();
        private final Set<Precondition.Thing> reads = new LinkedHashSet<>();
        private final Set<Long> mayWait = new HashSet<>();

        /** For the reports that raise an alert, by their indexes among the events. */
        private final NavigableMap<Integer, TransferFile> untraced = new TreeMap<>();

        private final long readAt;
        private final long announcedThrough;
        private final long nowMicros = service.nowMicros();

        Part(List<Asked> part, Casework.Files found) {
            readAt = found.readAt();
            announcedThrough = found.announcedThrough();
            found.items().forEach(file -> files.put(file.transfer().id(), file));
            aliases = found.aliases();
            for (var asked : part) {
                find(asked.line, asked.ids).ifPresent(fate -> judged.put(asked.index, fate));
            }
        }

        /** Empty if the next part must judge the line. */
        private Optional<Fate> find(Line line, List<Name> ids) {
            var known = Stream.concat(
                            ids.stream(), ids.stream().flatMap(id -> aliases.getOrDefault(id, List.of()).stream()))
                    .distinct()
                    .flatMap(id -> Stream.ofNullable(files.get(id)))
                    .map(TransferFile::transfer)
                    .toList();
            if (known.isEmpty()) {
                return Optional.of(new Fate.Unmatched(Sought.Choice.None.UNKNOWN.cause()));
            }
            return switch (line.sought.among(known, aliases)) {
                case Sought.Choice.None(var cause) -> Optional.of(new Fate.Unmatched(cause));
                case Sought.Choice.Several(var several) -> Optional.of(new Fate.Ambiguous(several));
                case Sought.Choice.One(var id) -> judge(line, Objects.requireNonNull(files.get(id)));
            };
        }

        private Optional<Fate> judge(Line line, TransferFile file) {
            if (line.report != null) {
                return Optional.of(report(file, line.report));
            } else if (line.wish == null) {
                return Optional.of(new Fate.Found(file.transfer().id()));
            }
            var history = grown.getOrDefault(file.position(), file.outcomes());
            var verdict = OutcomeRules.judge(line.wish, file, history, sender.name(), nowMicros);
            // Only the log can tell whether an earlier line's outcome counts or waits for approval.
            boolean mustWait = mayWait.contains(file.position()) && !(verdict instanceof OutcomeRules.Verdict.Resent);
            return mustWait ? Optional.empty() : Optional.of(take(verdict, file, history));
        }

        private Fate take(OutcomeRules.Verdict verdict, TransferFile file, OutcomeHistory history) {
            return switch (verdict) {
                case OutcomeRules.Verdict.Resent(var first) -> new Fate.Saved(first);
                case OutcomeRules.Verdict.Contradicts(var cause) -> new Fate.Refused(cause);
                case OutcomeRules.Verdict.NoSuchReturn _ -> new Fate.Unmatched("the payment has no such return");
                case OutcomeRules.Verdict.New(var asTold)
                when asTold.kind() == PaymentOutcome.Kind.RETURN_REJECTED && service.format() < 6 ->
                    new Fate.Refused("a return can be taken back only after `upgrade --finish`");
                case OutcomeRules.Verdict.New(var asTold) -> {
                    long paysMinor = paysMinor(asTold, file, history);
                    if (service.format() < 6
                            && paysMinor > 0
                            && service.casework().rules().needsApprovalToRelease(paysMinor)) {
                        yield new Fate.Refused(
                                "it needs a second approval, which it can get only after `upgrade --finish`."
                                        + " Until then, send it with the paying bank's token");
                    }
                    var outcome = service.format() < 6 ? asTold : asTold.paying(paysMinor);
                    if (outcome.mayHaveToWait() && barToWaiting != null) {
                        yield new Fate.Failed(barToWaiting);
                    }
                    var told = new OutcomeSink.Told(events.size() - PART_IDS, outcome);
                    events.add(new Event.OutcomeTold(outcome));
                    grown.put(file.position(), history.with(told));
                    if (outcome.mayHaveToWait()) {
                        mayWait.add(file.position());
                    }
                    reads.add(new Precondition.Thing.Outcomes(file.position()));
                    yield new Fate.Saved(told);
                }
            };
        }

        /** A bank answers for its own payments. From anyone else, word that a stopped one was paid is as weighty as its release. */
        private long paysMinor(PaymentOutcome outcome, TransferFile file, OutcomeHistory history) {
            boolean pays = !outcome.undoes() && history.entries().isEmpty() && file.movement() != Movement.PAID;
            return pays && sender.role() != Grant.Role.BANK ? file.transfer().amountMinor() : 0;
        }

        /** No alert may be ahead of its transfer's notice or row. */
        private Fate report(TransferFile file, String why) {
            var id = file.transfer().id();
            if (file.position() > announcedThrough || file.lacksRow()) {
                return new Fate.Failed(new Receipt.Refused("the transfer is not decided yet"));
            }
            boolean counts = service.format() >= 6;
            boolean gathers = counts && service.rules().reasonRules().isOnForAny(Reason.REPORTED);
            var alert = Alert.ofReport(file.transfer(), file.position(), gathers);
            var earlier = file.caseOf(Reason.REPORT);
            var caseId = earlier.orElseGet(alert::caseId);
            var report = new Action.Report(file.transfer().payee(), caseId, sender.role() == Grant.Role.BANK);
            if ((earlier.isEmpty() || (counts && !hasReported(file, report)))
                    && reads.add(new Precondition.Thing.Actions(Action.Target.TRANSFER, id))) {
                reads.add(new Precondition.Thing.TransferRecord(file.position()));
                if (counts && earlier.isEmpty()) {
                    untraced.put(events.size(), file);
                }
                var action = Action.reporting(file.transfer(), file.position(), sender.name(), nowMicros, why);
                events.add(
                        new Event.Acted(counts ? action.counting(report, earlier.isEmpty() ? alert : null) : action));
            }
            return new Fate.Reported(id, caseId);
        }

        /** Another's report of the same transfer raises no second alert, but it can weigh more than the first. */
        private boolean hasReported(TransferFile file, Action.Report report) {
            return file.history().entries().stream()
                    .map(History.Entry::action)
                    .anyMatch(action -> report.equals(action.report())
                            && action.transferPosition() == file.position()
                            && action.by().equals(sender.name()));
        }

        /** A report raises its alert only once, so it is not saved without the banks that the alert is to tell. */
        CompletableFuture<List<Fate>> traceAndOffer(int triesLeft) {
            if (untraced.isEmpty()) {
                return offer(triesLeft);
            }
            var traces = new HashMap<Integer, CompletableFuture<Read<List<Alert.Arrival>>>>();
            while (!untraced.isEmpty() && traces.size() < TRACES_AT_ONCE) {
                var next = untraced.pollFirstEntry();
                traces.put(next.getKey(), service.casework().byBank().arrivalsOf(next.getValue()));
            }
            return CompletableFuture.allOf(traces.values().toArray(CompletableFuture[]::new))
                    .thenComposeAsync(
                            _ -> {
                                for (var trace : traces.entrySet()) {
                                    if (!(trace.getValue().join()
                                            instanceof Read.Found<List<Alert.Arrival>>(var arrivals))) {
                                        return giveUp(
                                                Set.of(),
                                                new Receipt.Refused("the reported money cannot be traced now"));
                                    }
                                    var action = ((Event.Acted) events.get(trace.getKey())).action();
                                    events.set(
                                            trace.getKey(),
                                            new Event.Acted(action.counting(
                                                    Objects.requireNonNull(action.report()),
                                                    Objects.requireNonNull(action.opened())
                                                            .with(arrivals))));
                                }
                                return traceAndOffer(triesLeft);
                            },
                            executor);
        }

        private CompletableFuture<List<Fate>> offer(int triesLeft) {
            if (events.isEmpty()) {
                return onSaved(0, List.of());
            }

            return service.intake()
                    .save(new Amendment(
                            events,
                            author,
                            Precondition.allOf(List.of(premise, new Precondition(readAt, List.copyOf(reads))))))
                    .thenComposeAsync(
                            receipt -> switch (receipt) {
                                case Receipt.Stored(long first) -> onSaved(first, List.of());
                                case Receipt.Requested(long first, var requests) -> onSaved(first, requests);
                                case Receipt.Objected _
                                when barToWaiting == null -> {
                                    barToWaiting = receipt;
                                    yield saveNextPart(triesLeft);
                                }
                                case Receipt.Outdated _ when triesLeft > 1 -> saveNextPart(triesLeft - 1);
                                case Receipt.TooLarge _
                                when judged.size() > 1 -> {
                                    partLines = judged.size() / 2;
                                    yield saveNextPart(triesLeft);
                                }
                                default -> giveUp(judged.keySet(), receipt);
                            },
                            executor);
        }

        private CompletableFuture<List<Fate>> onSaved(long first, List<ApprovalRequest> requests) {
            var waiting = new HashMap<Long, Fate>();
            requests.forEach(request -> waiting.put(request.position(), new Fate.Requested(request)));
            judged.forEach((index, fate) -> {
                open.clear(index);
                if (fate instanceof Fate.Saved(var told) && told.position() < 0) {
                    long position = first + told.position() + PART_IDS;
                    fates.put(
                            index,
                            waiting.getOrDefault(
                                    position, new Fate.Saved(new OutcomeSink.Told(position, told.outcome()))));
                } else {
                    fates.put(index, fate);
                }
            });
            partLines = Math.min(PART_IDS, 2 * judged.size());
            return saveNextPart(MAX_TRIES);
        }
    }
}
