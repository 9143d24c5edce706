package ringwatch.serve.api;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import ringwatch.base.input.BadInput;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;

/** The {@code after} and {@code limit} of every feed. */
final class Paging {
    private static final int DEFAULT_LIMIT = 1000;
    private static final int BYTES_PER_ITEM = 128;
    private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}");

    /** The {@code next} of a feed that has had no item yet. A plain 0 is where programs begin: at the oldest that is kept. */
    private static final String BEFORE_FIRST = "00";

    /** Fetches one page. */
    @FunctionalInterface
    interface Feed<T> {
        CompletableFuture<Read<Results.Page<T>>> page(long after, int limit);
    }

    private Paging() {}

    static <T> Routes.Handler of(Feed<T> feed, Function<T, Json.Members> view) {
        return call -> {
            long after = BEFORE_FIRST.equals(call.query("after")) ? Results.BEFORE_FIRST : after(call);
            int limit = limit(call);
            call.reserve((long) limit * BYTES_PER_ITEM);
            return call.read(feed.page(after, limit), () -> badCursor(Long.toString(after)), page -> reply(page, view));
        };
    }

    private static <T> Reply reply(Results.Page<T> page, Function<T, Json.Members> view) {
        if (page.missed()) {
            throw new Problem(
                    410,
                    "after: items that follow this cursor have outlived the retention. The oldest that is kept follows cursor "
                            + page.next());
        }
        return Reply.ok(json -> {
            Json.objects(json, "items", page.items(), view);
            json.writeStringProperty("next", page.next() == 0 ? BEFORE_FIRST : Long.toString(page.next()));
        });
    }

    static long after(Call call) {
        var cursor = call.query("after");
        if (cursor != null && !NUMBER.matcher(cursor).matches()) {
            throw badCursor(cursor);
        }
        return cursor == null ? 0 : Long.parseLong(cursor);
    }

    private static int limit(Call call) {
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

    private static BadInput badCursor(String cursor) {
        return new BadInput("after", cursor, "a cursor that an earlier page gave as next");
    }
}
