package ringwatch.serve.api;

import java.util.Currency;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import ringwatch.base.input.Amounts;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.RuleValues;
import ringwatch.base.input.Times;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Transfer;
import ringwatch.serve.Service;
import ringwatch.serve.casework.Trace;
import ringwatch.serve.casework.TransferFile;

/** Where a transfer's money went. */
record TraceRoutes(Service service, Currency currency) {

    private static final long LARGEST_ANSWER_BYTES = 4 << 20;

    void addTo(Routes routes) {
        routes.add("GET", "/v1/transfers/{id}/trace", Access.ANALYST, this::trace);
    }

    private CompletionStage<Reply> trace(Call call) {
        var id = call.parameter("id");
        long hops = CaseRoutes.number("hops", call.query("hops"), Trace.USUAL_HOPS);
        if (hops < 1 || hops > Rules.MAX_LEGS) {
            throw new BadInput("hops", Long.toString(hops), "a number from 1 to " + Rules.MAX_LEGS);
        }
        long withinMicros = RuleValues.durationMicros(
                "within", Objects.requireNonNullElse(call.query("within"), Trace.USUAL_WINDOW.toString()));
        call.reserve(LARGEST_ANSWER_BYTES);
        return call.read(
                        new TransferInPath(service, call)
                                .storedId()
                                .thenCompose(it -> service.casework().files(List.of(it))),
                        files -> files.items().stream()
                                .findFirst()
                                .orElseThrow(() -> CaseRoutes.missing("transfer", id)))
                .thenCompose(origin -> call.read(
                        service.casework().trace(origin, (int) hops, withinMicros),
                        trace -> Reply.ok(view(origin, trace))));
    }

    private Json.Members view(TransferFile origin, Trace trace) {
        return json -> {
            payment(origin.transfer()).write(json);
            json.writeStringProperty("traced", Amounts.format(origin.keptMinor(), currency));
            Json.objects(json, "legs", trace.legs(), this::leg);
            Json.objects(json, "waiting", trace.waiting(), this::leg);
            Json.objects(json, "resting", trace.resting(), rest -> _ -> {
                json.writeStringProperty("account", rest.account().toString());
                json.writeStringProperty("amount", Amounts.format(rest.amountMinor(), currency));
                if (rest.end() != null) {
                    json.writeStringProperty("ended", Choices.label(rest.end()));
                }
            });
            json.writeBooleanProperty("complete", trace.complete());
        };
    }

    private Json.Members leg(Trace.Leg leg) {
        return json -> {
            payment(leg.transfer()).write(json);
            json.writeNumberProperty("position", leg.position());
            json.writeStringProperty("traced", Amounts.format(leg.tracedMinor(), currency));
            json.writeNumberProperty("hop", leg.hop());
        };
    }

    private Json.Members payment(Transfer transfer) {
        return json -> {
            json.writeStringProperty("id", transfer.id().toString());
            json.writeStringProperty("payer", transfer.payer().toString());
            json.writeStringProperty("payee", transfer.payee().toString());
            json.writeStringProperty("amount", Amounts.format(transfer.amountMinor(), currency));
            json.writeStringProperty("time", Times.format(transfer.timeMicros()));
        };
    }
}
