package ringwatch.tools.dataset;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.input.ImportChunk;
import ringwatch.base.model.Event;
import ringwatch.base.wire.Codec;
import ringwatch.client.Call;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import tools.jackson.databind.JsonNode;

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
    private static final int MAX_AHEAD = 4 * ChunkWindow.WIDEST;

    private static final Codec<ImportChunk> CODEC = Codec.of(ImportChunk.class);
    private static final Hasher64 HASH = Hashing.komihash5_0();

    /**
     * A chunk that the cluster has.
     *
     * @param earlier an earlier run saved it
     * @param conflicts the indexes of events that were left out, because other transfers have their ids
     * @param overtaken those that were left out, because others have changed their things since the import began
     */
    public record Loaded(List<Event> events, boolean earlier, List<Integer> conflicts, List<Integer> overtaken) {}

    private record LeftOut(List<Integer> conflicts, List<Integer> overtaken) {
        static final LeftOut NONE = new LeftOut(List.of(), List.of());
    }

    /** A chunk's events, and who hears once they are saved. */
    record Part(List<Event> events, Consumer<Loaded> whenLoaded) {}

    private record Prepared(int number, Part part, byte[] body, long[] keys) {}

    private record UnderWay(Prepared chunk, CompletableFuture<LeftOut> leftOut) {}

    private final RingwatchClient client;
    private final String digest;
    private final String path;
    private final Set<Integer> savedEarlier;
    private final boolean wasBegun;

    /** These are the chunks that an earlier release's import has left. */
    private final boolean isRemainder;

    /** The chunks that are saved under another digest. */
    private final Set<Integer> inherited;

    /** A run that was cut short may not have heard the conflicts of its last chunks. Sending them again tells. */
    private final int askAgainFrom;

    private final Deque<CompletableFuture<Prepared>> preparing = new ArrayDeque<>();
    private final Deque<UnderWay> underWay = new ArrayDeque<>();
    private final LongOpenHashSet keysUnderWay = new LongOpenHashSet();
    private final ChunkWindow window = new ChunkWindow();
    private int nextNumber;

    /** Equal digests, SHA-256 in hex, must mean equal sequences of events. */
    public ChunkLoader(RingwatchClient client, String digest) {
        this(client, digest, false, Set.of());
    }

    private ChunkLoader(RingwatchClient client, String digest, boolean isRemainder, Set<Integer> inherited) {
        this.client = client;
        this.digest = digest;
        this.isRemainder = isRemainder;
        this.inherited = inherited;
        path = "/v1/imports/" + Call.encode(digest);
        var file = client.get(path).join();
        savedEarlier = Stream.concat(inherited.stream(), numbers(file, "chunks").stream())
                .collect(Collectors.toUnmodifiableSet());
        wasBegun = file.json().has("began");
        askAgainFrom = savedEarlier.stream().max(Integer::compare).orElse(0) - MAX_AHEAD;
    }

    /**
     * For reference data. What an earlier release's import has left goes under a digest of its own, so that each later run can
     * tell it apart. That is the whole file if the import {@code brokeOffBefore} it.
     */
    ChunkLoader apartFromEarlierRelease(boolean brokeOffBefore) {
        if (wasBegun) {
            return this;
        }
        var remainder = new ChunkLoader(client, digest + "-left", true, savedEarlier);
        return brokeOffBefore || remainder.wasBegun || !savedEarlier.isEmpty() ? remainder : this;
    }

    boolean isRemainder() {
        return isRemainder;
    }

    boolean wasBegun() {
        return wasBegun;
    }

    Set<Integer> savedByEarlierRelease() {
        return inherited;
    }

    /** The position above which a run that starts now is to undo nothing. */
    static long position(RingwatchClient client) {
        return client.get("/v1/imports")
                .join()
                .orThrow()
                .json()
                .required("position")
                .asLong();
    }

    /**
     * From now on the cluster lets no row undo a change above a position: this one, or that of an earlier run. Gives which.
     * Where an earlier release began is not known.
     */
    long begin(long position) {
        return post("/begin?position=" + (isRemainder ? 0 : position))
                .json()
                .required("began")
                .asLong();
    }

    /** Once every chunk is saved. */
    void end() {
        post("/end");
    }

    /** Finds what these chunks would set back. They must have been {@linkplain #begin begun}. */
    StaleRows staleRows() {
        return new StaleRows(client, path + "/compare");
    }

    private Reply post(String step) {
        return client.call(Call.post(path + step, Call.JSON, new byte[0]).asRepeatable())
                .join()
                .orThrow();
    }

    /** The numbers of the chunks that were saved when this loader was made. */
    Set<Integer> savedEarlier() {
        return savedEarlier;
    }

    /**
     * Returns when so many chunks are saved. Each is made on any thread, unless an earlier run saved it and heard of it: then
     * it counts as having no events. The listener hears of each chunk in order, on the calling thread.
     */
    public void load(int chunks, IntFunction<List<Event>> chunk, Consumer<Loaded> listener) {
        IntStream.range(0, chunks)
                .forEach(number -> add(() -> new Part(isSettled(number) ? List.of() : chunk.apply(number), listener)));
        finish();
    }

    /** Takes the next chunk, which is made on another thread. Waits while too many are unfinished. */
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
        return inherited.contains(number) || (savedEarlier.contains(number) && number < askAgainFrom);
    }

    private Prepared prepare(int number, Part part) {
        if (isSettled(number) || part.events().isEmpty()) {
            return new Prepared(number, part, new byte[0], new long[0]);
        }
        var keys = new LongOpenHashSet(part.events().size());
        part.events().forEach(event -> keys.add(key(event)));
        return new Prepared(number, part, CODEC.encode(new ImportChunk(part.events())), keys.toLongArray());
    }

    private void send(Prepared chunk) {
        while (underWay.size() >= MAX_AHEAD
                || (!underWay.isEmpty() && underWay.getFirst().leftOut().isDone())) {
            settleOldest();
        }
        for (long key : chunk.keys()) {
            while (!keysUnderWay.add(key)) {
                settleOldest();
            }
        }
        underWay.add(new UnderWay(
                chunk, chunk.body().length == 0 ? CompletableFuture.completedFuture(LeftOut.NONE) : put(chunk)));
    }

    private CompletableFuture<LeftOut> put(Prepared chunk) {
        window.take();
        long sentNanos = System.nanoTime();
        return client.call(Call.put(path + "/" + chunk.number(), "application/octet-stream", chunk.body()))
                .whenComplete((_, _) -> window.onAnswered(System.nanoTime() - sentNanos))
                .thenApply(reply -> new LeftOut(numbers(reply, "conflicts"), numbers(reply, "overtaken")));
    }

    private void settleOldest() {
        var oldest = underWay.removeFirst();
        var leftOut = oldest.leftOut().join();
        var chunk = oldest.chunk();
        Arrays.stream(chunk.keys()).forEach(keysUnderWay::remove);
        chunk.part()
                .whenLoaded()
                .accept(new Loaded(
                        chunk.part().events(),
                        savedEarlier.contains(chunk.number()),
                        leftOut.conflicts,
                        leftOut.overtaken));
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
            case Event.Live _,
                    Event.RulesChanged _,
                    Event.TokenGranted _,
                    Event.TokenRevoked _,
                    Event.Acted _,
                    Event.Condition _,
                    Event.ImportBegan _,
                    Event.ImportEnded _,
                    Event.Traced _,
                    Event.RetentionChanged _,
                    Event.Forgot _ ->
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
