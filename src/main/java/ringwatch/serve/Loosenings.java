package ringwatch.serve;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Precondition;
import ringwatch.pipeline.ingest.Author;
import ringwatch.serve.casework.AccountStanding;
import ringwatch.serve.casework.Viewpoint;
import ringwatch.serve.query.Read;

/**
 * The rows of reference data that would lift an account's protection over a note. Such data comes from no page, so its sender counts
 * as having read none. Under second approvals no row is barred, since the second name is shown the standing and answers for it.
 *
 * @param barred each with its cause
 * @param premise keeps the other rows unwarned until they are saved
 */
public record Loosenings(Map<Event, String> barred, Precondition premise) {
    public static CompletableFuture<Read<Loosenings>> among(
            Service service, List<Event> rows, Author author, Executor executor) {
        var loosening = rows.stream()
                .flatMap(row ->
                        row instanceof Event.Flagged flag && flag.loosens() && flag.flag() != Flag.EXEMPT_IDENTIFIER
                                ? Stream.of(flag)
                                : Stream.empty())
                .toList();
        if (loosening.isEmpty() || service.rules().hasSecondApprovals()) {
            return CompletableFuture.completedFuture(new Read.Found<>(new Loosenings(Map.of(), Precondition.NONE)));
        }
        var sender = service.lastKnownGrant(author.tokenHash()).map(Grant::name).orElse(author.tokenHash());
        return service.loosenedBy(loosening)
                .thenApplyAsync(
                        read -> read instanceof Read.Found<Map<Event.Flagged, AccountStanding>>(var standings)
                                ? new Read.Found<>(of(loosening, standings, Viewpoint.blind(sender)))
                                : new Read.Unavailable<>("The accounts' notes cannot be read"),
                        executor);
    }

    private static Loosenings of(
            List<Event.Flagged> rows, Map<Event.Flagged, AccountStanding> standings, Viewpoint view) {
        var barred = new HashMap<Event, String>();
        var premises = new ArrayList<Precondition>();
        for (var row : rows) {
            var standing = standings.get(row);
            if (standing != null) {
                view.missed(standing.bearings(), Action.Verb.UNFLAG_MULE)
                        .ifPresentOrElse(
                                cause -> barred.put(row, cause + " with an action on the account"),
                                () -> premises.add(standing.precondition()));
            }
        }
        return new Loosenings(barred, Precondition.allOf(premises));
    }
}
