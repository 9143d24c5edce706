package ringwatch.serve.api;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import ringwatch.base.input.Names;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.serve.Service;
import ringwatch.serve.casework.CaseFile;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.Surroundings;
import ringwatch.serve.query.Read;

/** What analysts do to cases and accounts. */
final class ActionRoutes {
    private final Service service;
    private final Actions actions;

    ActionRoutes(Service service) {
        this.service = service;
        this.actions = new Actions(service);
    }

    void addTo(Routes routes) {
        routes.add("POST", "/v1/cases/{id}/actions", Access.ANALYST, this::onCase);
        routes.add("POST", "/v1/accounts/{id}/actions", Access.ANALYST, this::onAccount);
        new ResolutionRoutes(service, actions).addTo(routes);
    }

    private CompletionStage<Reply> onCase(Call call) {
        var id = call.parameter("id");
        var row = call.json();
        var action = Actions.parse(call, row, Action.Target.CASE, id);
        long readAt = CaseRoutes.number("read_at", row.get("read_at"), Long.MAX_VALUE);
        return call.read(service.casework().caseFile(id, 0, 1), () -> CaseRoutes.missing("case", id), file -> file)
                .thenCompose(file -> {
                    long through = Math.min(action.alertsThrough(), file.alertsThrough());
                    var attempt = new Actions.Attempt(action.withAlertsThrough(through), null);
                    var history = file.state().history();
                    boolean isNewClosing = action.verb().closesCase()
                            && history.originalOf(attempt.action()).isEmpty();
                    return ResolutionRoutes.refuseIfColleagueResolved(
                                    service, call, id, isNewClosing ? readAt : Long.MAX_VALUE)
                            .thenCompose(_ -> actions.act(call, attempt, history));
                })
                .thenCompose(entry -> action.verb().closesCase()
                        ? withOpenAlerts(call, id, entry.orElseThrow())
                        : reply(entry).now());
    }

    /** Alerts that its author had not seen keep a case open, and she must learn of them. */
    private CompletionStage<Reply> withOpenAlerts(Call call, String id, History.Entry closing) {
        return call.after(service.casework().caseFile(id, 0, 1), read -> {
            if (!(read instanceof Read.Found<CaseFile>(CaseFile file))) {
                throw Problem.unknown();
            }
            return Reply.ok(json -> {
                CaseViews.action(closing).write(json);
                json.writeNumberProperty("open_alert_count", file.state().openAlerts());
            });
        });
    }

    private CompletionStage<Reply> onAccount(Call call) {
        var id = Names.anyAccount("id", call.parameter("id"));
        var row = call.json();
        var action = Actions.parse(call, row, Action.Target.ACCOUNT, id);
        if (action.verb() == Action.Verb.FLAG_MULE) {
            var _ = Names.account("id", call.parameter("id"));
        }
        long seen = action.verb() == Action.Verb.NOTE ? Long.MAX_VALUE : Actions.seenIfGiven(row);
        return call.read(service.casework().lastPosition(), position -> position)
                .thenCompose(readAt -> historyOfAccount(call, action).thenCompose(history -> {
                    Actions.refuse(history.changeByColleague(action.by(), seen));
                    var condition =
                            seen == Long.MAX_VALUE ? null : new Event.Condition(readAt, List.of(action.subject()), 2);
                    return actions.act(call, new Actions.Attempt(action, condition), history);
                }))
                .thenApply(ActionRoutes::reply);
    }

    /** A mule may be reported before its first transfer. Any other action on an unknown account is taken for a slip. */
    private CompletionStage<History> historyOfAccount(Call call, Action action) {
        var account = action.subject();
        var known = action.verb() == Action.Verb.FLAG_MULE
                ? CompletableFuture.completedFuture(true)
                : call.read(
                        service.casework().around(new Surroundings.Thing(Surroundings.Kind.ACCOUNT, account), null),
                        () -> CaseRoutes.missing("account", account.toString()),
                        _ -> true);
        return known.thenCompose(
                _ -> call.read(service.casework().histories(Action.Target.ACCOUNT, List.of(account)), List::getFirst));
    }

    private static Reply reply(Optional<History.Entry> entry) {
        return Reply.ok(CaseViews.action(entry.orElseThrow(Actions::atTheSameMoment)));
    }
}
