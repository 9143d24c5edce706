package ringwatch.serve;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Conflict;
import ringwatch.base.model.Event;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.SenderView;
import ringwatch.base.wire.Codec;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.query.Conflicts;
import ringwatch.serve.query.Read;

/**
 * Saves reference data, rules or a retention, so that no event undoes a change which its sender has not seen.
 *
 * <p>It reads the history of each event's thing at the end of the log, and leaves out the events that conflict. The others are
 * offered on the precondition that this still holds at their place in the log. If it does not, they are judged again.
 */
public final class ChangeRequest {
    /** A part has to fit in one entry of the log. */
    private static final int PART_BYTES = 1 << 20;

    private static final int MAX_TRIES = 10;
    private static final Codec<Event> CODEC = Codec.of(Event.class);
    private static final Fate NOT_TRIED = new Fate.Failed(new Receipt.Refused("an earlier row may not be saved"));

    private static final Fate REPLACED =
            new Fate.Failed(new Receipt.Objected("a later line has another row for this account"));

    /** What became of one event. */
    public sealed interface Fate {
        record Saved(long position) implements Fate {}

        /** It waits for a second approval. */
        record Requested(ApprovalRequest request) implements Fate {}

        record InConflict(Conflict conflict) implements Fate {}

        record Failed(Receipt receipt) implements Fate {}
    }

    /**
     * The fate of each event, in order.
     *
     * @param through the highest position that was read or saved, or 0 if none was. It covers every conflict that is named
     */
    public record Result(List<Fate> fates, long through) {}

    private final Service service;
    private final List<Event> events;
    private final Author author;
    private final Precondition right;
    private final Executor executor;
    private final List<Fate> fates;
    private SenderView view;
    private long through;

    private ChangeRequest(
            Service service,
            List<Event> events,
            Author author,
            Precondition right,
            SenderView view,
            Executor executor) {
        this.right = right;
        this.service = service;
        this.events = events;
        this.author = author;
        this.view = view;
        this.executor = executor;
        fates = new ArrayList<>(Collections.nCopies(events.size(), NOT_TRIED));
    }

    /** Saves while what gives the sender her right still holds. Its steps run on the executor, one after another. */
    public static CompletableFuture<Result> save(
            Service service,
            List<Event> events,
            Author author,
            Precondition right,
            SenderView view,
            Executor executor) {
        return new ChangeRequest(service, events, author, right, view, executor).saveFrom(0);
    }

    private CompletableFuture<Result> saveFrom(int from) {
        int to = from;
        for (int bytes = 0; bytes < PART_BYTES && to < events.size(); to++) {
            bytes += CODEC.encode(events.get(to)).length;
        }
        return from == to ? result() : judge(from, to, MAX_TRIES);
    }

    private CompletableFuture<Result> judge(int from, int to, int triesLeft) {
        return service.results()
                .conflicts(events.subList(from, to), view)
                .thenComposeAsync(
                        read -> switch (read) {
                            case Read.Found<Conflicts>(var conflicts) -> offer(from, to, conflicts, triesLeft);
                            case Read.Unavailable<Conflicts>(var cause) -> fail(from, to, new Receipt.Refused(cause));
                            case Read.Missing<Conflicts> _ -> throw new IllegalStateException("No history was found");
                        },
                        executor);
    }

    private CompletableFuture<Result> offer(int from, int to, Conflicts conflicts, int triesLeft) {
        through = conflicts.readAt();
        IntStream.range(from, to)
                .forEach(i -> conflicts.of(events.get(i)).ifPresent(found -> fates.set(i, new Fate.InConflict(found))));
        return service.results()
                .imports()
                .unlinkingAmong(rowsAt(freeAmong(from, to)), through)
                .thenComposeAsync(
                        found -> found instanceof Read.Found<List<Event.Account>>(var unlinking)
                                ? offerFree(from, to, unlinking, triesLeft)
                                : fail(from, to, new Receipt.Refused("The accounts' rows cannot be read")),
                        executor);
    }

    private CompletableFuture<Result> offerFree(int from, int to, List<Event.Account> unlinking, int triesLeft) {
        var guarded = new GuardedAccounts(unlinking, events);
        freeAmong(from, to).stream()
                .filter(i -> guarded.isReplaced(events.get(i)))
                .forEach(i -> fates.set(i, REPLACED));
        var free = freeAmong(from, to);
        if (free.isEmpty()) {
            return saveFrom(to);
        }
        var premise = Precondition.allOf(
                List.of(right, preconditionAt(through), new Precondition(through, guarded.unlinked())));
        return Loosenings.among(service, rowsAt(free), author, executor)
                .thenCompose(read -> read instanceof Read.Found<Loosenings>(var found)
                        ? offerUnwarned(
                                Precondition.allOf(List.of(premise, found.premise())),
                                found.barred(),
                                from,
                                to,
                                triesLeft)
                        : fail(from, to, new Receipt.Refused("The accounts' notes cannot be read")));
    }

    private CompletableFuture<Result> offerUnwarned(
            Precondition premise, Map<Event, String> barred, int from, int to, int triesLeft) {
        for (int i : freeAmong(from, to)) {
            var cause = barred.get(events.get(i));
            if (cause != null) {
                fates.set(i, new Fate.Failed(new Receipt.Objected(cause)));
            }
        }
        var rows = rowsAt(freeAmong(from, to));
        if (rows.isEmpty()) {
            return saveFrom(to);
        } else if (!service.isSupervised(author.tokenHash())
                || rows.stream().noneMatch(Event.Identifier.class::isInstance)) {
            return offerOn(premise, from, to, triesLeft);
        }
        return service.casework()
                .oversight()
                .holdersAfter(rows, through)
                .thenComposeAsync(
                        found -> found instanceof Read.Found<List<Precondition.Thing>>(var holders)
                                ? offerOn(
                                        Precondition.allOf(List.of(premise, new Precondition(through, holders))),
                                        from,
                                        to,
                                        triesLeft)
                                : fail(from, to, new Receipt.Refused("The identifiers' holders cannot be read")),
                        executor);
    }

    private CompletableFuture<Result> offerOn(Precondition premise, int from, int to, int triesLeft) {
        var free = freeAmong(from, to);
        return service.intake()
                .save(new Amendment(rowsAt(free), author, premise, true))
                .thenComposeAsync(
                        receipt -> switch (receipt) {
                            case Receipt.Stored(long first) -> onSaved(free, first, List.of(), to);
                            case Receipt.Requested(long first, var requests) -> onSaved(free, first, requests, to);
                            case Receipt.Outdated _ when triesLeft > 1 -> judge(from, to, triesLeft - 1);
                            case Receipt.Objected _
                            when triesLeft > 1 ->
                                refuseGuarded(free, premise, receipt)
                                        .thenCompose(
                                                any -> any ? judge(from, to, triesLeft - 1) : fail(from, to, receipt));
                            default -> fail(from, to, receipt);
                        },
                        executor);
    }

    /** The ledger objects to a whole batch if some of its rows cannot wait for their approval. False if it has no such row. */
    private CompletableFuture<Boolean> refuseGuarded(List<Integer> offered, Precondition premise, Receipt objection) {
        return service.results()
                .imports()
                .guardedAmong(rowsAt(offered), premise)
                .thenApplyAsync(
                        read -> {
                            var guarded =
                                    read instanceof Read.Found<List<Integer>>(var found) ? found : List.<Integer>of();
                            guarded.forEach(i -> fates.set(offered.get(i), new Fate.Failed(objection)));
                            return !guarded.isEmpty();
                        },
                        executor);
    }

    /** Without a view, even a removal conflicts with an earlier removal. */
    private Precondition preconditionAt(long readAt) {
        return view.isStated()
                ? Conflicts.unchangedSince(readAt, events)
                : Precondition.at(readAt, new Precondition.Thing.Removed());
    }

    private CompletableFuture<Result> onSaved(
            List<Integer> saved, long first, List<ApprovalRequest> requests, int next) {
        IntStream.range(0, saved.size()).forEach(i -> fates.set(saved.get(i), new Fate.Saved(first + i)));
        requests.forEach(
                request -> fates.set(saved.get((int) (request.position() - first)), new Fate.Requested(request)));
        through = first + saved.size() - 1;
        view = view.withOwn(first, through);
        return saveFrom(next);
    }

    /** No later part is tried, so no row overtakes an earlier one. */
    private CompletableFuture<Result> fail(int from, int to, Receipt receipt) {
        freeAmong(from, to).forEach(i -> fates.set(i, new Fate.Failed(receipt)));
        return result();
    }

    private List<Integer> freeAmong(int from, int to) {
        return IntStream.range(from, to)
                .filter(i -> fates.get(i).equals(NOT_TRIED))
                .boxed()
                .toList();
    }

    private CompletableFuture<Result> result() {
        return CompletableFuture.completedFuture(new Result(List.copyOf(fates), through));
    }

    private List<Event> rowsAt(List<Integer> indexes) {
        return indexes.stream().map(events::get).toList();
    }
}
