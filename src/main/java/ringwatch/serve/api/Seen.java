package ringwatch.serve.api;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.serve.Service;
import ringwatch.serve.casework.ReadMark;
import ringwatch.serve.casework.Viewpoint;

/**
 * The one value that a file gives out and an action sends back: how far its reader has been shown the standing. Each part is
 * {@link #UNSTATED} if she does not say. Clients treat it as opaque, so its parts may change.
 *
 * @param checkedThrough the checks of all transfers through this position had ended
 * @param lastOwn the position of her own last action on the subject, in a row of several
 * @param shown as in {@link Viewpoint}
 */
record Seen(
        long position,
        long alerts,
        long checkedThrough,
        long lastOwn,
        @Nullable Set<Long> shown) {
    static final long UNSTATED = Long.MAX_VALUE;

    private static final int RADIX = Character.MAX_RADIX;

    /** So that it fits in a query. Older remarks count as not shown. */
    private static final int MAX_SHOWN = 250;

    private static final String SHAPE =
            "([0-9a-z]{1,12}\\.){2}([0-9a-z]{0,12}\\.){2}[0-9a-z]{1,12}(_(\\.[0-9a-z]{1,12}){0," + MAX_SHOWN + "})?";

    /** An action that rests on what its author has seen. */
    interface Action {
        CompletionStage<Reply> on(Call call, JsonRow row, Seen seen);
    }

    static Seen of(ReadMark read) {
        return new Seen(read.position(), read.alerts(), UNSTATED, 0, null);
    }

    /** Of something that no alert bears on. */
    static Seen at(long position) {
        return new Seen(position, UNSTATED, UNSTATED, 0, null);
    }

    /** Refuses a view from before a restore, whose positions have since gone to other events. */
    static Routes.Handler reading(Service service, Action action) {
        return call -> {
            var row = call.json();
            var seen = sentIn(call, row);
            long last = Math.max(call.view().through(), seen.isStated() ? seen.position : 0);
            if (last <= service.lastPosition()) {
                return action.on(call, row, seen);
            }
            // Any read brings a node that is merely behind up to date.
            return call.read(service.results().totals(), _ -> last <= service.lastPosition())
                    .thenCompose(isKnown -> {
                        if (!isKnown) {
                            throw ofAnotherHistory();
                        }
                        return action.on(call, row, seen);
                    });
        };
    }

    /** A position alone will do too, and {@code alerts_through} leaves later alerts out. */
    private static Seen sentIn(Call call, JsonRow row) {
        return parse(call, row.get("seen"))
                .upTo(CaseRoutes.number("alerts_through", row.get("alerts_through"), UNSTATED));
    }

    static Seen parse(Call call, @Nullable String text) {
        if (text == null || isPosition(text)) {
            return at(CaseRoutes.number("seen", text, UNSTATED));
        } else if (!text.matches(SHAPE)) {
            throw new BadInput("seen", text, "the seen of a file, unchanged");
        }
        long[] parts = Arrays.stream(text.replace("_", "").split("\\.", -1))
                .mapToLong(part -> part.isEmpty() ? UNSTATED : Long.parseLong(part, RADIX))
                .toArray();
        var whole = new Seen(parts[1], parts[2], parts[3], parts[4], null);
        var seen = text.contains("_") ? whole.showingOnly(Arrays.stream(parts).skip(5)) : whole;
        if (parts[0] != seen.history(call)) {
            throw ofAnotherHistory();
        }
        return seen;
    }

    static boolean isPosition(@Nullable String text) {
        return text != null && text.matches("[0-9]{1,18}");
    }

    boolean isStated() {
        return position != UNSTATED;
    }

    Viewpoint of(Call call) {
        return new Viewpoint(call.caller().name(), new ReadMark(isStated() ? position : 0, alerts), !isStated(), shown);
    }

    /** Through here, she knows how the subject itself was changed. For that alone, the header will do: it shows no note. */
    long changesThrough(Call call) {
        return isStated()
                ? Math.max(position, lastOwn)
                : call.view().isStated() ? call.view().through() : UNSTATED;
    }

    Seen upTo(long alert) {
        return new Seen(position, Math.min(alerts, alert), checkedThrough, lastOwn, shown);
    }

    Seen checkedUpTo(long last) {
        return new Seen(position, alerts, Math.min(checkedThrough, last), lastOwn, shown);
    }

    /** Of a page that has only some of the remarks in the standings that it may be used for. */
    Seen showingOnly(LongStream remarks) {
        var newest = remarks.filter(each -> each <= position)
                .boxed()
                .distinct()
                .sorted(Comparator.reverseOrder())
                .limit(MAX_SHOWN);
        return new Seen(position, alerts, checkedThrough, lastOwn, newest.collect(toUnmodifiableSet()));
    }

    /** After a further page, which is not the last. */
    Seen showingAlso(LongStream remarks) {
        return showingOnly(
                shown == null
                        ? remarks
                        : LongStream.concat(remarks, shown.stream().mapToLong(each -> each)));
    }

    Seen showingAll() {
        return new Seen(position, alerts, checkedThrough, lastOwn, null);
    }

    Seen afterOwn(long action) {
        return new Seen(position, alerts, checkedThrough, action, shown);
    }

    Json.Members asMember(Call call) {
        var text = LongStream.of(history(call), position, alerts, checkedThrough, lastOwn)
                .mapToObj(part -> part == UNSTATED ? "" : Long.toString(part, RADIX))
                .collect(joining("."));
        var remarks = shown == null
                ? ""
                : shown.stream()
                        .sorted()
                        .map(each -> "." + Long.toString(each, RADIX))
                        .collect(joining("", "_", ""));
        return json -> json.writeStringProperty("seen", text + remarks);
    }

    private long history(Call call) {
        return call.sender().historyOf(Math.max(position, lastOwn), alerts == UNSTATED ? 0 : alerts);
    }

    private static Problem ofAnotherHistory() {
        return Actions.refusal("it was made on a view of another cluster, as before a restore. Reload");
    }
}
