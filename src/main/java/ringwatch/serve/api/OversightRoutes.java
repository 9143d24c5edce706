package ringwatch.serve.api;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Conflict;
import ringwatch.base.model.Event;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.pipeline.sink.OutcomeSink;
import ringwatch.serve.ApprovalAnswer;
import ringwatch.serve.Service;
import ringwatch.serve.casework.Oversight;
import ringwatch.serve.casework.Viewpoint;

/** The feeds of changes and of outcomes, and second approvals. */
record OversightRoutes(Service service, ChangeViews views, Paging positions) {

    void addTo(Routes routes) {
        var forwards = positions.of((after, limit) -> oversight().changes(after, limit), views::change);
        var backwards = positions.of((before, limit) -> oversight().changesBefore(before, limit), views::change);
        routes.add(
                "GET",
                "/v1/changes",
                Access.ADMIN,
                call -> ("true".equals(call.query("newest_first")) ? backwards : forwards).handle(call));
        routes.add(
                "GET",
                "/v1/approvals",
                Access.ANALYST,
                positions.of((after, limit) -> oversight().requests(after, limit), views::request));
        routes.add(
                "GET",
                "/v1/outcomes",
                Access.ANALYST,
                positions.of((after, limit) -> service.casework().outcomes(after, limit), this::outcome));
        routes.add("GET", "/v1/approvals/{id}", Access.ANALYST, this::show);
        routes.add("POST", "/v1/approvals/{id}", Access.ANALYST, Seen.reading(service, this::answer));
    }

    private Json.Members outcome(OutcomeSink.Told told) {
        return json -> {
            json.writeStringProperty("transfer", told.outcome().transfer().toString());
            json.writeNumberProperty("transfer_position", told.outcome().transferPosition());
            CaseViews.outcome(told, views.currency()).write(json);
            json.writeStringProperty("by", told.outcome().by());
        };
    }

    private Oversight oversight() {
        return service.casework().oversight();
    }

    /** The view is of the moment before the standing was read, and no earlier than the request as it is shown. */
    private CompletionStage<Reply> show(Call call) {
        var id = call.parameter("id");
        return call.read(oversight().requestAsOfNow(id), () -> missing(id), found -> found)
                .thenCompose(found -> standingBehind(call, found.entry())
                        .thenCombine(
                                obstacleTo(found.entry(), call),
                                (standing, obstacle) -> Reply.ok(json -> {
                                    views.entry(found.entry()).write(json);
                                    if (found.entry().status() == Approvals.Status.WAITING) {
                                        Seen.of(found.read()).asMember(call).write(json);
                                    }
                                    standing.ifPresent(members -> Json.object(json, "standing", members));
                                    obstacle.ifPresent(cause -> json.writeStringProperty("obstacle", cause));
                                })));
    }

    /** That of the transfer, case or account which a waiting request is about. */
    private CompletionStage<Optional<Json.Members>> standingBehind(Call call, Approvals.Entry entry) {
        var files = new CaseViews(service, views.currency());
        return entry.request()
                .subject()
                .filter(_ -> entry.status() == Approvals.Status.WAITING)
                .map(on -> switch (on.target()) {
                    case TRANSFER -> files.standingOf(call, on.subject());
                    case CASE -> files.standingOfCase(call, on.subject());
                    case ACCOUNT -> files.standingOfAccount(call, on.subject()).thenApply(Optional::of);
                })
                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
    }

    private CompletionStage<Optional<String>> obstacleTo(Approvals.Entry entry, Call call) {
        if (entry.status() != Approvals.Status.WAITING) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        var all = Viewpoint.ofAll(call.caller().name());
        return new ApprovalAnswer(service, call.caller(), call.author(), true, all, call.executor())
                .rehearse(entry)
                .thenApply(fate -> switch (fate) {
                    case ApprovalAnswer.Fate.Refused(var cause) -> Optional.of(cause);
                    case ApprovalAnswer.Fate.InConflict(var conflict) ->
                        Optional.of("it could undo a later change of " + conflict.thing());
                    default -> Optional.empty();
                });
    }

    private CompletionStage<Reply> answer(Call call, JsonRow row, Seen seen) {
        var id = call.parameter("id");
        var approves = row.bool("approve");
        if (approves == null) {
            throw BadInput.missing("approve", "true or false");
        }
        return new ApprovalAnswer(service, call.caller(), call.author(), approves, seen.of(call), call.executor())
                .give(id)
                .thenCompose(fate -> fate instanceof ApprovalAnswer.Fate.Counted(var entry)
                                && approves
                                && entry.request().change() instanceof Event.TokenGranted(var grant)
                        ? TokenRoutes.noteIfItExpires(service, call, grant).thenApply(_ -> fate)
                        : CompletableFuture.completedFuture(fate))
                .thenApply(fate -> switch (fate) {
                    case ApprovalAnswer.Fate.Counted(var entry) -> Reply.ok(views.entry(entry));
                    case ApprovalAnswer.Fate.NoSuchRequest _ -> throw missing(id);
                    case ApprovalAnswer.Fate.Forbidden(var cause) -> throw new Problem(403, "Authorization: " + cause);
                    case ApprovalAnswer.Fate.Refused(var cause) ->
                        throw new Problem(409, "approve: refused, because " + cause);
                    case ApprovalAnswer.Fate.InConflict(Conflict(String thing, long position)) ->
                        throw new Problem(
                                412,
                                "approve: refused, because it could undo a later change of %s (position %d). Decline it, and have it asked for anew if it is still wanted"
                                        .formatted(thing, position));
                    case ApprovalAnswer.Fate.Failed(var receipt) -> throw OutcomeViews.failure(receipt);
                });
    }

    private static Problem missing(String id) {
        return CaseRoutes.missing("request", id);
    }
}
