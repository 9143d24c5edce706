package ringwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.vertx.core.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.AdminAccess;

/**
 * Calls a cluster. Any thread may use it; futures complete on the client's own threads, which must not be blocked.
 *
 * <p>Calls go to the nodes in turn, but a node that answers transfers more slowly than the others gets fewer.
 * Up to eight single transfers that are submitted at the same moment share a turn. A call that is refused (429) is sent again after {@code Retry-After}. One that is
 * {@linkplain Call#repeatable repeatable} also goes to another node after 503, 504, a broken connection or a node's
 * silence. When {@link ClientSettings#retryFor} has passed, the last answer stands, or else {@link CallFailed}. But transfers that an attempt may have
 * saved end with 504. A change that an attempt may have saved never ends with 412, 429, 502, 503 or a proxy's 504, but with {@link CallFailed}.
 *
 * <p>A change undoes nothing that is saved after the answer that it names with {@link Call#after}, and then ends with 412. If it names
 * none, it ends with 428 rather than replace anything, unless the client is {@linkplain ClientSettings#overwriting overwriting}. To give a call up, cancel its future.
 */
public final class RingwatchClient implements AutoCloseable {
    private static final long FIRST_LANE_NANOS = MILLISECONDS.toNanos(500);

    private final ClientSettings settings;
    private final List<Lane> lanes;
    private final OpenCalls openCalls = new OpenCalls();
    private final ChangePositions positions = new ChangePositions(this::call);
    private final AtomicInteger turn = new AtomicInteger();
    private final LongAdder allRefusals = new LongAdder();

    /** All nodes of the cluster, as its admin. */
    public RingwatchClient(AdminAccess folder) {
        this(ClientSettings.of(folder));
    }

    public RingwatchClient(ClientSettings settings) {
        this(settings, HttpVersion.HTTP_2);
    }

    /** HTTP/1.1 carries only a few calls at once. */
    public RingwatchClient(ClientSettings settings, HttpVersion version) {
        this(settings, false, version);
    }

    private RingwatchClient(ClientSettings settings, boolean stays, HttpVersion version) {
        this(settings, stays, version, _ -> System::nanoTime);
    }

    /** Each node's silence is measured by its clock, in nanoseconds. */
    RingwatchClient(ClientSettings settings, boolean stays, HttpVersion version, Function<URI, LongSupplier> clocks) {
        this.settings = settings;
        var shares = new NodeWeights(settings.nodes().size(), System.nanoTime());
        lanes = Stream.generate(() -> Lane.started(settings, shares, allRefusals, stays, version, clocks))
                .limit(settings.threads())
                .toList();
    }

    /**
     * Keeps to one node until that refuses or fails. For one large request after another: a node learns how fast it can let
     * their lines in, and forgets that within a second.
     */
    public static RingwatchClient staying(ClientSettings settings) {
        return new RingwatchClient(settings, true, HttpVersion.HTTP_2);
    }

    /** Any call of the API. */
    public CompletableFuture<Reply> call(Call call) {
        return settings.overwrites() && call.lacksPosition() ? overwrite(call) : call(call, System.nanoTime());
    }

    CompletableFuture<Reply> overwrite(Call change) {
        return openCalls.start(() -> positions.send(change));
    }

    private CompletableFuture<Reply> call(Call given, long startNanos) {
        var call = given.bank() == null && settings.bank().isPresent()
                ? given.forBank(settings.bank().get())
                : given;
        var fault = call.fault(settings.token());
        if (fault.isPresent()) {
            return CompletableFuture.failedFuture(new CallFailed("The call was not sent, because " + fault.get()));
        }
        var lane = call.isSmallTransfer() ? firstLaneWithRoom() : lane(turn.getAndIncrement());
        return openCalls.start(() -> lane.send(call, startNanos));
    }

    /** The fewer connections are in use, the more answers share a packet. Each lane has its time as the first, to stay connected. */
    private Lane firstLaneWithRoom() {
        long first = System.nanoTime() / FIRST_LANE_NANOS;
        for (int i = 0; i < lanes.size(); i++) {
            if (lane(first + i).hasRoom()) {
                return lane(first + i);
            }
        }
        return lane(turn.getAndIncrement());
    }

    private Lane lane(long atTurn) {
        return lanes.get(Math.floorMod(atTurn, lanes.size()));
    }

    public CompletableFuture<Reply> get(String path) {
        return call(Call.get(path));
    }

    /** Posts JSON to any path but that of transfers. */
    public CompletableFuture<Reply> post(String path, String json) {
        return call(Call.post(path, Call.JSON, json.getBytes(UTF_8)));
    }

    /** Submits one transfer, given as a JSON object. */
    public CompletableFuture<Reply> submit(byte[] json) {
        return call(Call.transfers(Call.JSON, json));
    }

    /**
     * Submits up to 10,000 transfers, each a JSON object on one line. The reply has a line for each, in order. Lines that
     * were refused or whose fate is unknown are sent again together, in their order. A line ends with 429 only if no attempt
     * can have saved it.
     */
    public CompletableFuture<Reply> submitLines(List<byte[]> transfers) {
        return submitLines(transfers, UnaryOperator.identity());
    }

    /** The same, with each request changed first, as by {@link Call#forBank} or {@link Call#waiting}. */
    public CompletableFuture<Reply> submitLines(List<byte[]> transfers, UnaryOperator<Call> change) {
        return openCalls.start(new Rounds(transfers, change)::start);
    }

    public CompletableFuture<Reply> transfer(String id) {
        return get("/v1/transfers/" + Call.encode(id));
    }

    /**
     * One page of a feed.
     *
     * @param feed such as {@code decisions}, {@code alerts}, {@code cases} or {@code waiting}
     * @param after the {@code next} of the page before, or null for the first
     */
    public CompletableFuture<Reply> page(String feed, @Nullable String after, int limit) {
        return get(pathOfPage(feed, after, limit));
    }

    /** The same, for a reader that works its cursors out. They are plain numbers, and the cluster cannot tell that one is from before a restore. */
    public CompletableFuture<Reply> plainPage(String feed, @Nullable String after, int limit) {
        return get(pathOfPage(feed, after, limit) + "&plain=true");
    }

    private static String pathOfPage(String feed, @Nullable String after, int limit) {
        return "/v1/" + feed + "?limit=" + limit + (after == null ? "" : "&after=" + Call.encode(after));
    }

    /** How many attempts have been refused so far, in whole or in part. A {@link Reply} tells of its own only when the call ends. */
    public long refusals() {
        return allRefusals.sum();
    }

    /** Calls still under way end with {@link CallFailed}, and so do later ones. */
    @Override
    public void close() {
        openCalls.close();
        lanes.forEach(Lane::close);
    }

    private static byte[] ndjson(List<byte[]> lines) {
        var body = new ByteArrayOutputStream();
        for (var line : lines) {
            body.writeBytes(line);
            body.write('\n');
        }
        return body.toByteArray();
    }

    /** Sends transfers again until each is settled. */
    private final class Rounds {
        /** An answer of lines has no {@code Retry-After}. This is what a node says when it refuses a whole request. */
        private static final long RETRY_AFTER_MILLIS = 1000;

        private final CompletableFuture<Reply> result = new CompletableFuture<>();
        private final List<byte[]> transfers;
        private final UnaryOperator<Call> change;
        private final List<String> answers;
        private final List<Long> unsavedNanos;
        private final List<Integer> open;
        private final long startNanos = System.nanoTime();

        /** The last that answered line by line. */
        private @Nullable URI node;

        private int refusals;
        private int retries;

        Rounds(List<byte[]> transfers, UnaryOperator<Call> change) {
            this.change = change;
            this.transfers = List.copyOf(transfers);
            answers = new ArrayList<>(Collections.nCopies(transfers.size(), ""));
            unsavedNanos = new ArrayList<>(Collections.nCopies(transfers.size(), 0L));
            open = new ArrayList<>(IntStream.range(0, transfers.size()).boxed().toList());
        }

        CompletableFuture<Reply> start() {
            run();
            return result;
        }

        private void run() {
            if (result.isDone()) {
                return;
            }
            var body = ndjson(open.stream().map(transfers::get).toList());
            var sent = call(change.apply(Call.transfers(Call.NDJSON, body)), startNanos);
            var _ = result.whenComplete((_, _) -> sent.cancel(false));
            var _ = sent.whenComplete((reply, failure) -> {
                try {
                    if (failure == null) {
                        after(reply);
                    } else if (node == null) {
                        result.completeExceptionally(failure);
                    } else {
                        // What earlier rounds have settled stands.
                        end(node, true);
                    }
                } catch (RuntimeException e) {
                    result.completeExceptionally(e);
                }
            });
        }

        private void after(Reply reply) {
            refusals += reply.refusals();
            retries += reply.retries();
            if (reply.status() == 200) {
                afterLines(reply);
            } else if (node == null) {
                result.complete(reply);
            } else {
                end(node, reply.status() != 429);
            }
        }

        private void afterLines(Reply reply) {
            var lines = reply.text().lines().toList();
            if (lines.size() != open.size()) {
                throw new CallFailed(open.size() + " lines were sent, but " + lines.size() + " answered");
            }
            node = reply.node();
            for (int i = 0; i < lines.size(); i++) {
                int line = open.get(i);
                var earlier = answers.get(line);
                if (earlier.isEmpty() || AnswerLines.isRefused(earlier)) {
                    unsavedNanos.set(line, reply.unsavedNanos().getFirst());
                }
                answers.set(line, AnswerLines.after(earlier, lines.get(i)));
            }
            open.removeIf(i -> !AnswerLines.isUnsettled(answers.get(i)));
            boolean isRefused = lines.stream().anyMatch(AnswerLines::isRefused);
            refusals += isRefused ? 1 : 0;
            allRefusals.add(isRefused ? 1 : 0);
            if (open.isEmpty() || !settings.stillRetries(startNanos)) {
                end(reply.node(), false);
                return;
            }
            long millis = isRefused ? Lane.spreadMillis(RETRY_AFTER_MILLIS, refusals) : Lane.pauseMillis(retries);
            retries++;
            CompletableFuture.delayedExecutor(millis, MILLISECONDS).execute(this::run);
        }

        private void end(URI lastNode, boolean mayHaveSavedMore) {
            var body = (String.join("\n", answers) + "\n").getBytes(UTF_8);
            var told = mayHaveSavedMore ? AnswerLines.allInDoubt(body) : body;
            result.complete(new Reply(200, told, lastNode, refusals, retries, OptionalLong.empty(), unsavedNanos));
        }
    }
}
