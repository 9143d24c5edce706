package ringwatch.serve;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.PaymentOutcome.Kind;
import ringwatch.base.model.Precondition;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.pipeline.sink.OutcomeSink;
import ringwatch.serve.casework.Casework;
import ringwatch.serve.casework.OutcomeRules;
import ringwatch.serve.casework.Sought;
import ringwatch.serve.casework.TransferFile;
import ringwatch.serve.query.Read;
import ringwatch.store.Aliases;

/**
 * Finds the transfers that some lines are about, and saves their outcomes and reports of fraud, each transfer's outcomes in order. They are offered on the precondition that those
 * transfers have gained no others since they were read. If they have, the lines are judged again.
 */
public final class OutcomeRequest {
    /** The look-ups of one read. */
    private static final int PART_IDS = 2000;

    private static final int MAX_TRIES = 10;

    /** A line saves at most two. */
    private static final int MOST_EVENTS = 2 * PART_IDS;

    /** The right of a sender who always has it. */
    public static final Supplier<CompletionStage<Precondition>> ANYHOW = () -> completedFuture(Precondition.NONE);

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

        /** By this line, or by an earlier one, which a false alarm may have ended. */
        record Reported(Name transfer, String caseId, boolean stands) implements Fate {}

        record Found(Name transfer) implements Fate {}

        record Unmatched(String cause) implements Fate {}

        record Ambiguous(List<Name> ids) implements Fate {}

        record Refused(String cause) implements Fate {}

        record Failed(Receipt receipt) implements Fate {}
    }

    /** Only the lines of one part have their ids at a time. */
    private record Asked(int index, Line line, List<Name> ids) {}

    /** The returns of one payment that one message has under one id. */
    private record Twins(int sending, long transferPosition, String id) {}

    private final Service service;
    private final List<Line> lines;
    private final Grant sender;
    private final Author author;
    private final Supplier<CompletionStage<Precondition>> right;
    private final FraudReports reports;
    private final Executor executor;
    private final SortedMap<Integer, Fate> fates = new TreeMap<>();

    /** The indexes of the lines that have no fate yet. */
    private final BitSet open = new BitSet();

    /** It halves whenever a part does not fit in the log, and is otherwise twice what the last part got through. */
    private int partLines = PART_IDS;

    /** The ledger objects to a whole part if its outcomes that need a second approval cannot wait for it. */
    private @Nullable Receipt barToWaiting;

    /** For each, the numbers among them of the lines at some indexes. */
    private final Map<Twins, Map<Integer, Integer>> twins = new HashMap<>();

    /** A transfer with very many outcomes, which the next part reads whole. */
    private @Nullable Name crowded;

    private OutcomeRequest(
            Service service,
            List<Line> lines,
            Grant sender,
            Author author,
            Supplier<CompletionStage<Precondition>> right,
            Executor executor) {
        this.right = right;
        this.reports = new FraudReports(service, sender, executor);
        this.service = service;
        this.lines = lines;
        this.sender = sender;
        this.author = author;
        this.executor = executor;
        open.set(0, lines.size());
    }

    /** Gives each line's fate. Her right to send them is read anew for each try. Its steps run on the executor, one after another. */
    public static CompletableFuture<List<Fate>> save(
            Service service,
            List<Line> lines,
            Grant sender,
            Author author,
            Supplier<CompletionStage<Precondition>> right,
            Executor executor) {
        return new OutcomeRequest(service, lines, sender, author, right, executor).saveNextPart(MAX_TRIES);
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
        return right.get()
                .thenCompose(premise -> after(waitingReturnsFor(part), returns -> {
                    var waiting = returns.toList();
                    waiting.stream()
                            .filter(it -> ids.contains(aliasOf(it)))
                            .map(PaymentOutcome::transfer)
                            .toList()
                            .forEach(ids::add);
                    return after(
                            filesOf(List.copyOf(ids)),
                            found -> new Part(part, found, waiting).offer(premise, triesLeft));
                }))
                .toCompletableFuture();
    }

    /** They are read before the files, so one that is approved meanwhile is among those. */
    private CompletableFuture<Read<Stream<PaymentOutcome>>> waitingReturnsFor(List<Asked> part) {
        return part.stream()
                        .anyMatch(asked -> asked.line.wish != null && asked.line.wish.kind() == Kind.RETURN_REJECTED)
                ? service.casework().lookups().waitingReturns()
                : completedFuture(new Read.Found<>(Stream.empty()));
    }

    private CompletableFuture<Read<Casework.Files>> filesOf(List<Name> ids) {
        return Read.after(
                service.casework().filesWithAliases(ids),
                found -> found.items().stream()
                        .filter(file -> file.transfer().id().equals(crowded))
                        .findFirst()
                        .map(file -> Read.after(service.casework().lookups().withAllOutcomes(file), whole -> {
                            var items = Stream.concat(
                                    found.items().stream().filter(it -> it.position() != whole.position()),
                                    Stream.of(whole));
                            return completedFuture(new Read.Found<>(new Casework.Files(
                                    items.toList(), found.aliases(), found.readAt(), found.announcedThrough())));
                        }))
                        .orElseGet(() -> completedFuture(new Read.Found<>(found))));
    }

    private <T> CompletableFuture<List<Fate>> after(
            CompletableFuture<Read<T>> query, Function<T, CompletableFuture<List<Fate>>> next) {
        return query.thenComposeAsync(
                read -> switch (read) {
                    case Read.Found<T>(T value) -> next.apply(value);
                    case Read.Unavailable<T>(var cause) -> giveUp(Set.of(), new Receipt.Refused(cause));
                    case Read.Missing<T> _ -> throw new IllegalStateException("No files were found");
                },
                executor);
    }

    private static Name aliasOf(PaymentOutcome returned) {
        return Aliases.ofReturn(returned.message(), returned.returnId());
    }

    /** One message holds no resend, so a further return in it under the same id gets a number. */
    private OutcomeRules.Wish apartFromTwins(OutcomeRules.Wish wish, int index, TransferFile file) {
        if (wish.kind() != Kind.RETURNED || wish.sending() == 0) {
            return wish;
        }
        var numbers = twins.computeIfAbsent(
                new Twins(wish.sending(), file.position(), wish.returnIds().getFirst()), _ -> new HashMap<>(2));
        numbers.putIfAbsent(index, numbers.size() + 1);
        int number = Objects.requireNonNull(numbers.get(index));
        return number == 1 ? wish : wish.asTwin(number);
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
        private final Map<Long, List<PaymentOutcome>> waitingReturns;
        private final List<Event> events = new ArrayList<>();
        private final Map<Integer, Fate> judged = new HashMap<>();
        private final Set<Precondition.Thing> reads = new LinkedHashSet<>();
        private final Set<Long> mayWait = new HashSet<>();

        private final long readAt;
        private final long announcedThrough;
        private final long nowMicros = service.nowMicros();

        Part(List<Asked> part, Casework.Files found, List<PaymentOutcome> waiting) {
            readAt = found.readAt();
            announcedThrough = found.announcedThrough();
            found.items().forEach(file -> files.put(file.transfer().id(), file));
            aliases = new HashMap<>(found.aliases());
            waitingReturns = waiting.stream().collect(groupingBy(PaymentOutcome::transferPosition));
            waiting.forEach(this::noteAlias);
            crowded = null;
            for (var asked : part) {
                find(asked).ifPresent(fate -> judged.put(asked.index, fate));
            }
        }

        /** Empty if the next part must judge the line. */
        private Optional<Fate> find(Asked asked) {
            var ids = asked.ids;
            var known = Stream.concat(
                            ids.stream(), ids.stream().flatMap(id -> aliases.getOrDefault(id, List.of()).stream()))
                    .distinct()
                    .flatMap(id -> Stream.ofNullable(files.get(id)))
                    .map(TransferFile::transfer)
                    .toList();
            if (known.isEmpty()) {
                return Optional.of(new Fate.Unmatched(Sought.Choice.None.UNKNOWN.cause()));
            }
            return switch (asked.line.sought.among(known, aliases)) {
                case Sought.Choice.None(var cause) -> Optional.of(new Fate.Unmatched(cause));
                case Sought.Choice.Several(var several) -> Optional.of(new Fate.Ambiguous(several));
                case Sought.Choice.One(var id) -> judge(asked, Objects.requireNonNull(files.get(id)));
            };
        }

        private Optional<Fate> judge(Asked asked, TransferFile file) {
            var line = asked.line;
            if (line.report != null) {
                return reports.judge(file, line.report, announcedThrough, events, reads);
            } else if (line.wish == null) {
                return Optional.of(new Fate.Found(file.transfer().id()));
            }
            var wish = apartFromTwins(line.wish, asked.index, file);
            if (!file.outcomes().listsAll()) {
                crowded = Objects.requireNonNullElse(crowded, file.transfer().id());
                return Optional.empty();
            }
            var verdict = new OutcomeRules(file, sender.name(), nowMicros, service.format())
                    .judge(wish, waitingReturns.getOrDefault(file.position(), List.of()));
            // Only the log can tell whether an earlier line's outcome counts or waits for approval.
            boolean mustWait = mayWait.contains(file.position()) && !(verdict instanceof OutcomeRules.Verdict.Resent);
            return mustWait ? Optional.empty() : Optional.of(take(verdict));
        }

        private Fate take(OutcomeRules.Verdict verdict) {
            return switch (verdict) {
                case OutcomeRules.Verdict.Resent(var first) -> new Fate.Saved(first);
                case OutcomeRules.Verdict.Contradicts(var cause) -> new Fate.Refused(cause);
                case OutcomeRules.Verdict.NoSuchReturn _ -> new Fate.Unmatched("the payment has no such return");
                case OutcomeRules.Verdict.Forestalls(var asked, var rejection) -> {
                    add(asked);
                    yield new Fate.Saved(add(rejection));
                }
                case OutcomeRules.Verdict.New(var asJudged) -> {
                    // The ledger of format 6 would hold back even a bank's word that it has paid.
                    var outcome =
                            sender.role() == Grant.Role.BANK ? asJudged.withEffect(asJudged.undoes(), 0) : asJudged;
                    yield outcome.mayHaveToWait() && barToWaiting != null
                            ? new Fate.Failed(barToWaiting)
                            : new Fate.Saved(add(outcome));
                }
            };
        }

        /** Later lines find it as if it were saved. */
        private OutcomeSink.Told add(PaymentOutcome outcome) {
            var told = new OutcomeSink.Told(events.size() - MOST_EVENTS, outcome);
            events.add(new Event.OutcomeTold(outcome));
            files.computeIfPresent(
                    outcome.transfer(), (_, file) -> file.with(file.outcomes().with(told)));
            noteAlias(outcome);
            if (outcome.mayHaveToWait()) {
                mayWait.add(outcome.transferPosition());
            }
            reads.add(new Precondition.Thing.Outcomes(outcome.transferPosition()));
            return told;
        }

        private void noteAlias(PaymentOutcome outcome) {
            if (outcome.kind() == Kind.RETURNED && outcome.message() != 0) {
                aliases.merge(
                        aliasOf(outcome),
                        List.of(outcome.transfer()),
                        (some, more) ->
                                Stream.concat(some.stream(), more.stream()).toList());
            }
        }

        CompletableFuture<List<Fate>> offer(Precondition premise, int triesLeft) {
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
                    long position = first + told.position() + MOST_EVENTS;
                    fates.put(
                            index,
                            waiting.getOrDefault(
                                    position, new Fate.Saved(new OutcomeSink.Told(position, told.outcome()))));
                } else {
                    fates.put(index, fate);
                }
            });
            reports.onSaved(events);
            partLines = Math.clamp(2L * (judged.size() + reports.untraced()), 2, PART_IDS);
            return reports.trace()
                    .thenCompose(isTraced -> isTraced
                            ? saveNextPart(MAX_TRIES)
                            : giveUp(Set.of(), new Receipt.Refused("the reported money cannot be traced now")));
        }
    }
}
