package ringwatch.tools.dataset;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import ringwatch.base.input.ImportChunk;
import ringwatch.base.model.Event;
import ringwatch.base.wire.Codec;
import ringwatch.client.Call;
import ringwatch.client.RingwatchClient;

/**
 * Finds what a file would set back: each thing whose last row the cluster once had, and has since had changed or removed.
 * Such a row may be left over from an older export, or be news, and its bytes do not tell. Owned by the calling thread.
 */
final class StaleRows {
    private static final int CHUNKS_AT_ONCE = 8;
    private static final Codec<ImportChunk> CODEC = Codec.of(ImportChunk.class);

    private record Compared(List<Event> events, Set<Integer> replaced) {}

    private final RingwatchClient client;
    private final Deque<CompletableFuture<Compared>> underWay = new ArrayDeque<>();
    private final Map<Event, Event> subjects = new LinkedHashMap<>();

    StaleRows(RingwatchClient client) {
        this.client = client;
    }

    /** Takes the file's next chunk, which is made on another thread. */
    void add(Supplier<List<Event>> chunk) {
        underWay.add(CompletableFuture.supplyAsync(chunk).thenCompose(this::compare));
        if (underWay.size() > CHUNKS_AT_ONCE) {
            settleOldest();
        }
    }

    /** Gives the {@linkplain #subjectOf subjects} that the file would set back, each with its last row. */
    Map<Event, Event> finish() {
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
            default -> event;
        };
    }

    private CompletableFuture<Compared> compare(List<Event> events) {
        var call = Call.post("/v1/imports", "application/octet-stream", CODEC.encode(new ImportChunk(events)));
        return client.call(call.asRepeatable())
                .thenApply(reply -> new Compared(events, Set.copyOf(ChunkLoader.numbers(reply, "replaced"))));
    }

    private void settleOldest() {
        var chunk = underWay.removeFirst().join();
        for (int i = 0; i < chunk.events.size(); i++) {
            if (chunk.replaced.contains(i)) {
                subjects.put(subjectOf(chunk.events.get(i)), chunk.events.get(i));
            } else if (!subjects.isEmpty()) {
                subjects.remove(subjectOf(chunk.events.get(i)));
            }
        }
    }
}
