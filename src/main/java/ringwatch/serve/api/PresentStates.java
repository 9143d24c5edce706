package ringwatch.serve.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.model.Row;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.serve.Service;
import ringwatch.serve.casework.Casework;
import ringwatch.serve.casework.TransferFile;
import ringwatch.serve.query.Read;

/**
 * What has become of a request's resends since their decisions. A row alone would have a switch pay what has been rejected since.
 *
 * @param outcomes the request's, but unknown for each resend whose state could not be read
 * @param ended by their positions, those that have a resolution or an outcome
 */
record PresentStates(List<Outcome> outcomes, Map<Long, TransferFile> ended) {
    private static final int IDS_OF_A_READ = 2000;

    static boolean areNeededFor(List<Outcome> outcomes) {
        for (var outcome : outcomes) {
            if (outcome instanceof Outcome.Decided decided && decided.isResend()) {
                return true;
            }
        }
        return false;
    }

    /** Most resends follow within seconds, and then the log alone shows that nothing has happened. It never fails. */
    static CompletableFuture<PresentStates> read(Service service, List<Outcome> outcomes, Executor executor) {
        var resends =
                outcomes.stream().flatMap(PresentStates::rowIfResent).distinct().toList();

        var files = new HashMap<Long, TransferFile>();
        return service.mayHaveEnded(resends)
                .thenCompose(read -> {
                    if (!(read instanceof Read.Found<List<Row>>(var doubtful))) {
                        return completedFuture(resends);
                    }
                    return readFiles(service, doubtful, files).thenApply(_ -> doubtful);
                })
                .thenApplyAsync(doubtful -> of(outcomes, doubtful, files), executor);
    }

    private static CompletableFuture<Boolean> readFiles(Service service, List<Row> rows, Map<Long, TransferFile> into) {
        if (rows.isEmpty()) {
            return completedFuture(true);
        }
        var some = rows.subList(0, Math.min(rows.size(), IDS_OF_A_READ));
        return service.casework().files(some.stream().map(Row::id).toList()).thenCompose(read -> {
            if (!(read instanceof Read.Found<Casework.Files>(var found))) {
                return completedFuture(false);
            }
            found.items().forEach(file -> into.put(file.position(), file));
            return readFiles(service, rows.subList(some.size(), rows.size()), into);
        });
    }

    private static PresentStates of(List<Outcome> outcomes, List<Row> doubtful, Map<Long, TransferFile> files) {
        var unread = doubtful.stream()
                .map(Row::position)
                .filter(position -> !files.containsKey(position))
                .collect(Collectors.toSet());
        files.values()
                .removeIf(file -> file.history().resolution().isEmpty()
                        && file.outcomes().kind().isEmpty());
        return new PresentStates(
                outcomes.stream()
                        .map(each -> rowIfResent(each).anyMatch(row -> unread.contains(row.position()))
                                ? new Outcome.Unknown()
                                : each)
                        .toList(),
                files);
    }

    private static Stream<Row> rowIfResent(Outcome outcome) {
        return outcome instanceof Outcome.Decided(Row row, boolean isResend) && isResend
                ? Stream.of(row)
                : Stream.empty();
    }
}
