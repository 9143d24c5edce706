package ringwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.VerticleBase;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.internal.ContextInternal;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One thread of the client, with its own connection to each node. It picks nodes and retries. */
final class Lane extends VerticleBase {
    static final long TICK_MILLIS = 25;
    private static final int WINDOW_BYTES = 4 << 20;
    private static final long FIRST_PAUSE_MILLIS = 20;
    private static final long SPREAD_MILLIS = 1000;
    private static final int MOST_SPREAD = 2;
    private static final int MAX_DOUBLINGS = 5;
    private static final Duration MOVED_PATIENCE = Duration.ofMillis(500);

    /** More would make a queue of checks at the node that takes them. */
    private static final int MOST_TOGETHER = 8;

    /** About a millisecond's work. A thread that gets all of that has warm caches, and its answers share packets. */
    static final int MOST_WAITING = 32;

    /** A lane that is behind sends so many calls between two looks at its connections. */
    static final int MOST_BETWEEN_READS = 256;

    private static final int OVERTAKEN = 412;
    private static final int REFUSED = 429;
    private static final int UNKNOWN = 504;

    /** Their causes can end, so they say nothing of an earlier copy that arrives later. */
    private static final Set<Integer> PASSING_REFUSALS = Set.of(403, 404, 409);

    private static final Pattern SECONDS = Pattern.compile("\\d{1,3}");

    private final ClientSettings settings;
    private final boolean stays;
    private final HttpVersion version;
    private final Function<URI, LongSupplier> clocks;
    private final List<Link> links = new ArrayList<>();
    private final NodeWeights shares;

    private final RetryBudget budget = new RetryBudget(System.nanoTime());
    private final Queue<Exchange> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicInteger waitingCount = new AtomicInteger();
    /** Each node earns its share at each turn, and gets a call once it has earned a whole one. */
    private final double[] credit;

    /** A node whose writer lags asks for no chunks for a while. It gets them only if all have asked. */
    private final long[] restsUntilNanos;

    private final LongAdder allRefusals;

    private int turn;

    private Lane(
            ClientSettings settings,
            NodeWeights shares,
            LongAdder allRefusals,
            boolean stays,
            HttpVersion version,
            Function<URI, LongSupplier> clocks) {
        this.allRefusals = allRefusals;
        this.shares = shares;
        credit = new double[settings.nodes().size()];
        restsUntilNanos = new long[credit.length];
        Arrays.fill(restsUntilNanos, System.nanoTime());
        this.version = version;
        this.clocks = clocks;
        this.stays = stays;
        this.settings = settings;
        turn = ThreadLocalRandom.current().nextInt(settings.nodes().size());
    }

    /** Each has its own Vert.x, because a shared one gives some lanes the same thread and leaves others idle. */
    static Lane started(
            ClientSettings settings,
            NodeWeights shares,
            LongAdder allRefusals,
            boolean stays,
            HttpVersion version,
            Function<URI, LongSupplier> clocks) {
        var vertx = Connections.newLoop();
        var lane = new Lane(settings, shares, allRefusals, stays, version, clocks);
        vertx.deployVerticle(lane).await();
        return lane;
    }

    /** Not on the lane's own thread. */
    void close() {
        vertx.close().await();
    }

    @Override
    public Future<?> start() {
        var options = Connections.options(settings.authority())
                .setProtocolVersion(version)
                .setHttp2ClearTextUpgrade(false)
                .setHttp2ConnectionWindowSize(WINDOW_BYTES)
                .setSsl("https".equalsIgnoreCase(settings.nodes().getFirst().getScheme()))
                .setUseAlpn(true);
        options.getInitialSettings().setInitialWindowSize(WINDOW_BYTES);
        // A connection's failure reaches each of its calls, and need not be logged as well.
        var http = vertx.httpClientBuilder()
                .with(options)
                .withConnectHandler(connection -> GatheredWrites.enable(connection.exceptionHandler(_ -> {})))
                .build();
        settings.nodes().forEach(url -> links.add(new Link(http, url, settings.token(), clocks.apply(url))));
        vertx.setPeriodic(TICK_MILLIS, _ -> {
            links.forEach(Link::tick);
            budget.tick(System.nanoTime());
        });
        return Future.succeededFuture();
    }

    /** Its time for retries counts from {@code startNanos}. Any thread may call. */
    CompletableFuture<Reply> send(Call call, long startNanos) {
        var exchange = new Exchange(call, startNanos);
        waiting.add(exchange);
        if (waitingCount.getAndIncrement() == 0) {
            context.runOnContext(_ -> sendWaiting());
        }
        return exchange.reply;
    }

    /** Any thread may call: whether one more call would leave with the next that go. */
    boolean hasRoom() {
        return waitingCount.get() < MOST_WAITING;
    }

    /**
     * Small transfers that are waiting together go to the same node. They then share a packet, and their answers mostly do too.
     * None waits for company.
     */
    private void sendWaiting() {
        int count = Math.min(waitingCount.get(), MOST_BETWEEN_READS);
        int together = 0;
        for (int i = 0; i < count; i++) {
            var exchange = waiting.remove();
            boolean isSmall = exchange.call.isSmallTransfer();
            budget.onNewCall();
            exchange.attempt(stays || (isSmall && together % MOST_TOGETHER != 0));
            together = isSmall ? together + 1 : 0;
        }
        if (waitingCount.addAndGet(-count) > 0) {
            afterReading(() -> context.runOnContext(_ -> sendWaiting()));
        }
    }

    /** Netty reads nothing for up to a second while tasks follow one another, but takes up scheduled ones only after it has read. */
    private void afterReading(Runnable task) {
        var _ = ((ContextInternal) context).nettyEventLoop().schedule(task, 0, MILLISECONDS);
    }

    /** The next node in turn that is not shunned and is owed a call, or simply the next if all are shunned. */
    private Link pick() {
        boolean anyTrusted = anyTrusted();
        while (true) {
            turn = (turn + 1) % links.size();
            if (!anyTrusted) {
                return links.get(turn);
            }
            credit[turn] += links.get(turn).trust() * shares.of(turn);
            if (credit[turn] >= 1) {
                credit[turn]--;
                return links.get(turn);
            }
        }
    }

    /** Long calls that simply took turns would all end up waiting at the slowest node. */
    private Link pickLeastBusy() {
        var best = pick();
        int first = turn;
        long now = System.nanoTime();
        for (int step = 1; step < links.size(); step++) {
            int node = (first + step) % links.size();
            if (!links.get(node).shunned() && loadOf(node, now) < loadOf(turn, now)) {
                best = links.get(node);
                turn = node;
            }
        }
        return best;
    }

    private long loadOf(int node, long nowNanos) {
        return links.get(node).callsUnderWay() + (nowNanos - restsUntilNanos[node] < 0 ? (long) Integer.MAX_VALUE : 0);
    }

    private boolean anyTrusted() {
        for (var link : links) {
            if (!link.shunned()) {
                return true;
            }
        }
        return false;
    }

    /** Doubles with each try, to a bound, and is random so that callers do not come back in step. */
    static long pauseMillis(int retries) {
        long pause = FIRST_PAUSE_MILLIS << Math.min(retries, MAX_DOUBLINGS);
        return ThreadLocalRandom.current().nextLong(pause / 2, pause);
    }

    /** Calls that were refused together must not come back together, or they are refused again while the cluster idles in between. */
    static long spreadMillis(long leastMillis, int refusals) {
        return leastMillis + ThreadLocalRandom.current().nextLong(Math.min(refusals, MOST_SPREAD) * SPREAD_MILLIS);
    }

    /** One call, through all its attempts. */
    private final class Exchange implements Link.Listener, RetryBudget.Retry {
        private final Call call;
        private final CompletableFuture<Reply> reply = new CompletableFuture<>();
        private final long startNanos;
        private long attemptNanos;
        private long unsavedNanos;
        private int node;
        private int refusals;
        private int retries;
        private int moves;
        private boolean maybeSaved;
        private boolean hasToken;

        /** No node has answered some attempt, which may yet arrive. */
        private boolean mayStillLand;

        /** Ends it as its last attempt did. Null unless the next attempt needs a token of the budget. */
        private @Nullable Runnable ending;

        Exchange(Call call, long startNanos) {
            this.startNanos = startNanos;
            this.call = call;
        }

        void attempt(boolean atLastNode) {
            if (!reply.isDone()) {
                boolean again = atLastNode && !links.get(turn).shunned();
                var link = again ? links.get(turn) : call.takesLong() && retries == 0 ? pickLeastBusy() : pick();
                node = turn;
                attemptNanos = System.nanoTime();
                unsavedNanos = maybeSaved ? unsavedNanos : attemptNanos - startNanos;
                link.send(call, this);
            }
        }

        @Override
        public void answered(Link link, int status, MultiMap headers, byte[] body) {
            try {
                onAnswer(link, status, headers, body);
            } catch (RuntimeException e) {
                fail(link.url() + " answered " + status + " in a form that cannot be read: " + e.getMessage());
            }
        }

        private void onAnswer(Link link, int status, MultiMap headers, byte[] body) {
            if (call.isTransfers()) {
                long now = System.nanoTime();
                long tookNanos = status == REFUSED ? NodeWeights.SLOWEST_NANOS : now - attemptNanos;
                shares.onAnswer(node, tookNanos, NodeWeights.statedIn(headers.get(Call.WEIGHT_HEADER)), now);
            } else if (call.isChunk() && status == 200) {
                restsUntilNanos[node] =
                        System.nanoTime() + MILLISECONDS.toNanos(statedMillis(headers.get("retry-after")));
            }
            boolean isUnserved = Link.isAway(status);
            mayStillLand |= Link.isAwayByProxy(status, headers) || (status == UNKNOWN && !Link.isProblem(headers));
            maybeSaved |= status == UNKNOWN || mayStillLand;
            if (status == REFUSED) {
                refusals++;
                allRefusals.increment();
            }
            boolean again = status == REFUSED || (call.repeatable() && (isUnserved || status == UNKNOWN));
            again |= status == OVERTAKEN && call.isChunk();
            if (again && inTime()) {
                // A waiting transfer keeps its last answer, but not the memory of its headers.
                ending = call.isTransfers() ? () -> endTransfers(link, status, body) : null;
                long leastMillis = status == REFUSED ? statedMillis(headers.get("retry-after")) : -1;
                retryIn(leastMillis >= 0 ? spreadMillis(leastMillis, refusals) : pauseMillis(retries));
            } else if (call.isTransfers()) {
                endTransfers(link, status, body);
                if (hasToken && !again) {
                    budget.onGotThrough();
                }
            } else if (isInDoubt() && (status == REFUSED || status == OVERTAKEN || isUnserved)) {
                // Each of these would say that nothing was saved.
                endInDoubt(link, "The last answer was " + status);
            } else if (mayStillLand && call.isChange() && !call.isChunk() && PASSING_REFUSALS.contains(status)) {
                endInDoubt(link, "The last answer was " + status + " " + new String(body, UTF_8).strip());
            } else if (status == UNKNOWN && call.isChange() && !Link.isProblem(headers)) {
                endInDoubt(link, "A proxy answered " + status);
            } else {
                reply.complete(new Reply(status, body, link.url(), refusals, retries, positionOf(headers)));
            }
        }

        private void endTransfers(Link link, int status, byte[] body) {
            if (maybeSaved && (status == REFUSED || status == OVERTAKEN || Link.isAway(status))) {
                endInDoubt(link, "The last answer was " + status);
            } else {
                var told = maybeSaved && status == 200 ? AnswerLines.allInDoubt(body) : body;
                completeTransfers(link, status, told);
            }
        }

        private void completeTransfers(Link link, int status, byte[] body) {
            reply.complete(new Reply(
                    status, body, link.url(), refusals, retries, OptionalLong.empty(), List.of(unsavedNanos)));
        }

        /** Negative if the header states no time. */
        private static long statedMillis(@Nullable String retryAfter) {
            return retryAfter != null && SECONDS.matcher(retryAfter).matches() ? 1000 * Long.parseLong(retryAfter) : -1;
        }

        private static OptionalLong positionOf(MultiMap headers) {
            var text = headers.get(Call.POSITION_HEADER);
            return text == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(text));
        }

        @Override
        public void lost(Link link, boolean sent, String cause) {
            maybeSaved |= sent;
            mayStillLand |= sent;
            moves += sent ? 1 : 0;
            if (sent && !call.repeatable()) {
                fail(link.url() + " did not answer (" + cause + "), so the change may or may not be saved");
            } else if (inTime()) {
                // The first move is no sign of an overload, and the transfer may still be in time.
                ending = call.isTransfers() && retries > 0 ? () -> endUnanswered(link, cause) : null;
                retryIn(anyTrusted() ? 1 : pauseMillis(retries));
            } else {
                endUnanswered(link, cause);
            }
        }

        private void endUnanswered(Link link, String cause) {
            if (isInDoubt()) {
                endInDoubt(link, "No node answers (" + cause + ")");
            } else {
                fail("No node answers. The last one tried was " + link.url() + ": " + cause);
            }
        }

        /** The cause's own words may quote a token. */
        @Override
        public void unwritable(RuntimeException cause) {
            fail("The call was not sent, because HTTP cannot carry its path, token or content type ("
                    + cause.getClass().getSimpleName() + ")");
        }

        @Override
        public boolean isGivenUp() {
            return reply.isDone();
        }

        @Override
        public boolean mayMove(boolean sent) {
            return (!sent || call.repeatable()) && inTime() && anyTrusted();
        }

        @Override
        public boolean takesLong() {
            return call.takesLong();
        }

        /** A copy that was left behind still takes its part of a slow network, so each move makes a large call more patient. */
        @Override
        public long patienceNanos() {
            return moves == 0 || call.isSmallTransfer()
                    ? 0
                    : MOVED_PATIENCE.toNanos() << Math.min(moves, MAX_DOUBLINGS);
        }

        private boolean inTime() {
            return settings.stillRetries(startNanos);
        }

        private void retryIn(long millis) {
            hasToken = false;
            if (!isGivenUp()) {
                vertx.setTimer(millis, _ -> {
                    if (ending == null) {
                        retry();
                    } else {
                        budget.offer(this);
                    }
                });
            }
        }

        private void retry() {
            retries++;
            attempt(false);
        }

        @Override
        public long startNanos() {
            return startNanos;
        }

        @Override
        public boolean mayWait() {
            return !isGivenUp() && inTime();
        }

        @Override
        public void send() {
            hasToken = true;
            retry();
        }

        @Override
        public void giveUp() {
            Objects.requireNonNull(ending).run();
        }

        private boolean isInDoubt() {
            return maybeSaved && (call.isTransfers() || call.isChange());
        }

        /** A change gets no 504, by which a node promises that it cannot land later. A proxy may still deliver it. */
        private void endInDoubt(Link link, String lastAttempt) {
            if (call.isTransfers()) {
                completeTransfers(link, UNKNOWN, AnswerLines.unknown(lastAttempt));
            } else {
                fail(link.url() + ": " + lastAttempt + ", but the change may or may not be saved");
            }
        }

        private void fail(String message) {
            reply.completeExceptionally(new CallFailed(message));
        }
    }
}
