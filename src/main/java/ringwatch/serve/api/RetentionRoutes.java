package ringwatch.serve.api;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletionStage;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.RuleValues;
import ringwatch.base.model.Event;
import ringwatch.base.model.Retention;
import ringwatch.pipeline.retention.Forgetting;
import ringwatch.serve.Service;

/** Shows and changes how long edges and records are kept. */
record RetentionRoutes(Service service, Changes changes) {
    private static final long SHORTEST_MICROS = 1_000_000;

    /** A time that is absent stays as it is. */
    private record Wish(
            OptionalLong edges,
            OptionalLong records,
            OptionalLong shortestEdges,
            Optional<Boolean> historyByTime,
            boolean dryRun,
            boolean confirmed) {
        Retention applyTo(Retention inForce) {
            return new Retention(edges.orElse(inForce.wantedEdgesMicros()), records.orElse(inForce.recordsMicros()))
                    .withShortestEdges(shortestEdges.orElse(inForce.shortestEdgesMicros()))
                    .withHistoryByTime(historyByTime.orElse(inForce.historyByTime()));
        }
    }

    void addTo(Routes routes) {
        routes.add("GET", "/v1/retention", Access.ANALYST, changes.showing(this::show));
        routes.add("POST", "/v1/retention", Access.ADMIN, changes.showing(Seen.reading(service, this::change)));
    }

    private CompletionStage<Reply> show(Call call) {
        return call.read(service.results().endOfLog(), Seen::at)
                .thenCompose(seen -> call.read(
                        service.controls().retention(UnaryOperator.identity()),
                        now -> Reply.ok(json -> {
                            view(now).write(json);
                            seen.asMember(call).write(json);
                        })));
    }

    private CompletionStage<Reply> change(Call call, JsonRow row, Seen seen) {
        var wish = new Wish(
                micros(row, "edges"),
                micros(row, "records"),
                micros(row, "shortest_edges").stream()
                        .map(micros -> micros == Retention.FOREVER ? 0 : micros)
                        .findFirst(),
                Optional.ofNullable(row.bool("history_by_time")),
                Boolean.TRUE.equals(row.bool("dry_run")),
                Boolean.TRUE.equals(row.bool("confirm")));
        if (wish.edges.isEmpty()
                && wish.records.isEmpty()
                && wish.shortestEdges.isEmpty()
                && wish.historyByTime.isEmpty()) {
            throw new Problem(400, "edges, records, shortest_edges, history_by_time: got none, expected one or more");
        }
        // If the retention changes after this read, that change is one that the caller has not seen.
        return call.read(service.controls().retention(wish::applyTo), planned -> planned)
                .thenCompose(planned -> {
                    if (wish.edges.orElse(0) > planned.retention().recordsMicros()) {
                        throw new BadInput("edges", String.valueOf(row.get("edges")), "no longer than records");
                    }
                    return wish.dryRun ? Reply.ok(view(planned)).now() : save(call, seen, planned, wish.confirmed);
                });
    }

    /** Nothing brings back what is forgotten, and PT6M is easily written for six months. */
    private CompletionStage<Reply> save(Call call, Seen seen, Forgetting planned, boolean confirmed) {
        if (!confirmed && planned.forgetsAtOnce()) {
            throw new Problem(
                    409,
                    ("confirm: this would at once, and for good, take the transfers through position %d out of the graph,"
                                    + " and forget %d rows and %d alerts. Nothing is changed unless you confirm it")
                            .formatted(
                                    planned.edgesThrough(),
                                    planned.after().rows() - planned.before().rows(),
                                    planned.after().alerts() - planned.before().alerts()));
        } else if (planned.retention().isShorterThan(planned.replaces())
                && !call.view().isStated()
                && !seen.isStated()) {
            throw Changes.headerNeeded(
                    "a shorter retention always needs it, since nothing brings back what is forgotten");
        }
        return changes.save(
                call,
                seen,
                new Event.RetentionChanged(planned.retention()),
                position -> Reply.ok(json -> {
                            Views.position(position).write(json);
                            view(planned).write(json);
                        })
                        .now());
    }

    /** Empty if the field is absent. Null is a value: for ever. */
    private static OptionalLong micros(JsonRow row, String field) {
        if (!row.has(field)) {
            return OptionalLong.empty();
        }
        long micros = RuleValues.windowMicros(field, row.get(field));
        if (micros < SHORTEST_MICROS) {
            throw new BadInput(field, String.valueOf(row.get(field)), "a second or more");
        }
        return OptionalLong.of(micros);
    }

    static @Nullable String shortestEdgesOf(Retention retention) {
        return retention.forgetsEarly() ? RuleValues.window(retention.shortestEdgesMicros()) : null;
    }

    private static Json.Members view(Forgetting forgetting) {
        var cutoff = forgetting.after();
        return json -> {
            json.writeStringProperty(
                    "edges", RuleValues.window(forgetting.retention().edgesMicros()));
            json.writeStringProperty(
                    "records", RuleValues.window(forgetting.retention().recordsMicros()));
            json.writeStringProperty("shortest_edges", shortestEdgesOf(forgetting.retention()));
            json.writeBooleanProperty("history_by_time", forgetting.retention().historyByTime());
            json.writeNumberProperty("edges_forgotten_through", forgetting.edgesThrough());
            json.writeNumberProperty("edges_forgotten_early_through", forgetting.earlyThrough());
            json.writeNumberProperty("records_forgotten_through", cutoff.records());
            json.writeNumberProperty("decisions_forgotten", cutoff.rows());
            json.writeNumberProperty("alerts_forgotten", cutoff.alerts());
        };
    }
}
