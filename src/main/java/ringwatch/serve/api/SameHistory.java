package ringwatch.serve.api;

import java.util.UUID;
import java.util.concurrent.CompletionStage;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import ringwatch.serve.Service;
import ringwatch.serve.casework.Ruling;

/** Refuses an action whose author's view is from before a restore. Its positions have since gone to other events. */
record SameHistory(Service service, UUID cluster) {
    Routes.Handler guard(BiFunction<Call, JsonRow, CompletionStage<Reply>> action) {
        return call -> {
            var row = call.json();
            var named = row.get("cluster");
            if (named != null && !named.equals(cluster.toString())) {
                throw refusal();
            }
            long last = Stream.of("seen", "read_at", "checked_through")
                    .mapToLong(field -> CaseRoutes.number(field, row.get(field), 0))
                    .reduce(Math.max(call.view().through(), positionInDespite(row)), Math::max);
            if (last <= service.lastPosition()) {
                return action.apply(call, row);
            }
            // Any read brings a node that is merely behind up to date.
            return call.read(service.results().totals(), _ -> last <= service.lastPosition())
                    .thenCompose(isKnown -> {
                        if (!isKnown) {
                            throw refusal();
                        }
                        return action.apply(call, row);
                    });
        };
    }

    /** A {@code despite} is a position or a digest. */
    private static long positionInDespite(JsonRow row) {
        long despite = CaseRoutes.number("despite", row.get("despite"), 0);
        return despite < Ruling.Objected.FIRST_DIGEST ? despite : 0;
    }

    private static Problem refusal() {
        return new Problem(
                409, "action: refused, because it was made on a view of another cluster, as before a restore. Reload");
    }
}
