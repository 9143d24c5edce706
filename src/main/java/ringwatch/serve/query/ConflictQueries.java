package ringwatch.serve.query;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import ringwatch.base.model.Conflict;
import ringwatch.base.model.Event;
import ringwatch.base.model.SenderView;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.store.reference.RowHistory;

/** Finds {@link Conflicts} of any age: those of reference data on the shards, and those of settings in the ledger. */
public final class ConflictQueries {
    /** The answer has, for each row, the position of the change that it would undo, or 0. */
    @WireId(524)
    record Undone(List<Event> rows, SenderView view, long position) implements Question.Query<long[]> {}

    private final RowHistory history;
    private final Inquiries inquiries;

    public ConflictQueries(RowHistory history, Inquiries inquiries) {
        this.history = history;
        this.inquiries = inquiries;
    }

    public static void serve(RowHistory history, Answers answers) {
        answers.serve(
                Undone.class,
                long[].class,
                (_, q) -> q.rows.stream()
                        .mapToLong(row -> history.lastConflict(row, q.view, q.position))
                        .toArray());
    }

    CompletableFuture<Read<Conflicts>> find(List<Event> events, SenderView view) {
        var distinct = events.stream().distinct().toList();
        var rows = distinct.stream().filter(ConflictQueries::isOnAShard).toList();
        var settings = distinct.stream().filter(event -> !isOnAShard(event)).toList();
        return rows.isEmpty()
                ? inquiries.ofLedger(ledger -> ofSettings(ledger, settings, view))
                : inquiries.<Conflicts, Conflicts>ofShards(
                        ledger -> ofSettings(ledger, settings, view),
                        found -> (_, reads, done) -> addRows(found, rows, view, reads, done));
    }

    private static boolean isOnAShard(Event event) {
        return event.isReferenceData() || event instanceof Event.Numbered;
    }

    private static Conflicts ofSettings(Ledger ledger, List<Event> events, SenderView view) {
        var found = new HashMap<Event, Conflict>();
        for (var event : events) {
            ledger.settings()
                    .conflictOf(event, view.through())
                    .or(() -> ledger.settings()
                            .otherHalfOfExpiry(event)
                            .filter(other -> view.isStated() && other.position() > view.through()))
                    .ifPresent(conflict -> found.put(event, conflict));
        }
        return new Conflicts(ledger.lastPosition(), found);
    }

    private void addRows(
            Conflicts found, List<Event> rows, SenderView view, Reads reads, Consumer<Read<Conflicts>> done) {
        int[] missing = {rows.size()};
        reads.<long[]>askGroups(
                rows.stream().mapToInt(history::shardOf).toArray(),
                items -> new Undone(Arrays.stream(items).mapToObj(rows::get).toList(), view, found.readAt()),
                (items, positions) -> {
                    for (int i = 0; i < items.length; i++) {
                        if (positions[i] > 0) {
                            var row = rows.get(items[i]);
                            found.byEvent().put(row, new Conflict(thingOf(row), positions[i]));
                        }
                    }
                    missing[0] -= items.length;
                    if (missing[0] == 0) {
                        done.accept(new Read.Found<>(found));
                    }
                });
    }

    private static String thingOf(Event row) {
        return switch (row) {
            case Event.Account _ -> "this account's row";
            case Event.Identifier _ -> "this identifier";
            case Event.Flagged _ -> "this flag";
            case Event.HighRisk _ -> "this country";
            case Event.Numbered _ -> "this numbering";
            case Event.Payment _, Event.Setting _, Event.Access _, Event.Handling _, Event.Upkeep _ -> "this row";
        };
    }
}
