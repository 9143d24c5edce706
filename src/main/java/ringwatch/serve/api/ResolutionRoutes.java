package ringwatch.serve.api;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Lineage;
import ringwatch.base.model.Action;
import ringwatch.base.model.Precondition;
import ringwatch.serve.Service;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.Listing;
import ringwatch.serve.casework.ReadMark;
import ringwatch.serve.casework.ResolutionRules;
import ringwatch.serve.casework.Ruling;
import ringwatch.serve.casework.Standing;
import ringwatch.serve.casework.TimeoutQueue;
import ringwatch.serve.casework.TransferFile;
import ringwatch.serve.casework.Viewpoint;

/**
 * Releases and rejections. The {@link ResolutionRules} judge each on its transfer's {@link Standing}, and it is saved on
 * the condition that this has not changed at its place in the log. If it has, it is judged again.
 */
final class ResolutionRoutes {
    private final Service service;
    private final Actions actions;
    private final Paging positions;
    private final ChangeViews views;

    ResolutionRoutes(Service service, Actions actions, ClusterConfig config) {
        this.positions = new Paging(config.lineage(), Lineage.Fork::positions);
        this.views = new ChangeViews(config.currency());
        this.service = service;
        this.actions = actions;
    }

    void addTo(Routes routes, SameHistory sameHistory) {
        routes.add("POST", "/v1/transfers/{id}/actions", Access.ANALYST, sameHistory.guard(this::onTransfer));
        routes.add("POST", "/v1/cases/{id}/transfers", Access.ANALYST, sameHistory.guard(this::resolveCase));
        routes.add("POST", "/v1/timeouts/release", Access.ANALYST, sameHistory.guard(this::releaseClean));
        routes.add("GET", "/v1/resolutions", Access.ANY_TOKEN, this::resolutions);
    }

    /**
     * An action on one transfer, and what its author knew.
     *
     * @param position the transfer's, or 0 for whichever has the id
     * @param despite names the objections that she overrules
     */
    private record Request(Action action, long position, Viewpoint view, long despite) {
        Request pinnedTo(long transferPosition) {
            return new Request(action, transferPosition, view, despite);
        }
    }

    private static Viewpoint viewOf(Call call, JsonRow row) {
        return Viewpoint.asSent(
                call.caller().name(), new ReadMark(Actions.seenIfGiven(row), Actions.alertsThrough(row)));
    }

    private CompletionStage<Reply> onTransfer(Call call, JsonRow row) {
        return new TransferInPath(service, call).storedId().thenCompose(id -> {
            var request = new Request(
                    actions.parse(call, row, Action.Target.TRANSFER, id.toString()),
                    CaseRoutes.number("position", row.get("position"), 0),
                    viewOf(call, row),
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
                    long position = standing.file().position();
                    if (request.position != 0 && request.position != position) {
                        throw new Problem(409, "action: refused, because the id now belongs to another transfer");
                    }
                    var history = standing.file().history();
                    // A resend must equal what was stored, which names no transfer if an older release stored it.
                    var attempt = new Actions.Attempt(
                            history.resolution()
                                    .filter(_ -> request.action.verb().resolvesTransfer())
                                    .map(entry -> request.action.forTransferAt(
                                            entry.action().transferPosition()))
                                    .orElse(request.action),
                            Precondition.NONE);
                    if (request.action.verb().resolvesTransfer()
                            && history.resolution().isEmpty()) {
                        switch (ResolutionRules.forOne(request.action, request.view, request.despite, standing)) {
                            case Ruling.Allowed(var action) ->
                                attempt = new Actions.Attempt(action, standing.precondition(action.verb()));
                            case Ruling.Refused(var cause) -> throw Actions.refusal(cause);
                            case Ruling.Objected objected -> {
                                return reply(objected).now();
                            }
                            case Ruling.Spared _ ->
                                throw new IllegalStateException("Only a call for many transfers spares one");
                        }
                    }
                    return act(call, request, standing.file(), attempt)
                            .thenCompose(effect -> effect.isEmpty()
                                    ? onTransfer(call, request.pinnedTo(position), triesLeft - 1)
                                    : effect.reply(views, CaseViews::action).now());
                });
    }

    private CompletionStage<Actions.Effect> act(
            Call call, Request request, TransferFile file, Actions.Attempt attempt) {
        boolean rejects = request.action.verb() == Action.Verb.REJECT && file.isWaiting();
        return actions.refuseIfWithdrawn(
                        call,
                        rejects ? List.of(file) : List.of(),
                        request.view.seen().position())
                .thenCompose(evidence -> actions.act(call, attempt.and(evidence), file.history()));
    }

    private Reply reply(Ruling.Objected objected) {
        long despite = service.casework().format() >= 5 ? objected.despite() : objected.despiteInFormat4();
        var problem = Actions.refusal(objected.text()).answer();
        return new Answer(409, json -> {
                    problem.members().write(json);
                    json.writeNumberProperty("despite", despite);
                })
                .reply();
    }

    private CompletionStage<Reply> releaseClean(Call call, JsonRow row) {
        var isMeant = among(row.get("only"));
        var view = viewOf(call, row);
        var bulk = new BulkResolution(
                service,
                call,
                Action.Verb.RELEASE,
                row,
                (wish, standing) -> ResolutionRules.forCleanTimeout(wish, view, standing));
        long through = CaseRoutes.number("checked_through", row.get("checked_through"), Long.MAX_VALUE);
        var rules = service.casework().rules();
        Predicate<TransferFile> mustAsk =
                file -> rules.needsApprovalToRelease(file.transfer().amountMinor());
        Function<Predicate<TransferFile>, CompletionStage<Listing<TimeoutQueue.Row>>> release = among -> call.read(
                        service.casework()
                                .timeouts(
                                        List.of(TimeoutQueue.LateCheck.CLEAN),
                                        among,
                                        through,
                                        BulkResolution.MAX_PER_BATCH),
                        TimeoutQueue.Page::rows)
                .thenCompose(listing -> bulk.resolve(listing.items().stream()
                                .map(timeout -> timeout.standing().file())
                                .filter(file -> isMeant.test(file.position()))
                                .toList())
                        .thenApply(_ -> listing));
        // Those that need a second name stay in the list while they wait for it, so they come last.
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

    /** @param positions with commas between, or null for all */
    private static Predicate<Long> among(@Nullable String positions) {
        return positions == null
                ? _ -> true
                : Arrays.stream(positions.split(","))
                        .map(text -> CaseRoutes.number("only", text, 0))
                        .collect(Collectors.toSet())::contains;
    }

    /** Goes through the transfers that one page of a case's alerts cites. */
    private CompletionStage<Reply> resolveCase(Call call, JsonRow row) {
        var id = call.parameter("id");
        var verb = Choices.one("action", row.get("action"), List.of(Action.Verb.RELEASE, Action.Verb.REJECT));
        var view = viewOf(call, row);
        long through = view.seen().alerts();
        long seen = view.seen().position();
        var bulk = new BulkResolution(
                service, call, verb, row, (wish, standing) -> ResolutionRules.forAllOfCase(id, wish, view, standing));
        var page = service.casework().caseFile(id, Paging.after(call), CaseRoutes.MAX_ALERTS);
        return call.read(page, () -> CaseRoutes.missing("case", id), file -> file)
                .thenCompose(file -> {
                    if (verb == Action.Verb.RELEASE) {
                        Actions.refuse(ResolutionRules.confirmationOfAll(file.state(), through));
                    }
                    var files = file.stoppedThrough(through);
                    boolean more = file.goesOnBelow(through);
                    if (seen != Long.MAX_VALUE) {
                        bulk.whileUntouched(id, file.readAt());
                    }
                    // Only the first page looks at the whole case, or each would read all that those before it
                    // resolved.
                    return actions.refuseIfColleagueResolved(call, id, Paging.after(call) == 0 ? seen : Long.MAX_VALUE)
                            .thenCompose(_ -> bulk.resolve(files))
                            .thenApply(_ -> bulk.reply(json -> {
                                json.writeNumberProperty("resolved", bulk.resolved());
                                bulk.spared(Ruling.Cause.IN_OTHER_CASES).write(json);
                                json.writeStringProperty("next", more ? Long.toString(file.next()) : null);
                            }));
                });
    }

    /** A bank learns what became of its transfers, but not who decided it or why. */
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
                            (bank.isEmpty() ? CaseViews.action(entry) : CaseViews.deed(entry)).write(json);
                        })
                .handle(call);
    }
}
