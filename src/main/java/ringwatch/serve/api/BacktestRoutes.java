package ringwatch.serve.api;

import java.util.Currency;
import java.util.concurrent.CompletionStage;
import ringwatch.base.input.Amounts;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.serve.Service;
import ringwatch.serve.backtest.Backtests;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Judges saved transfers under other rules. It saves nothing, so a call may be sent again. */
record BacktestRoutes(Service service, Currency currency) {
    /** Both outcomes of a transfer, each with a ring, a path to a mule and a chain. */
    private static final long ANSWER_BYTES_PER_POSITION = 8_192;

    void addTo(Routes routes) {
        routes.add("POST", "/v1/backtest", Access.ANALYST, this::step);
    }

    private CompletionStage<Reply> step(Call call) {
        var row = call.json();
        var change = RuleRoutes.parse(row, currency);
        long[] positions =
                positions(JsonMapper.shared().readTree(row.json("positions").orElse("")));
        call.reserve(positions.length * ANSWER_BYTES_PER_POSITION);
        return RuleRoutes.requireKnownBanks(service, call, change)
                .thenCompose(_ -> call.read(
                        service.backtests().step(positions, change, currency),
                        () -> new BadInput(
                                "positions",
                                Long.toString(positions[positions.length - 1]),
                                "none above announced_through of /v1/committed"),
                        result -> Reply.ok(view(result))));
    }

    private static long[] positions(JsonNode list) {
        if (!list.isArray()
                || list.isEmpty()
                || list.size() > Backtests.MAX_POSITIONS
                || !list.valueStream().allMatch(BacktestRoutes::isPosition)) {
            throw new BadInput(
                    "positions",
                    list.toString(),
                    "a list of 1 to " + Backtests.MAX_POSITIONS + " positive whole numbers");
        }
        return list.valueStream()
                .mapToLong(JsonNode::asLong)
                .sorted()
                .distinct()
                .toArray();
    }

    private static boolean isPosition(JsonNode value) {
        return value.isIntegralNumber() && value.canConvertToLong() && value.asLong() > 0;
    }

    private Json.Members view(Backtests.Result result) {
        return json -> {
            Json.object(json, "in_force", RuleRoutes.inForce(result.inForce(), Rules.Field.OF_CHECKS, currency));
            Json.object(json, "tried", RuleRoutes.inForce(result.tried(), Rules.Field.OF_CHECKS, currency));
            Json.objects(json, "items", result.judged(), judged -> view(judged, result));
            json.writeArrayPropertyStart("left");
            result.left().forEach(json::writeNumber);
            json.writeEndArray();
        };
    }

    private Json.Members view(Backtests.Judged judged, Backtests.Result result) {
        return json -> {
            var id = judged.transfer().id();
            json.writeStringProperty("id", id.toString());
            json.writeNumberProperty("position", judged.position());
            json.writeStringProperty("payer", judged.transfer().payer().toString());
            json.writeStringProperty("payee", judged.transfer().payee().toString());
            json.writeStringProperty("amount", Amounts.format(judged.transfer().amountMinor(), currency));
            Json.object(json, "in_force", view(judged.inForce(), result.inForce(), id));
            Json.object(json, "tried", view(judged.tried(), result.tried(), id));
        };
    }

    private static Json.Members view(Backtests.Outcome outcome, Rules rules, Name id) {
        return json -> {
            json.writeBooleanProperty("finished", outcome.finished());
            Json.objects(json, "findings", outcome.findings(), finding -> _ -> {
                Views.evidence(finding).write(json);
                json.writeStringProperty(
                        "action", rules.effectOf(finding.kind(), id).label());
            });
            Json.strings(json, "busy", outcome.busy(), Object::toString);
            Json.strings(json, "busy_at_amount", outcome.busyAtAmount(), Object::toString);
        };
    }
}
