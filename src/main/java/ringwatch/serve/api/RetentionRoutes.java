package ringwatch.serve.api;

import static ringwatch.client.Call.POSITION_HEADER;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletionStage;
import java.util.function.UnaryOperator;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Event;
import ringwatch.base.model.Retention;
import ringwatch.cluster.ledger.Premise;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.pipeline.retention.Forgetting;
import ringwatch.serve.Service;

/** Shows and changes how long edges and records are kept. */
final class RetentionRoutes {
    private static final long SHORTEST_MICROS = 1_000_000;
    private static final int MAX_TRIES = 10;

    /** A time that is absent stays as it is. */
    private record Wish(OptionalLong edges, OptionalLong records, boolean dryRun, boolean confirmed) {
        Retention applyTo(Retention inForce) {
            return new Retention(edges.orElse(inForce.wantedEdgesMicros()), records.orElse(inForce.recordsMicros()));
        }
    }

    private final Service service;

    RetentionRoutes(Service service) {
        this.service = service;
    }

    void addTo(Routes routes) {
        routes.add("GET", "/v1/retention", Access.ANALYST, this::show);
        routes.add("POST", "/v1/retention", Access.ADMIN, this::change);
    }

    private CompletionStage<Reply> show(Call call) {
        return call.read(service.controls().retention(UnaryOperator.identity()), now -> Reply.ok(view(now)));
    }

    private CompletionStage<Reply> change(Call call) {
        var row = call.json();
        row.requireOnly(List.of("edges", "records", "dry_run", "confirm"));
        var wish = new Wish(
                micros(row, "edges"),
                micros(row, "records"),
                Boolean.TRUE.equals(row.bool("dry_run")),
                Boolean.TRUE.equals(row.bool("confirm")));
        if (wish.edges.isEmpty() && wish.records.isEmpty()) {
            throw new Problem(400, "edges, records: got neither, expected one or both");
        }
        return plan(call, row, wish, MAX_TRIES);
    }

    /** The plan is saved only if the retention is still the one that it was made from. Otherwise it is made again. */
    private CompletionStage<Reply> plan(Call call, JsonRow row, Wish wish, int triesLeft) {
        return call.read(service.controls().retention(wish::applyTo), planned -> planned)
                .thenCompose(planned -> {
                    if (wish.edges.orElse(0) > planned.retention().recordsMicros()) {
                        throw new BadInput("edges", String.valueOf(row.get("edges")), "no longer than records");
                    } else if (wish.dryRun) {
                        return Reply.ok(view(planned)).now();
                    }
                    return save(call, planned, wish.confirmed)
                            .thenCompose(receipt -> receipt instanceof Receipt.Outdated && triesLeft > 1
                                    ? plan(call, row, wish, triesLeft - 1)
                                    : saved(planned, receipt).now());
                });
    }

    /** Nothing brings back what is forgotten, and PT6M is easily written for six months. */
    private CompletionStage<Receipt> save(Call call, Forgetting planned, boolean confirmed) {
        if (!confirmed && !planned.after().equals(planned.before())) {
            throw new Problem(
                    409,
                    ("confirm: this would at once, and for good, take the transfers through position %d out of the graph,"
                                    + " and forget %d rows and %d alerts. Nothing is changed unless you confirm it")
                            .formatted(
                                    planned.after().edges(),
                                    planned.after().rows() - planned.before().rows(),
                                    planned.after().alerts() - planned.before().alerts()));
        } else if (planned.retention().isShorterThan(planned.replaces()) && call.watch() != null) {
            throw new Problem(
                    428,
                    POSITION_HEADER
                            + ": got none, but a shorter retention needs this header, so that a late copy cannot undo a correction. Send it again with this answer's");
        }
        var change = new Amendment(
                List.of(new Event.RetentionChanged(planned.retention())),
                call.author(),
                new Premise.RetentionIs(planned.replaces()));
        return call.after(service.intake().save(change), receipt -> receipt);
    }

    private static Reply saved(Forgetting planned, Receipt receipt) {
        var position = Views.position(OutcomeViews.firstPosition(receipt));
        return Reply.ok(json -> {
            position.write(json);
            view(planned).write(json);
        });
    }

    /** Empty if the field is absent. Null is a value: for ever. */
    private static OptionalLong micros(JsonRow row, String field) {
        if (!row.has(field)) {
            return OptionalLong.empty();
        }
        long micros = RuleRoutes.windowMicros(row, field);
        if (micros < SHORTEST_MICROS) {
            throw new BadInput(field, String.valueOf(row.get(field)), "a second or more");
        }
        return OptionalLong.of(micros);
    }

    private static Json.Members view(Forgetting forgetting) {
        var cutoff = forgetting.after();
        return json -> {
            json.writeStringProperty(
                    "edges", RuleRoutes.window(forgetting.retention().edgesMicros()));
            json.writeStringProperty(
                    "records", RuleRoutes.window(forgetting.retention().recordsMicros()));
            json.writeNumberProperty("edges_forgotten_through", cutoff.edges());
            json.writeNumberProperty("records_forgotten_through", cutoff.records());
            json.writeNumberProperty("decisions_forgotten", cutoff.rows());
            json.writeNumberProperty("alerts_forgotten", cutoff.alerts());
        };
    }
}
