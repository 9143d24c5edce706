package ringwatch.serve.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import ringwatch.base.model.Event;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.SenderView;
import ringwatch.serve.Service;
import ringwatch.serve.casework.Premises.Premise;
import ringwatch.serve.casework.TransferFile;
import ringwatch.serve.query.Conflicts;

/**
 * The reference data that the alerts of some waiting transfers rest on, and that has changed since the transfer. A page shows it,
 * and a rejection must have seen it.
 *
 * @param precondition keeps this true until an action is saved
 */
record WithdrawnEvidence(List<Change> changes, Precondition precondition) {
    record Change(Premise premise, long position) {}

    static CompletionStage<WithdrawnEvidence> read(Service service, Call call, List<TransferFile> files) {
        var waiting = files.stream().filter(TransferFile::isWaiting).toList();
        if (waiting.isEmpty()) {
            return CompletableFuture.completedFuture(new WithdrawnEvidence(List.of(), Precondition.NONE));
        }
        var view = SenderView.at(
                waiting.stream().mapToLong(TransferFile::position).min().orElseThrow());
        return call.read(service.casework().premisesOf(waiting), premises -> premises)
                .thenCompose(premises -> {
                    var rows = premises.stream().map(Premise::row).distinct().toList();
                    var things = rows.stream()
                            .<Precondition.Thing>map(Precondition.Thing.Row::new)
                            .toList();
                    return call.read(
                            service.results().conflicts(rows, view),
                            found -> new WithdrawnEvidence(
                                    changes(premises, found), new Precondition(found.readAt(), things)));
                });
    }

    private static List<Change> changes(List<Premise> premises, Conflicts conflicts) {
        return premises.stream()
                .flatMap(premise ->
                        conflicts.of(premise.row()).map(last -> new Change(premise, last.position())).stream())
                .filter(change -> change.position > change.premise.transferPosition())
                .toList();
    }

    List<String> inWordsFor(TransferFile file) {
        return changes.stream()
                .filter(change -> change.premise.transferPosition() == file.position())
                .map(change -> inWords(change.premise.row()))
                .distinct()
                .toList();
    }

    /** It may have been changed back, so this does not say how it stands. */
    private static String inWords(Event row) {
        return switch (row) {
            case Event.Account account -> "The row of " + account.account() + " has been changed since";
            case Event.Identifier link ->
                "Whether " + link.customer() + " holds " + link.identifier() + " has been changed since";
            case Event.Flagged exemption -> "The exemption of " + exemption.subject() + " has been changed since";
            case Event.HighRisk risk -> "The high-risk listing of " + risk.country() + " has been changed since";
            case Event.Payment _, Event.Numbered _, Event.Setting _, Event.Access _, Event.Handling _, Event.Upkeep _ ->
                throw new IllegalArgumentException("No alert rests on " + row);
        };
    }
}
