package ringwatch.serve.api;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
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
 */
record Seen(long position, long alerts, long checkedThrough, long lastOwn) {
    static final long UNSTATED = Long.MAX_VALUE;

    private static final int RADIX = Character.MAX_RADIX;
    private static final String SHAPE = "([0-9a-z]{1,12}\\.){2}([0-9a-z]{0,12}\\.){2}[0-9a-z]{1,12}";

    /** An action that rests on what its author has seen. */
    interface Action {
        CompletionStage<Reply> on(Call call, JsonRow row, Seen seen);
    }

    static Seen of(ReadMark read) {
        return new Seen(read.position(), read.alerts(), UNSTATED, 0);
    }

    /** Of something that no alert bears on. */
    static Seen at(long position) {
        return new Seen(position, UNSTATED, UNSTATED, 0);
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
        if (text == null || text.matches("[0-9]{1,18}")) {
            return at(CaseRoutes.number("seen", text, UNSTATED));
        } else if (!text.matches(SHAPE)) {
            throw new BadInput("seen", text, "the seen of a file, unchanged");
        }
        long[] parts = Arrays.stream(text.split("\\.", -1))
                .mapToLong(part -> part.isEmpty() ? UNSTATED : Long.parseLong(part, RADIX))
                .toArray();
        var seen = new Seen(parts[1], parts[2], parts[3], parts[4]);
        if (parts[0] != seen.history(call)) {
            throw ofAnotherHistory();
        }
        return seen;
    }

    boolean isStated() {
        return position != UNSTATED;
    }

    Viewpoint of(Call call) {
        return new Viewpoint(call.caller().name(), new ReadMark(isStated() ? position : 0, alerts), !isStated());
    }

    /** Through here, she knows how the subject itself was changed. For that alone, the header will do: it shows no note. */
    long changesThrough(Call call) {
        return isStated()
                ? Math.max(position, lastOwn)
                : call.view().isStated() ? call.view().through() : UNSTATED;
    }

    Seen upTo(long alert) {
        return new Seen(position, Math.min(alerts, alert), checkedThrough, lastOwn);
    }

    Seen afterOwn(long action) {
        return new Seen(position, alerts, checkedThrough, action);
    }

    Json.Members asMember(Call call) {
        var text = LongStream.of(history(call), position, alerts, checkedThrough, lastOwn)
                .mapToObj(part -> part == UNSTATED ? "" : Long.toString(part, RADIX))
                .collect(joining("."));
        return json -> json.writeStringProperty("seen", text);
    }

    private long history(Call call) {
        return call.sender().historyOf(Math.max(position, lastOwn), alerts == UNSTATED ? 0 : alerts);
    }

    private static Problem ofAnotherHistory() {
        return Actions.refusal("it was made on a view of another cluster, as before a restore. Reload");
    }
}
