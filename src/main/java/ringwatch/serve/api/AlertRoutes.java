package ringwatch.serve.api;

import java.util.List;
import java.util.concurrent.CompletionStage;
import ringwatch.base.input.Names;
import ringwatch.base.model.Action;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Reason;
import ringwatch.pipeline.sink.OpenedCases;
import ringwatch.serve.Service;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.Listing;
import ringwatch.serve.casework.Standing;

/** The alerts of one transfer or account, strong and weak, and opening a case from a weak one. */
record AlertRoutes(Service service, FormerNames names, Actions actions, CaseViews views) {

    void addTo(Routes routes) {
        routes.add("GET", "/v1/transfers/{id}/alerts", Access.ANALYST, this::ofTransfer);
        routes.add("GET", "/v1/accounts/{id}/alerts", Access.ANALYST, this::ofAccount);
        routes.add(
                "POST",
                "/v1/transfers/{id}/case",
                Access.ANALYST,
                Seen.reading(service, (call, row, _) -> openCase(call, row, Actions.MAX_TRIES)));
    }

    private CompletionStage<Reply> ofTransfer(Call call) {
        var id = call.parameter("id");
        return call.read(
                new TransferInPath(service, call).storedId().thenCompose(service.casework()::alertsOfTransfer),
                () -> CaseRoutes.missing("transfer", id),
                found -> Reply.ok(CaseRoutes.listing(new Listing<>(found, true), views::exhibit)));
    }

    private CompletionStage<Reply> ofAccount(Call call) {
        var id = call.parameter("id");
        return names.ofAccount(
                call,
                Name.of(Names.anyAccount("id", id)),
                stored -> call.read(
                        service.casework().lookups().alertsOfAccount(stored),
                        () -> CaseRoutes.missing("account", id),
                        page -> Reply.ok(json -> {
                            CaseRoutes.listing(new Listing<>(page.exhibits(), page.complete()), views::exhibit)
                                    .write(json);
                            json.writeNumberProperty("searched", page.searched());
                        })));
    }

    /** An alert may have a case already, whoever or whatever opened it. */
    private CompletionStage<Reply> openCase(Call call, JsonRow row, int triesLeft) {
        var kind = Choices.one("kind", row.get("kind"), Reason.ALERTED);
        var why = Actions.why(row, Action.Verb.OPEN_CASE, Actions.MAX_WHY_CHARS);
        var id = call.parameter("id");
        return new TransferInPath(service, call)
                .storedId()
                .thenCompose(stored -> actions.standings(call, List.of(stored), triesLeft))
                .thenCompose(found -> {
                    var standing = found.stream().findFirst().orElseThrow(() -> CaseRoutes.missing("transfer", id));
                    var known = standing.file().caseOf(kind);
                    if (known.isPresent()) {
                        return joinCase(call, standing, known.get(), why);
                    }
                    var alert = standing.file().weakAlerts().stream()
                            .filter(weak -> weak.evidence().kind() == kind)
                            .filter(weak -> !service.casework().isForgotten(weak))
                            .findFirst()
                            .orElseThrow(() -> CaseRoutes.missing("alert", id + "/" + kind.label()));
                    var action = Action.opening(alert, call.caller().name(), service.nowMicros(), why);
                    // It has no effect if a colleague's opening or a cutoff came first, and another look tells which.
                    return actions.save(call, List.of(new Actions.Attempt(action, standing.stillKept())))
                            .thenCompose(effect -> effect.isEmpty()
                                    ? openCase(call, row, triesLeft - 1)
                                    : reply(OpenedCases.idOf(alert)).now());
                });
    }

    /** Its author has not seen that case. If it is open, her reason goes on its record. A closed one is not what she asked for. */
    private CompletionStage<Reply> joinCase(Call call, Standing standing, String id, String why) {
        var by = call.caller().name();
        boolean isResend = standing.file().history().entries().stream()
                .map(History.Entry::action)
                .anyMatch(first -> first.verb() == Action.Verb.OPEN_CASE
                        && OpenedCases.idOf(first.alertsThrough()).equals(id)
                        && first.by().equals(by)
                        && first.why().equals(why));
        var status = standing.cases().stream()
                .map(Standing.InCase::status)
                .filter(each -> each.id().equals(id))
                .findFirst()
                .orElseThrow();
        if (isResend) {
            return reply(id).now();
        } else if (!status.isOpen()) {
            throw Actions.refusal(
                    "the alert has the case " + id + ", which has been closed. Reopen that if you disagree");
        }
        var note = new Action(Action.Target.CASE, Name.of(id), Action.Verb.NOTE, by, service.nowMicros(), why, 0, 0);
        return actions.act(call, new Actions.Attempt(note, Precondition.NONE), status.history())
                .thenApply(_ -> reply(id));
    }

    private static Reply reply(String caseId) {
        return Reply.ok(json -> json.writeStringProperty("case", caseId));
    }
}
