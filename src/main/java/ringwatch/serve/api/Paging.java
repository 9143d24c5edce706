package ringwatch.serve.api;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import ringwatch.base.config.Lineage;
import ringwatch.base.input.BadInput;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;

/** The {@code after} and {@code limit} of every feed. */
final class Paging {
    private static final int DEFAULT_LIMIT = 1000;
    private static final int BYTES_PER_ITEM = 128;
    private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}");

    /** Fetches one page. */
    @FunctionalInterface
    interface Feed<T> {
        CompletableFuture<Read<Results.Page<T>>> page(long after, int limit);
    }

    /** A page, with the text of its cursor. */
    record Part<T>(List<T> items, String next, boolean missed) {
        Reply reply(Function<T, Json.Members> view) {
            if (missed) {
                throw new Problem(
                        410,
                        "after: items that follow this cursor have outlived the retention. The oldest that is kept follows cursor "
                                + next);
            }
            return Reply.ok(json -> {
                Json.objects(json, "items", items, view);
                json.writeStringProperty("next", next);
            });
        }
    }

    private final Cursors marked;

    /** @param end where a backup ended in the numbers of this feed */
    Paging(Lineage lineage, ToLongFunction<Lineage.Fork> end) {
        marked = Cursors.of(lineage, end);
    }

    <T> Routes.Handler of(Feed<T> feed, Function<T, Json.Members> view) {
        return call -> read(call, cursor(call), limit(call), feed, part -> part.reply(view));
    }

    <T, R> CompletionStage<R> read(Call call, String cursor, int limit, Feed<T> feed, Function<Part<T>, R> then) {
        var cursors = cursors(call);
        long after = Cursors.BEFORE_FIRST.equals(cursor) ? Results.BEFORE_FIRST : cursors.parse("after", cursor);
        call.reserve((long) limit * BYTES_PER_ITEM);
        return call.read(
                feed.page(after, limit),
                () -> Cursors.bad("after", cursor),
                page -> then.apply(new Part<>(page.items(), cursors.text(page.next()), page.missed())));
    }

    static String cursor(Call call) {
        return Objects.requireNonNullElse(call.query("after"), "0");
    }

    static boolean isPlain(Call call) {
        return "true".equals(call.query("plain"));
    }

    long through(Call call) {
        var text = call.query("through");
        return text == null ? Long.MAX_VALUE : cursors(call).parse("through", text);
    }

    /** For the pages of one case's alerts. */
    static long after(Call call) {
        return Cursors.number("after", Objects.requireNonNullElse(call.query("after"), "0"));
    }

    Cursors cursors(Call call) {
        return isPlain(call) ? Cursors.PLAIN : marked;
    }

    static int limit(Call call) {
        var text = call.query("limit");
        if (text == null) {
            return DEFAULT_LIMIT;
        }
        long limit = NUMBER.matcher(text).matches() ? Long.parseLong(text) : 0;
        if (limit < 1 || limit > Results.MAX_PAGE) {
            throw new BadInput("limit", text, "a number from 1 to " + Results.MAX_PAGE);
        }
        return (int) limit;
    }
}
