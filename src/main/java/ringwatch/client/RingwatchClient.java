package ringwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.vertx.core.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.ClusterFolder;
import tools.jackson.databind.json.JsonMapper;

/**
 * Calls a cluster. Any thread may use it; futures complete on the client's own threads, which must not be blocked.
 *
 * <p>Calls go to the nodes in turn, but a node that answers transfers more slowly than the others gets fewer.
 * Up to eight single transfers that are submitted at the same moment share a turn. A call that is refused (429) is sent again after {@code Retry-After}. One that is
 * {@linkplain Call#repeatable repeatable} also goes to another node after 503, 504, a broken connection or a node's
 * silence. When {@link ClientSettings#retryFor} has passed, the last answer stands, or else {@link CallFailed}.
 */
public final class RingwatchClient implements AutoCloseable {
    private static final long FIRST_LANE_NANOS = MILLISECONDS.toNanos(500);

    private final ClientSettings settings;
    private final List<Lane> lanes;
    private final AtomicInteger turn = new AtomicInteger();

    /** All nodes of the cluster, as its admin. */
    public RingwatchClient(ClusterFolder folder) {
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
        this.settings = settings;
        var shares = new NodeWeights(settings.nodes().size(), System.nanoTime());
        lanes = Stream.generate(() -> Lane.started(settings, shares, stays, version))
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
        return (call.isSmallTransfer() ? firstLaneWithRoom() : lane(turn.getAndIncrement())).send(call);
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
     * were refused or whose fate is unknown are sent again together, in their order.
     */
    public CompletableFuture<Reply> submitLines(List<byte[]> transfers) {
        var answers = new ArrayList<>(Collections.nCopies(transfers.size(), ""));
        var open = new ArrayList<>(IntStream.range(0, transfers.size()).boxed().toList());
        return new Rounds(
                        () -> Call.transfers(
                                Call.NDJSON,
                                ndjson(open.stream().map(transfers::get).toList())),
                        reply -> {
                            var lines = reply.text().lines().toList();
                            if (lines.size() != open.size()) {
                                throw new CallFailed(
                                        open.size() + " lines were sent, but " + lines.size() + " answered");
                            }
                            IntStream.range(0, lines.size()).forEach(i -> answers.set(open.get(i), lines.get(i)));
                            open.removeIf(i -> !Rounds.unsettled(answers.get(i)));
                            return answers;
                        })
                .run();
    }

    public CompletableFuture<Reply> transfer(String id) {
        return get("/v1/transfers/" + Call.encode(id));
    }

    /**
     * One page of a feed.
     *
     * @param feed {@code decisions}, {@code alerts} or {@code cases}
     * @param after the {@code next} of the page before, or null for the first
     */
    public CompletableFuture<Reply> page(String feed, @Nullable String after, int limit) {
        return get("/v1/" + feed + "?limit=" + limit + (after == null ? "" : "&after=" + Call.encode(after)));
    }

    /** Calls still under way are dropped. */
    @Override
    public void close() {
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

    /** Repeats a call that is answered line by line until every line is settled. */
    private final class Rounds {
        private final Supplier<Call> next;
        private final Function<Reply, List<String>> answersSoFar;
        private final long startNanos = System.nanoTime();
        private List<String> answers = List.of();
        private int refusals;
        private int retries;

        Rounds(Supplier<Call> next, Function<Reply, List<String>> answersSoFar) {
            this.next = next;
            this.answersSoFar = answersSoFar;
        }

        CompletableFuture<Reply> run() {
            return call(next.get()).thenCompose(this::after);
        }

        private CompletableFuture<Reply> after(Reply reply) {
            refusals += reply.refusals();
            retries += reply.retries();
            if (reply.status() != 200) {
                return answers.isEmpty() ? done(reply.status(), reply.body(), reply) : done(reply);
            }
            answers = answersSoFar.apply(reply);
            var open = answers.stream().filter(Rounds::unsettled).toList();
            refusals += open.stream().anyMatch(line -> status(line) == 429) ? 1 : 0;
            if (open.isEmpty()
                    || System.nanoTime() - startNanos >= settings.retryFor().toNanos()) {
                return done(reply);
            }
            var later = CompletableFuture.delayedExecutor(Lane.pauseMillis(retries++), MILLISECONDS);
            return CompletableFuture.runAsync(() -> {}, later).thenCompose(_ -> run());
        }

        private CompletableFuture<Reply> done(Reply last) {
            return done(200, (String.join("\n", answers) + "\n").getBytes(UTF_8), last);
        }

        private CompletableFuture<Reply> done(int status, byte[] body, Reply last) {
            return CompletableFuture.completedFuture(new Reply(status, body, last.node(), refusals, retries));
        }

        static boolean unsettled(String line) {
            int status = status(line);
            return status == 429 || status == 503 || status == 504;
        }

        private static int status(String line) {
            // Inside a JSON string a quote is escaped, so this text can only be the field itself.
            return line.contains("\"status\":200")
                    ? 200
                    : JsonMapper.shared().readTree(line).path("status").asInt(0);
        }
    }
}
