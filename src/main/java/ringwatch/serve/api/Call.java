package ringwatch.serve.api;

import static ringwatch.client.Call.POSITION_HEADER;

import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpServerRequest;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Names;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Grant;
import ringwatch.base.model.SenderView;
import ringwatch.pipeline.ingest.Author;
import ringwatch.serve.query.Read;

/**
 * A request that has been read whole, from someone who may make it.
 *
 * @param token null on a route for anyone
 * @param executor where the reply is made: the connection's own thread for a small write, and a worker for all else
 * @param workers the caller's share of them
 */
record Call(
        HttpServerRequest request,
        Routes.Route route,
        @Nullable Grant token,
        Body body,
        long arrivedNanos,
        Budget.Lease memory,
        Executor executor,
        Workers.Share workers,
        RequestSender sender) {
    /** Less than a connection may stay silent. */
    static final long LONGEST_READ_NANOS = Nanos.seconds(240);

    /** For a read that is a series of queries. */
    BooleanSupplier isAwaitedWithin(long nanos) {
        return () -> sender.isWaiting() && System.nanoTime() - arrivedNanos < nanos;
    }

    Grant caller() {
        return Objects.requireNonNull(token, "A route for anyone has no caller");
    }

    Author author() {
        return new Author(caller().tokenHash(), arrivedNanos, sender::isWaiting);
    }

    /** What the caller has seen, by her {@code Ringwatch-Position}. */
    SenderView view() {
        return sender.viewOf(request.getHeader(POSITION_HEADER));
    }

    /** What stands before the caller's transfer ids inside the hub. */
    String idPrefix() {
        return caller().role() == Grant.Role.BANK ? caller().name() + ":" : "";
    }

    /** Whose transfers a list is to have, or empty for all. A bank can name only itself. */
    String bank() {
        var named = query("bank");
        if (caller().role().isStaff()) {
            return named == null ? "" : Names.tokenName("bank", named);
        } else if (named != null && !named.equals(caller().name())) {
            throw new Problem(403, "bank: the role bank may list only its own");
        }
        return caller().name();
    }

    /** Browsers drop {@code .} and {@code ..} from a path however they are encoded, so a dash there defers to the query. */
    String parameter(String name) {
        return defersToQuery(name) ? Objects.requireNonNullElse(query(name), "-") : segment(name);
    }

    boolean defersToQuery(String name) {
        return route.segments().contains("{" + name + "}") && segment(name).equals("-");
    }

    private String segment(String name) {
        return route.parameter(name, String.valueOf(request.path()));
    }

    /** Null if it is absent or empty. */
    @Nullable
    String query(String name) {
        var value = wholeQuery().get(name);
        return value == null || value.isEmpty() ? null : value;
    }

    MultiMap wholeQuery() {
        try {
            return request.params();
        } catch (IllegalArgumentException _) {
            throw new BadInput("query", String.valueOf(request.query()), "percent-encoded text");
        }
    }

    /** The body as one JSON object, which has only fields that this call knows. */
    JsonRow json() {
        var bytes = body.take();
        return new JsonRow(route.schema(), Declarations.NONE).read(bytes, 0, bytes.length);
    }

    /** Claims memory for a large answer before it is fetched. */
    void reserve(long bytes) {
        if (!memory.tryGrow(bytes)) {
            throw Problem.unavailable("too many large answers are on their way to this token");
        }
    }

    /** Goes on from a future of the node, and off the node's own threads. */
    <T, R> CompletionStage<R> after(CompletableFuture<T> future, Function<T, R> next) {
        return future.thenApplyAsync(next, executor);
    }

    /** Answers a query: with what it found, with {@code missing}, or with 503. */
    <T, R> CompletionStage<R> read(
            CompletableFuture<Read<T>> query, Supplier<RuntimeException> missing, Function<T, R> found) {
        return after(query, read -> switch (read) {
            case Read.Found<T>(T value) -> found.apply(value);
            case Read.Missing<T> _ -> throw missing.get();
            case Read.Unavailable<T>(String cause) -> throw Problem.unavailable(cause);
        });
    }

    /** Answers a query for something that always exists. */
    <T, R> CompletionStage<R> read(CompletableFuture<Read<T>> query, Function<T, R> found) {
        return read(query, () -> new IllegalStateException("Nothing found for " + route.template()), found);
    }
}
