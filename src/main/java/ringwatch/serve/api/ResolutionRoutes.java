package ringwatch.serve.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Predicate;
import ringwatch.base.model.Action;
import ringwatch.base.model.Precondition;
import ringwatch.serve.Service;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.Listing;
import ringwatch.serve.casework.Overruling;
import ringwatch.serve.casework.ResolutionRules;
import ringwatch.serve.casework.Ruling;
import ringwatch.serve.casework.Standing;
import ringwatch.serve.casework.TimeoutQueue;
import ringwatch.serve.casework.TransferFile;

/**
 * Releases and rejections. The {@link ResolutionRules} judge each on its transfer's {@link Standing}, and it is saved on
 * the condition that this has not changed at its place in the log. If it has, it is judged again.
 */
record ResolutionRoutes(Service service, Actions actions, Paging positions, ChangeViews views) {

    void addTo(Routes routes) {
        var ofStaff = Seen.reading(service, this::onTransfer);
        var ofBank = new BankResolution(service, actions);
        routes.add(
                "POST",
                "/v1/transfers/{id}/actions",
                Access.ANY_TOKEN,
                call -> (call.caller().role().isStaff() ? ofStaff : ofBank).handle(call));
        routes.add("POST", "/v1/cases/{id}/transfers", Access.ANALYST, Seen.reading(service, this::resolveCase));
        routes.add("POST", "/v1/timeouts/release", Access.ANALYST, Seen.reading(service, this::releaseClean));
        routes.add("GET", "/v1/resolutions", Access.ANY_TOKEN_AS_IT_IS, this::resolutions);
    }

    /**
     * An action on one transfer, and what its author knew.
     *
     * @param position the transfer's, or 0 for whichever has the id
     * @param despite names the objections that she overrules
     */
    private record Request(Action action, long position, Seen seen, long despite) {
        Request pinnedTo(long transferPosition) {
            return new Request(action, transferPosition, seen, despite);
        }
    }

    private CompletionStage<Reply> onTransfer(Call call, JsonRow row, Seen seen) {
        return new TransferInPath(service, call).storedId().thenCompose(id -> {
            var request = new Request(
                    actions.parse(call, row, seen, Action.Target.TRANSFER, id),
                    CaseRoutes.number("position", row.get("position"), 0),
                    seen,
                    CaseRoutes.number("despite", row.get("despite"), 0));
            return onTransfer(call, request, Actions.MAX_TRIES);
        });
    }

    private CompletionStage<Reply> onTransfer(Call call, Request request, int triesLeft) {
        return actions.standings(call, List.of(request.action.subject()), triesLeft)
                .thenCompose(found -> {
                    if (found.isEmpty()) {
                        throw CaseRoutes.missing("transfer", call.parameter("id"));
                    }
                    var standing = found.getFirst();
                    var file = standing.file();
                    if (request.position != 0 && request.position != file.position()) {
                        throw Actions.refusal("the id now belongs to another transfer");
                    }
                    var wish = request.action;
                    var resolution = file.history().resolution();
                    if (!wish.verb().resolvesTransfer()) {
                        return act(call, request, file, new Actions.Attempt(wish, Precondition.NONE), triesLeft);
                    } else if (resolution.isPresent()) {
                        // A resend must equal what was stored, which names no transfer if an older release stored it.
                        var resend =
                                wish.forTransferAt(resolution.get().action().transferPosition());
                        return act(call, request, file, new Actions.Attempt(resend, Precondition.NONE), triesLeft);
                    }
                    return switch (ResolutionRules.forOne(wish, request.seen.of(call), request.despite, standing)) {
                        case Ruling.Allowed(var action) ->
                            act(
                                    call,
                                    request,
                                    file,
                                    new Actions.Attempt(action, standing.precondition(action.verb())),
                                    triesLeft);
                        case Ruling.Refused(var cause) -> throw Actions.refusal(cause);
                        case Ruling.Objected(var needed) -> reply(needed).now();
                        case Ruling.Spared _ ->
                            throw new IllegalStateException("Only a call for many transfers spares one");
                    };
                });
    }

    private CompletionStage<Reply> act(
            Call call, Request request, TransferFile file, Actions.Attempt attempt, int triesLeft) {
        boolean rejects = request.action.verb() == Action.Verb.REJECT && file.isWaiting();
        return actions.refuseIfWithdrawn(call, rejects ? List.of(file) : List.of(), request.seen.position())
                .thenCompose(evidence -> actions.act(call, attempt.and(evidence), file.history()))
                .thenCompose(effect -> effect.isEmpty()
                        ? onTransfer(call, request.pinnedTo(file.position()), triesLeft - 1)
                        : effect.reply(views, CaseViews::action).now());
    }

    private static Reply reply(Overruling needed) {
        var problem = Actions.refusal(needed.text()).answer();
        return new Answer(409, json -> {
                    problem.members().write(json);
                    json.writeNumberProperty("despite", needed.despite());
                })
                .reply();
    }

    private CompletionStage<Reply> releaseClean(Call call, JsonRow row, Seen seen) {
        var view = seen.of(call);
        var bulk = new BulkResolution(
                service,
                call,
                Action.Verb.RELEASE,
                Actions.why(row, Action.Verb.RELEASE, BulkResolution.MAX_WHY_CHARS),
                seen,
                List.of(),
                (wish, standing) -> ResolutionRules.forCleanTimeout(wish, view, standing));
        var rules = service.casework().rules();
        Predicate<TransferFile> mustAsk =
                file -> rules.needsApprovalToRelease(file.transfer().amountMinor());
        Function<Predicate<TransferFile>, CompletionStage<Listing<TimeoutQueue.Row>>> release = among -> call.read(
                        service.casework()
                                .timeouts(
                                        new TimeoutQueue.Filter(List.of(TimeoutQueue.LateCheck.CLEAN), among),
                                        seen.checkedThrough(),
                                        BulkResolution.MAX_PER_BATCH),
                        TimeoutQueue.Page::rows)
                .thenCompose(listing -> bulk.resolve(listing.items().stream()
                                .map(timeout -> timeout.standing().file())
                                .toList())
                        .thenApply(_ -> listing));
        // Only so many requests of one name can wait, so those that need a second name come last.
        return release.apply(mustAsk.negate())
                .thenCompose(paid -> isFull(paid) || !rules.hasSecondApprovals()
                        ? CompletableFuture.completedFuture(isFull(paid) || !paid.complete())
                        : release.apply(mustAsk)
                                .thenApply(asked -> isFull(asked) || !asked.complete() || !paid.complete()))
                .thenApply(more -> bulk.reply(json -> {
                    json.writeNumberProperty("released", bulk.resolved());
                    bulk.spared(Ruling.Cause.CHANGED_SINCE).write(json);
                    json.writeBooleanProperty("more", more && !bulk.onlyAsked());
                }));
    }

    private static boolean isFull(Listing<?> listing) {
        return listing.items().size() == BulkResolution.MAX_PER_BATCH;
    }

    private CompletionStage<Reply> resolveCase(Call call, JsonRow row, Seen seen) {
        var verb = Choices.one("action", row.get("action"), List.of(Action.Verb.RELEASE, Action.Verb.REJECT));
        var why = Actions.why(row, verb, BulkResolution.MAX_WHY_CHARS);
        var id = call.parameter("id");
        return call.read(service.casework().caseStanding(id), () -> CaseRoutes.missing("case", id), found -> found)
                .thenCompose(standing -> CaseResolution.of(service, call, row, verb, why, seen, standing))
                .thenCompose(page -> page.finish(Actions.Effect.NONE, false, _ -> {}));
    }

    /** A bank learns what became of its transfers, and a switch of all, but not who decided it or why. */
    private CompletionStage<Reply> resolutions(Call call) {
        var prefix = call.idPrefix();
        var bank = prefix.isEmpty() ? "" : call.caller().name();
        return positions
                .<History.Entry>of(
                        (after, limit) -> service.casework().resolutions(bank, after, limit), entry -> json -> {
                            json.writeStringProperty(
                                    "id", entry.action().subject().toString().substring(prefix.length()));
                            if (entry.action().transferPosition() != 0) {
                                json.writeNumberProperty(
                                        "transfer_position", entry.action().transferPosition());
                            }
                            (call.caller().role().isStaff() ? CaseViews.action(entry) : CaseViews.deed(entry))
                                    .write(json);
                        })
                .handle(call);
    }
}
