package ringwatch.serve.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Row;
import ringwatch.serve.Service;
import ringwatch.serve.casework.Casework;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.TransferFile;
import ringwatch.serve.query.Read;

/** How long a caller waits for a resolution, by the header {@code Prefer: wait=N} of RFC 7240. It counts from the request's arrival. */
record Patience(Service service, Call call, int seconds) {
    private static final String HEADER = "Prefer";
    private static final int MAX_SECONDS = 10;
    private static final Pattern WAIT = Pattern.compile("(?i)(?:^|,)\\s*wait\\s*(?:=\\s*\"?([^,;\"]*)|(?=[,;]|$))");

    /** Null if she states none. Other preferences are passed over, as the RFC asks. */
    static @Nullable Patience of(Service service, Call call) {
        var headers = call.request().headers();
        if (!headers.contains(HEADER)) {
            return null;
        }
        var all = String.join(",", headers.getAll(HEADER));
        var wait = WAIT.matcher(all);
        if (!wait.find()) {
            return null;
        } else if (wait.group(1) == null || !wait.group(1).strip().matches("[0-9]{1,9}")) {
            throw new BadInput(HEADER, all, "wait= and a whole number of seconds");
        }
        return new Patience(
                service,
                call,
                Math.min(MAX_SECONDS, Integer.parseInt(wait.group(1).strip())));
    }

    /** For a transfer that was waiting when it was read just now. */
    CompletionStage<Boolean> outlast(TransferFile waiting) {
        return call.after(await(List.of(waiting.position())), _ -> true);
    }

    /** The resolutions of these timeouts by their positions, once all have one or the time is up. It never fails: their rows stand. */
    CompletionStage<Map<Long, History.Entry>> resolutionsOf(List<Row> timeouts) {
        var waits = service.casework().waits();
        var old = timeouts.stream()
                .filter(row -> !waits.knowsAllOf(row.position()))
                .map(Row::id)
                .distinct()
                .toList();
        CompletableFuture<List<TransferFile>> ended = old.isEmpty()
                ? completedFuture(List.of())
                : service.casework()
                        .files(old)
                        .thenApply(read -> read instanceof Read.Found<Casework.Files>(var files)
                                ? files.items().stream()
                                        .filter(file -> file.wasStopped() && !file.isWaiting())
                                        .toList()
                                : List.of());
        return ended.thenComposeAsync(
                files -> {
                    var resolutions = new HashMap<Long, History.Entry>();
                    var open =
                            new HashSet<>(timeouts.stream().map(Row::position).toList());
                    for (var file : files) {
                        open.remove(file.position());
                        file.history().resolution().ifPresent(entry -> resolutions.put(file.position(), entry));
                    }
                    return call.after(await(List.copyOf(open)), later -> {
                        resolutions.putAll(later);
                        return resolutions;
                    });
                },
                call.executor());
    }

    private CompletableFuture<Map<Long, History.Entry>> await(List<Long> positions) {
        long leftNanos = call.arrivedNanos() + Nanos.seconds(seconds) - System.nanoTime();
        return service.casework().waits().await(positions, Math.max(0, leftNanos));
    }
}
