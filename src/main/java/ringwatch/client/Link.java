package ringwatch.client;

import io.vertx.core.AsyncResult;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.impl.ConnectionBase;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One lane's way to one node, and its opinion of that node. Owned by the lane's thread.
 *
 * <p>A frozen node keeps its connections open, so only silence shows it. But silence may also mean a long call. So a
 * silent node is asked for {@code /healthz}, and its calls go elsewhere only when that stays unanswered too.
 *
 * <p>Time in which the lane itself stood still is no silence. A client that took it for that would drop sound connections, and send
 * all their calls again, just when it is shortest of time.
 *
 * <p>It may also be the connection that is dead, as after a firewall has lost its table. So a silent one gets no further
 * call, and the next probe makes a new one.
 *
 * <p>A node that is not ready refuses transfers just as an overloaded one does. So it is asked for {@code /readyz} before its first
 * transfer, and again after a refusal.
 */
final class Link {
    private static final long SILENCE_NANOS = Duration.ofMillis(100).toNanos();
    private static final long LONG_SILENCE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long PROBE_PATIENCE_NANOS = Duration.ofMillis(300).toNanos();
    /** A first connection also loads classes and shakes hands. */
    private static final long FIRST_PROBE_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

    /** What lies between two ticks beyond this, the lane has spent without listening. */
    private static final long LONGEST_TICK_NANOS =
            Duration.ofMillis(2 * Lane.TICK_MILLIS).toNanos();

    private static final long SHUN_NANOS = Duration.ofMillis(500).toNanos();

    /** A node that is back has cold code or work to catch up on, so its share of the calls rises over this time. */
    private static final long SLOW_START_NANOS = Duration.ofSeconds(8).toNanos();

    private static final double LEAST_TRUST = 0.02;
    private static final long ATTEMPT_LIMIT_NANOS = Duration.ofSeconds(60).toNanos();
    private static final long PROBE_LIMIT_MILLIS = 5_000;
    private static final int MOST_TOKENS = 1024;
    private static final int REFUSED = 429;
    private static final int BAD_GATEWAY = 502;
    private static final int UNAVAILABLE = 503;
    private static final String PROBLEM = "application/problem+json";

    /** Hears exactly once how an attempt ended. */
    interface Listener {
        void answered(Link link, int status, MultiMap headers, byte[] body);

        /** No answer came. Unless {@code sent}, the node has certainly not seen the call. */
        void lost(Link link, boolean sent, String cause);

        /** The call itself cannot be written, so no other node would do better. */
        void unwritable(RuntimeException cause);

        boolean isGivenUp();

        /** Whether the call may go to another node while this one seems frozen. */
        boolean mayMove(boolean sent);

        /** Whether a sound node takes about a second over it. */
        boolean takesLong();

        /** How long a call that was sent bears silence at least. */
        long patienceNanos();
    }

    private final URI url;
    private final NodeUrl node;
    private final String token;
    private final LongSupplier clock;

    /** The headers of the tokens in use, in the form that HTTP/2's table compares fastest. */
    private final Map<String, CharSequence> authorizations = new HashMap<>();

    private final SequencedSet<Attempt> attempts = new LinkedHashSet<>();
    private @Nullable Future<Integer> readiness;
    private long askedReadinessNanos;
    private boolean isKnownReady;
    private boolean everHeard;
    private boolean hasDeadLines;
    private boolean shunned;
    private @Nullable Future<Integer> probe;

    /** The one that the last call got, unless it has been given up since. */
    private @Nullable Line line;

    private long tickNanos;
    private long heardNanos;
    private long probedNanos;
    private long shunnedNanos;
    private double trust = 1;

    Link(HttpClient http, URI url, String token, LongSupplier clock) {
        this.url = url;
        this.node = new NodeUrl(http, url);
        this.token = token;
        this.clock = clock;
        tickNanos = clock.getAsLong();
        shunnedNanos = tickNanos - SLOW_START_NANOS;
    }

    URI url() {
        return url;
    }

    boolean shunned() {
        return shunned;
    }

    /** The part of its turns that this node should get: none while it is shunned, and few while it is silent or just back. */
    double trust() {
        return shunned ? 0 : trust;
    }

    int callsUnderWay() {
        return attempts.size();
    }

    void send(Call call, Listener listener) {
        var attempt = new Attempt(listener);
        if (attempts.isEmpty()) {
            heardNanos = attempt.startNanos;
        }
        attempts.add(attempt);
        if (call.isTransfers() && !isKnownReady) {
            askReadiness().onComplete(_ -> attempt.openIfReady(call), attempt::fail);
        } else {
            attempt.open(call);
        }
    }

    /** All transfers that come meanwhile wait for the one answer. */
    private Future<Integer> askReadiness() {
        var asking = readiness;
        if (asking == null || asking.isComplete()) {
            askedReadinessNanos = clock.getAsLong();
            asking = statusOf("/readyz").onSuccess(status -> {
                heard();
                isKnownReady = !isAway(status);
                shunned |= !isKnownReady;
            });
            readiness = asking;
        }
        return asking;
    }

    /** A proxy may say either when its node is gone. */
    static boolean isAway(int status) {
        return status == UNAVAILABLE || status == BAD_GATEWAY;
    }

    /** A node says only 503, and as a problem document. A proxy also says these of a call that it has passed on. */
    static boolean isAwayByProxy(int status, MultiMap headers) {
        return isAway(status) && !(status == UNAVAILABLE && isProblem(headers));
    }

    static boolean isProblem(MultiMap headers) {
        return headers.contains("content-type", PROBLEM, true);
    }

    private Future<Integer> statusOf(String path) {
        // A node serves a connection apart from strangers only if its first request has a token.
        var probe = options(Call.get(path)).putHeader(HttpHeaders.AUTHORIZATION, authorization(token));
        return node.request(probe.setIdleTimeout(PROBE_LIMIT_MILLIS))
                // Without handlers, Vert.x logs a broken connection.
                .compose(request -> noted(request).exceptionHandler(_ -> {}).send())
                .map(response -> response.exceptionHandler(_ -> {}).statusCode());
    }

    void tick() {
        long nowNanos = clock.getAsLong();
        leaveOutOwnStall(nowNanos);
        while (!attempts.isEmpty() && nowNanos - attempts.getFirst().startNanos > ATTEMPT_LIMIT_NANOS) {
            attempts.getFirst().expire();
        }
        if (hasDeadLines && !shunned) {
            moveStranded(nowNanos);
        }
        boolean silent = !attempts.isEmpty()
                && nowNanos - heardNanos
                        > (attempts.getLast().listener.takesLong() ? LONG_SILENCE_NANOS : SILENCE_NANOS);
        shunnedNanos = shunned ? nowNanos : shunnedNanos;
        trust = silent
                ? LEAST_TRUST
                : Math.clamp((double) (nowNanos - shunnedNanos) / SLOW_START_NANOS, LEAST_TRUST, 1);
        if (probe == null && (shunned ? nowNanos - probedNanos > SHUN_NANOS : silent)) {
            probe(nowNanos);
        }
        long patience = everHeard ? PROBE_PATIENCE_NANOS : FIRST_PROBE_PATIENCE_NANOS;
        if (silent && probe != null && nowNanos - Math.max(probedNanos, heardNanos) > patience) {
            shunned = true;
            List.copyOf(attempts).stream()
                    .filter(attempt -> attempt.mayMove(nowNanos))
                    .forEach(attempt -> attempt.lose("it is silent"));
            if (line != null && line.wasHeard()) {
                giveUpLine();
            }
        }
    }

    private void leaveOutOwnStall(long nowNanos) {
        long stalledNanos = Math.max(0, nowNanos - tickNanos - LONGEST_TICK_NANOS);
        tickNanos = nowNanos;
        heardNanos += Math.min(stalledNanos, nowNanos - heardNanos);
        probedNanos += shunned ? 0 : stalledNanos;
    }

    /** The calls that must wait for their answer keep it open for as long as they do. */
    private void giveUpLine() {
        if (line != null) {
            var _ = line.connection.shutdown(Duration.ofNanos(ATTEMPT_LIMIT_NANOS));
            line.onGivenUp();
            hasDeadLines = true;
        }
        line = null;
        readiness = null;
        probe = null;
    }

    /** The node answers again, but not on the connection of calls that could not be moved before. */
    private void moveStranded(long nowNanos) {
        var stranded = attempts.stream()
                .filter(attempt -> attempt.sentOn != null && attempt.sentOn.isDead())
                .toList();
        hasDeadLines = !stranded.isEmpty();
        stranded.stream()
                .filter(attempt -> attempt.mayMove(nowNanos))
                .forEach(attempt -> attempt.end("its connection is dead"));
    }

    private HttpClientRequest noted(HttpClientRequest request) {
        if (line == null || !line.connection.equals(request.connection())) {
            line = Line.of(request.connection(), this::heard);
        }
        return request;
    }

    /** A shunned node is taken back once it says that it is ready. */
    private void probe(long nowNanos) {
        boolean forReadiness = shunned;
        var asking = statusOf(forReadiness ? "/readyz" : "/healthz");
        probe = asking;
        probedNanos = nowNanos;
        asking.onComplete(answer -> {
            if (!asking.equals(probe)) {
                return;
            }
            probe = null;
            if (answer.succeeded()) {
                heard();
                shunned &= !(forReadiness && answer.result() == 200);
            } else {
                shunned = true;
                giveUpLine();
            }
        });
    }

    private void heard() {
        everHeard = true;
        heardNanos = clock.getAsLong();
    }

    private CharSequence authorization(String ofToken) {
        if (authorizations.size() > MOST_TOKENS) {
            authorizations.clear();
        }
        return authorizations.computeIfAbsent(ofToken, bearer -> HttpHeaders.createOptimized("Bearer " + bearer));
    }

    private static RequestOptions options(Call call) {
        return new RequestOptions().setMethod(call.method()).setURI(call.path());
    }

    private final class Attempt {
        private final Listener listener;
        private final long startNanos = clock.getAsLong();
        private @Nullable HttpClientRequest request;
        private @Nullable Line sentOn;

        Attempt(Listener listener) {
            this.listener = listener;
        }

        boolean mayMove(long nowNanos) {
            return listener.mayMove(request != null)
                    && (request == null || nowNanos - startNanos >= listener.patienceNanos());
        }

        /** If no node is ready, the caller had better hear why from this one. */
        void openIfReady(Call call) {
            if (!isKnownReady && listener.mayMove(false)) {
                lose("it is not ready");
            } else {
                open(call);
            }
        }

        void open(Call call) {
            if (isWanted()) {
                node.request(options(call)).onComplete(opened -> onOpened(call, opened));
            }
        }

        private boolean isWanted() {
            if (listener.isGivenUp()) {
                end("it was given up");
            }
            return attempts.contains(this);
        }

        private void onOpened(Call call, AsyncResult<HttpClientRequest> opened) {
            if (opened.failed()) {
                fail(opened.cause());
                return;
            }
            var stream = noted(opened.result()).exceptionHandler(this::fail);
            if (!isWanted()) {
                cancel(stream);
                return;
            }
            try {
                write(call, stream);
            } catch (RuntimeException e) {
                if (attempts.remove(this)) {
                    listener.unwritable(e);
                }
                discard(stream);
            }
        }

        private void write(Call call, HttpClientRequest stream) {
            stream.putHeader(HttpHeaders.AUTHORIZATION, authorization(Objects.requireNonNullElse(call.token(), token)));
            request = stream;
            sentOn = line;
            if (call.position() != null) {
                stream.putHeader(Call.POSITION_HEADER, call.position().toString());
            }
            if (call.bank() != null) {
                stream.putHeader(Call.BANK_HEADER, Call.encode(call.bank()));
            }
            if (call.waitSeconds() > 0) {
                stream.putHeader("Prefer", "wait=" + call.waitSeconds());
            }
            if (call.contentType() != null) {
                stream.putHeader(HttpHeaders.CONTENT_TYPE, call.contentType());
            }
            (call.body().length == 0 ? stream.send() : stream.send(Buffer.buffer(call.body())))
                    .compose(response ->
                            response.body().onSuccess(body -> answer(response.statusCode(), response.headers(), body)))
                    .onFailure(this::fail);
        }

        private void answer(int status, MultiMap headers, Buffer body) {
            heard();
            if (attempts.remove(this)) {
                shunned |= isAway(status);
                isKnownReady &= status != REFUSED || heardNanos - askedReadinessNanos < SHUN_NANOS;
                listener.answered(Link.this, status, headers, body.getBytes());
            }
        }

        private void fail(Throwable cause) {
            lose(cause.getMessage() == null ? cause.toString() : cause.getMessage());
        }

        void expire() {
            lose("no answer for a minute");
            if (request != null) {
                cancel(request);
            }
        }

        /** Leaves the stream alone: a server takes a few hundred cancellations for an attack, and hangs up on all calls. */
        void lose(String cause) {
            shunned |= attempts.contains(this);
            end(cause);
        }

        private void end(String cause) {
            if (attempts.remove(this)) {
                listener.lost(Link.this, request != null, cause);
            }
        }

        /** A throw jams the queue of an HTTP/1.1 connection, through which Vert.x would close it. It carries no other call. */
        private static void discard(HttpClientRequest stream) {
            if (stream.version() == HttpVersion.HTTP_2) {
                cancel(stream);
            } else {
                var _ = ((ConnectionBase) stream.connection())
                        .channelHandlerContext()
                        .close();
            }
        }

        private static void cancel(HttpClientRequest stream) {
            Future<Void> _ = stream.reset();
        }
    }
}
