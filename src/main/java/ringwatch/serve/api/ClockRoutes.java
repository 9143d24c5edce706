package ringwatch.serve.api;

import java.time.ZoneOffset;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Times;
import ringwatch.cluster.ledger.Stamps;
import ringwatch.serve.Controls;
import ringwatch.serve.Service;

/** What the {@code clock} command speaks. */
record ClockRoutes(Service service) {
    private static final double MICROS_PER_SECOND = 1e6;

    void addTo(Routes routes) {
        routes.add(
                "GET",
                "/v1/clock",
                Access.ADMIN,
                call -> call.read(service.controls().clocks(), ClockRoutes::view));
        routes.add("POST", "/v1/clock/reset", Access.ADMIN, this::reset);
    }

    private CompletionStage<Reply> reset(Call call) {
        long seenMicros = lastStamp(Objects.requireNonNullElse(call.query("last_stamp"), ""));
        return call.read(
                service.controls().resetStamps(seenMicros, call.caller().tokenHash()), clocks -> {
                    var refusal = clocks.stamps().refusal();
                    if (refusal == null) {
                        return view(clocks);
                    } else if (refusal != Stamps.Refusal.AHEAD) {
                        throw new Problem(409, refusal.cause() + ". Set the clocks right first");
                    } else if (clocks.stamps().lastStampMicros() != seenMicros) {
                        throw new Problem(
                                409,
                                "last_stamp: it is "
                                        + Times.format(clocks.stamps().lastStampMicros()));
                    }
                    throw Problem.unknown();
                });
    }

    private static long lastStamp(String text) {
        try {
            return Times.parse(text, ZoneOffset.UTC);
        } catch (BadInput _) {
            throw new BadInput("last_stamp", text, "the one that GET /v1/clock gives");
        }
    }

    private static Reply view(Controls.Clocks clocks) {
        var stamps = clocks.stamps();
        return Reply.ok(json -> {
            json.writeStringProperty("time", Times.format(stamps.timeMicros()));
            json.writeStringProperty(
                    "last_stamp", stamps.lastStampMicros() == 0 ? null : Times.format(stamps.lastStampMicros()));
            json.writeStringProperty(
                    "refusal",
                    stamps.refusal() == null ? null : stamps.refusal().cause());
            Json.objects(json, "members", clocks.members(), member -> item -> {
                item.writeNumberProperty("id", member);
                var micros = clocks.offsetsMicros().get(member);
                if (micros != null) {
                    item.writeNumberProperty("offset_seconds", micros / MICROS_PER_SECOND);
                }
            });
        });
    }
}
