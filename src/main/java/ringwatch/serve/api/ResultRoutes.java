package ringwatch.serve.api;

import java.util.concurrent.CompletionStage;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Alert;
import ringwatch.serve.Service;
import ringwatch.serve.query.Results;

/** The feeds of decisions, alerts and cases. They span all banks, so no bank may read them. */
record ResultRoutes(Service service, Results results, Paging rows, Paging alerts, CasePages cases) {

    void addTo(Routes routes) {
        routes.add("GET", "/v1/decisions", Access.ANALYST, rows.of(results::decisions, Views::rowWithId));
        routes.add("GET", "/v1/alerts", Access.ANALYST, this::listAlerts);
        routes.add("GET", "/v1/cases", Access.ANALYST, cases::page);
        routes.add("GET", "/v1/cases/{id}", Access.ANALYST, this::oneCase);
        routes.add("GET", "/v1/committed", Access.ANY_TOKEN, this::committed);
        routes.add("GET", "/v1/totals", Access.ANALYST, this::totals);
    }

    private CompletionStage<Reply> listAlerts(Call call) {
        var strength = call.query("strength");
        if (strength != null && !strength.equals("strong")) {
            throw new BadInput("strength", strength, "strong, or none for all alerts");
        }
        return alerts.<Alert>of(
                        strength == null ? results::alerts : service.casework().byBank()::strongAlerts, Views::alert)
                .handle(call);
    }

    private CompletionStage<Reply> totals(Call call) {
        return call.read(
                results.totals(),
                totals -> Reply.ok(json -> {
                    json.writeNumberProperty("live_transfers", totals.liveTransfers());
                    json.writeNumberProperty("decisions", totals.decisions());
                    json.writeNumberProperty("alerts", totals.alerts());
                    json.writeNumberProperty("owed_checks", totals.owedChecks());
                }));
    }

    private CompletionStage<Reply> oneCase(Call call) {
        var id = call.parameter("id");
        return call.read(
                results.oneCase(id, Paging.after(call)),
                () -> new Problem(404, "id: there is no case " + BadInput.shown(id)),
                found -> Reply.ok(Views.oneCase(found)));
    }

    private CompletionStage<Reply> committed(Call call) {
        return call.read(
                results.announcedThrough(),
                position -> Reply.ok(json -> json.writeNumberProperty("announced_through", position)));
    }
}
