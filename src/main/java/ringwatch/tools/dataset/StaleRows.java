package ringwatch.tools.dataset;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import ringwatch.base.input.ImportChunk;
import ringwatch.base.model.Event;
import ringwatch.base.wire.Codec;
import ringwatch.client.Call;
import ringwatch.client.RingwatchClient;

/** Finds each thing whose last row in a file the cluster picks out. Owned by the calling thread. */
final class StaleRows {
    private static final int CHUNKS_AT_ONCE = 8;
    private static final Codec<ImportChunk> CODEC = Codec.of(ImportChunk.class);

    record LastRow(Event event, long line) {}

    private record Compared(Parsed rows, Set<Integer> picked) {}

    private final RingwatchClient client;
    private final String path;
    private final Deque<CompletableFuture<Compared>> underWay = new ArrayDeque<>();
    private final Map<Event, LastRow> subjects = new LinkedHashMap<>();

    StaleRows(RingwatchClient client, String path) {
        this.client = client;
        this.path = path;
    }

    /** Finds all that is not as the file has it. */
    static StaleRows notInForce(RingwatchClient client) {
        return new StaleRows(client, "/v1/imports");
    }

    /** Takes the file's next chunk, which is made on another thread. */
    void add(Supplier<Parsed> chunk) {
        underWay.add(CompletableFuture.supplyAsync(chunk).thenCompose(this::compare));
        if (underWay.size() > CHUNKS_AT_ONCE) {
            settleOldest();
        }
    }

    /** Gives the {@linkplain #subjectOf subjects}, each with its last row. */
    Map<Event, LastRow> finish() {
        while (!underWay.isEmpty()) {
            settleOldest();
        }
        return subjects;
    }

    /** Equal for the events that replace each other. */
    static Event subjectOf(Event event) {
        return switch (event) {
            case Event.Account row -> new Event.Account(row.account(), null, null, null);
            case Event.Identifier link -> new Event.Identifier(link.customer(), link.identifier(), false);
            case Event.Flagged flag -> new Event.Flagged(flag.subject(), flag.flag(), false);
            case Event.HighRisk risk -> new Event.HighRisk(risk.country(), false);
            case Event.Payment _, Event.Numbered _, Event.Setting _, Event.Access _, Event.Handling _, Event.Upkeep _ ->
                event;
        };
    }

    /** The indexes of those that the cluster picks out of one chunk. */
    CompletableFuture<Set<Integer>> among(List<Event> rows) {
        var call = Call.post(path, "application/octet-stream", CODEC.encode(new ImportChunk(rows)));
        return client.call(call.asRepeatable()).thenApply(reply -> Set.copyOf(ChunkLoader.numbers(reply, "rows")));
    }

    /** Those that the cluster picks out of any number. */
    Set<LastRow> pick(List<LastRow> rows) {
        return rows.stream()
                .gather(Gatherers.windowFixed(TableImport.ROWS_AGAIN))
                .flatMap(some -> among(some.stream().map(LastRow::event).toList()).join().stream()
                        .map(some::get))
                .collect(Collectors.toSet());
    }

    private CompletableFuture<Compared> compare(Parsed rows) {
        return among(rows.events()).thenApply(picked -> new Compared(rows, picked));
    }

    private void settleOldest() {
        var chunk = underWay.removeFirst().join();
        for (int i = 0; i < chunk.rows.events().size(); i++) {
            var event = chunk.rows.events().get(i);
            if (chunk.picked.contains(i)) {
                subjects.put(
                        subjectOf(event), new LastRow(event, chunk.rows.lines().get(i)));
            } else if (!subjects.isEmpty()) {
                subjects.remove(subjectOf(event));
            }
        }
    }
}
