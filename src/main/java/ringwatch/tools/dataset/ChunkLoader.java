package ringwatch.tools.dataset;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import ringwatch.base.input.ImportChunk;
import ringwatch.base.model.Event;
import ringwatch.base.wire.Codec;
import ringwatch.client.Call;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.Replies;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Loads one sequence of history and reference events, as numbered chunks that the cluster takes once each.
 *
 * <p>Chunks are prepared on all cores and many travel at once, so they are saved in any order. That matters only between
 * events about the same thing, so a chunk waits until no earlier one that shares a key with it is under way. The result
 * is that of loading in order, also when a run is cut short and repeated. Owned by the calling thread.
 */
public final class ChunkLoader {
    public static final int CHUNK_EVENTS = 2000;

    private static final int MAX_PREPARING = 16;

    /** How far the newest chunk may be ahead of the oldest unanswered one, so that one slow answer holds up no others. */
    private static final int MAX_AHEAD = 2 * ChunkWindow.WIDEST;

    /** A chunk's rows take up to this much of the heap until it is answered. */
    private static final int CHUNK_HEAP_BYTES = 1 << 20;

    private static final int AHEAD = Math.clamp(Runtime.getRuntime().maxMemory() / 2 / CHUNK_HEAP_BYTES, 64, MAX_AHEAD);

    private static final Codec<ImportChunk> CODEC = Codec.of(ImportChunk.class);
    private static final Hasher64 HASH = Hashing.komihash5_0();

    /**
     * A chunk that the cluster has.
     *
     * @param earlier a run before this one saved it
     * @param isNew this very request saved it. Any other may have left some of its reference data out
     * @param conflicts the indexes of the transfers that are not stored
     * @param absent those of them whose ids are free. Other transfers have the ids of the rest
     * @param overtaken the indexes of the other rows that were left out
     * @param guarded those of them that need a second approval, or that a note bars. Others have changed the things of the rest since the import began
     */
    public record Loaded(
            boolean earlier,
            boolean isNew,
            List<Integer> conflicts,
            Set<Integer> absent,
            List<Integer> overtaken,
            Set<Integer> guarded) {
        static Loaded notSent(boolean earlier) {
            return new Loaded(earlier, false, List.of(), Set.of(), List.of(), Set.of());
        }

        /** A node of release 0.2.0 gives no {@code new}, {@code absent} or {@code guarded}. */
        static Loaded of(Reply reply, boolean earlier) {
            var json = reply.orThrow().json();
            return new Loaded(
                    earlier,
                    json.path("new").asBoolean(false),
                    numbers(reply, "conflicts"),
                    json.has("absent") ? Set.copyOf(numbers(reply, "absent")) : Set.of(),
                    numbers(reply, "overtaken"),
                    json.has("guarded") ? Set.copyOf(numbers(reply, "guarded")) : Set.of());
        }
    }

    /** A chunk's events, and who hears once they are saved. */
    record Part(List<Event> events, Consumer<Loaded> whenLoaded) {}

    record Beginning(long position, String dialect) {}

    /** It has let go of the events, which the collector would copy again and again while the chunk is under way. */
    private record Prepared(int number, Consumer<Loaded> whenLoaded, byte[] body, long[] keys) {}

    private record UnderWay(Prepared chunk, CompletableFuture<Loaded> loaded) {}

    private final RingwatchClient client;
    private final Deque<CompletableFuture<Prepared>> preparing = new ArrayDeque<>();
    private final Deque<UnderWay> underWay = new ArrayDeque<>();
    private final LongOpenHashSet keysUnderWay = new LongOpenHashSet();
    private final ChunkWindow window = new ChunkWindow();
    private String query = "";
    private SavedChunks saved;
    private IntUnaryOperator numberInFile = number -> number;
    private int nextNumber;

    /** Equal digests, SHA-256 in hex, must mean equal sequences of events. */
    public ChunkLoader(RingwatchClient client, String digest) {
        this(client, SavedChunks.ask(client, digest));
    }

    ChunkLoader(RingwatchClient client, SavedChunks saved) {
        this.client = client;
        this.saved = saved;
    }

    /** What the feed of changes is to call the file. */
    ChunkLoader named(String fileName) {
        query = "?name=" + Call.encode(fileName);
        return this;
    }

    /** Before all else: this is one of several loaders that take a file's chunks in turns. It numbers its own from 0. */
    public void loadOnly(long first, int step) {
        saved = saved.every(first, step);
        numberInFile = number -> Math.toIntExact(first + (long) number * step);
    }

    /** The position above which a run that starts now is to undo nothing. */
    public static long position(RingwatchClient client) {
        return Replies.jsonOf(client.get("/v1/imports")).required("position").asLong();
    }

    /** From now on the cluster lets no row undo a change above a position. An earlier run's position and dialect stand. */
    Beginning begin(long position, String dialect) {
        var json =
                post("/begin?position=" + position, Map.of("dialect", dialect)).json();
        return new Beginning(
                json.required("began").asLong(), json.path("dialect").asString(""));
    }

    /** Once every chunk is saved. */
    void end() {
        post("/end", Map.of());
    }

    /** Finds what these chunks would set back. They must have been {@linkplain #begin begun}. */
    StaleRows staleRows() {
        return new StaleRows(client, saved.path() + "/compare");
    }

    /** Likewise, what others have changed since then. */
    StaleRows changedRows() {
        return new StaleRows(client, saved.path() + "/changed");
    }

    private Reply post(String step, Map<String, String> body) {
        var call = Call.post(saved.path() + step, Call.JSON, JsonMapper.shared().writeValueAsBytes(body));
        return client.call(call.asRepeatable()).join().orThrow();
    }

    static Call put(SavedChunks under, int number, String query, byte[] chunk) {
        return Call.put(under.path() + "/" + number + query, "application/octet-stream", chunk);
    }

    /**
     * Returns when so many chunks are saved. Each is made on any thread, unless an earlier run saved it and heard of it: then
     * it counts as having no events. The listener hears of each chunk in order, on the calling thread. It must end the run at
     * the first conflict, since only then does a much later chunk prove that this one had none.
     */
    public void load(int chunks, IntFunction<List<Event>> chunk, Consumer<Loaded> listener) {
        IntStream.range(0, chunks)
                .forEach(number -> add(() -> new Part(isSettled(number) ? List.of() : chunk.apply(number), listener)));
        finish();
    }

    /** The same for reference data, which then undoes nothing that others have changed since the first run began. */
    public void loadReferenceData(int chunks, IntFunction<List<Event>> chunk, Consumer<Loaded> listener) {
        var _ = begin(position(client), "");
        load(chunks, chunk, listener);
        end();
    }

    /** Takes the next chunk, which is made on another thread, and sent even if it was saved before. Waits while too many are unfinished. */
    void add(Supplier<Part> part) {
        int number = nextNumber++;
        preparing.add(CompletableFuture.supplyAsync(() -> prepare(number, part.get())));
        while (preparing.size() > MAX_PREPARING
                || (!preparing.isEmpty() && preparing.getFirst().isDone())) {
            send(preparing.removeFirst().join());
        }
    }

    void finish() {
        while (!preparing.isEmpty()) {
            send(preparing.removeFirst().join());
        }
        while (!underWay.isEmpty()) {
            settleOldest();
        }
    }

    private boolean isSettled(int number) {
        return saved.numbers().contains(number) && number < saved.numbers().last() - MAX_AHEAD;
    }

    private Prepared prepare(int number, Part part) {
        if (part.events().isEmpty()) {
            return new Prepared(number, part.whenLoaded(), new byte[0], new long[0]);
        }
        var keys = new LongOpenHashSet(part.events().size());
        part.events().forEach(event -> keys.add(key(event)));
        return new Prepared(
                number, part.whenLoaded(), CODEC.encode(new ImportChunk(part.events())), keys.toLongArray());
    }

    private void send(Prepared chunk) {
        while (underWay.size() >= AHEAD
                || (!underWay.isEmpty() && underWay.getFirst().loaded().isDone())) {
            settleOldest();
        }
        for (long key : chunk.keys()) {
            while (!keysUnderWay.add(key)) {
                settleOldest();
            }
        }
        underWay.add(new UnderWay(chunk, put(chunk)));
    }

    private CompletableFuture<Loaded> put(Prepared chunk) {
        boolean earlier = saved.numbers().contains(chunk.number());
        if (chunk.body().length == 0) {
            return CompletableFuture.completedFuture(Loaded.notSent(earlier));
        }
        window.take();
        long sentNanos = System.nanoTime();
        return client.call(put(saved, numberInFile.applyAsInt(chunk.number()), query, chunk.body()))
                .whenComplete((_, _) -> window.onAnswered(System.nanoTime() - sentNanos))
                .thenApply(reply -> Loaded.of(reply, earlier));
    }

    private void settleOldest() {
        var oldest = underWay.removeFirst();
        var loaded = oldest.loaded().join();
        var chunk = oldest.chunk();
        Arrays.stream(chunk.keys()).forEach(keysUnderWay::remove);
        chunk.whenLoaded().accept(loaded);
    }

    /** Equal for events whose order matters. A chance collision only costs a wait. */
    private static long key(Event event) {
        return switch (event) {
            case Event.History history ->
                HASH.hashBytesToLong(history.transfer().id().packed());
            case Event.Account account -> HASH.hashBytesToLong(account.account().packed());
            case Event.Identifier link ->
                31 * HASH.hashBytesToLong(link.customer().packed())
                        + HASH.hashBytesToLong(link.identifier().packed());
            case Event.Flagged flag -> HASH.hashBytesToLong(flag.subject().packed());
            case Event.HighRisk risk -> HASH.hashCharsToLong(risk.country());
            case Event.Live _, Event.Numbered _, Event.Setting _, Event.Access _, Event.Handling _, Event.Upkeep _ ->
                throw new IllegalArgumentException("Only history and reference data can be imported");
        };
    }

    static List<Integer> numbers(Reply reply, String field) {
        return reply.orThrow()
                .json()
                .required(field)
                .valueStream()
                .map(JsonNode::asInt)
                .toList();
    }
}
