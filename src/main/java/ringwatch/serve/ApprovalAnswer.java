package ringwatch.serve;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import ringwatch.base.model.Action;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Conflict;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Guarded;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.SenderView;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.casework.OutcomeRules;
import ringwatch.serve.casework.ReadMark;
import ringwatch.serve.casework.ResolutionRules;
import ringwatch.serve.casework.Viewpoint;
import ringwatch.serve.query.Conflicts;
import ringwatch.serve.query.Read;

/**
 * Approves or declines a request. An approved change is judged again, on the view that its request had, and offered on the
 * precondition that this still holds at its place in the log.
 *
 * @param view what the second name was shown
 */
public record ApprovalAnswer(
        Service service, Grant sender, Author author, boolean approves, Viewpoint view, Executor executor) {
    private static final int MAX_TRIES = 8;
    private static final Fate FORGOTTEN = new Fate.Refused("its transfer or case has outlived the retention");

    /** What came of it. */
    public sealed interface Fate {
        /** Now, or by an earlier copy of this answer. */
        record Counted(Approvals.Entry entry) implements Fate {}

        record NoSuchRequest() implements Fate {}

        record Forbidden(String cause) implements Fate {}

        record Refused(String cause) implements Fate {}

        record InConflict(Conflict conflict) implements Fate {}

        record Failed(Receipt receipt) implements Fate {}
    }

    private interface IfSound {
        CompletableFuture<Fate> on(Precondition precondition);
    }

    /** What approving a waiting request would come to, for anybody who may. It saves nothing. */
    public CompletableFuture<Fate> rehearse(Approvals.Entry entry) {
        return weigh(entry.request(), 1, _ -> completedFuture(new Fate.Counted(entry)));
    }

    /** Its steps run on the executor, one after another. */
    public CompletableFuture<Fate> give(String id) {
        return give(id, MAX_TRIES);
    }

    private CompletableFuture<Fate> give(String id, int triesLeft) {
        return after(
                service.casework().oversight().request(id),
                found -> found.map(entry -> judge(entry, triesLeft))
                        .orElseGet(() -> completedFuture(new Fate.NoSuchRequest())));
    }

    private CompletableFuture<Fate> judge(Approvals.Entry entry, int triesLeft) {
        var request = entry.request();
        // The ledger of an earlier format may let more pass than a node does.
        var bar = request.barTo(sender.name(), sender.role(), approves, service.format())
                .or(() -> request.barTo(sender.name(), sender.role(), approves, Formats.NEWEST));
        if (bar.isPresent()) {
            return completedFuture(new Fate.Forbidden(bar.get()));
        } else if (entry.status() != Approvals.Status.WAITING) {
            boolean isResend =
                    entry.status() == statusOf(request) && entry.endedBy().equals(sender.name());
            return completedFuture(isResend ? counted(request, entry.endedAt()) : new Fate.Refused(endOf(entry)));
        } else if (!approves) {
            return offer(request, Precondition.NONE, triesLeft);
        }
        return weigh(request, triesLeft, precondition -> offer(request, precondition, triesLeft));
    }

    private CompletableFuture<Fate> weigh(ApprovalRequest request, int triesLeft, IfSound then) {
        // One that is about a transfer, a case or an account is part of that standing.
        if (request.subject().isEmpty() && view.statedPosition() < request.position()) {
            return refused(request.signature().who() + " has asked for it anew since");
        }
        return switch (request.change()) {
            case Event.Acted(var action)
            when action.verb().isVerdict() -> judgeVerdict(request, action, triesLeft, then);
            case Event.Acted(var action) ->
                action.flag()
                        .map(flag -> judgeFlag(request, flag, then))
                        .orElseGet(() -> judgeRelease(request, action, triesLeft, then));
            case Event.Flagged flag -> judgeFlag(request, flag, then);
            case Guarded.Data(Event.OutcomeTold(var outcome)) -> judgeOutcome(request, outcome, then);
            case Event.RulesChanged _, Event.ProviderChanged _, Guarded.Data _ ->
                judgeChange(request, List.of(request.change().event()), then);
            case Event.TokenGranted(var grant)
            when grant.hasExpiredAt(service.nowMicros()) ->
                completedFuture(new Fate.Refused("the token that it asks for has expired"));
            case Event.TokenGranted _, Event.TokenEnabled _ -> then.on(Precondition.NONE);
        };
    }

    private CompletableFuture<Fate> judgeRelease(ApprovalRequest request, Action release, int triesLeft, IfSound then) {
        return after(service.casework().standings(List.of(release.subject())), found -> {
            if (found.isEmpty()) {
                return completedFuture(FORGOTTEN);
            }
            var standing = found.getFirst();
            if (standing.file().history().resolution().isPresent()
                    && standing.file().position() == release.transferPosition()) {
                return again(request, new Receipt.Outdated(), triesLeft);
            }
            return ResolutionRules.barToApproval(request, release, viewOn(request), standing)
                    .map(ApprovalAnswer::refused)
                    .orElseGet(() -> then.on(standing.precondition(release.verb())));
        });
    }

    private CompletableFuture<Fate> judgeVerdict(ApprovalRequest request, Action verdict, int triesLeft, IfSound then) {
        return after(service.casework().caseStanding(verdict.subject().toString()), standing -> {
            if (standing.state().history().lastVerdictAt() > request.position()) {
                return again(request, new Receipt.Outdated(), triesLeft);
            }
            return standing.barToApproval(request, verdict, viewOn(request))
                    .map(ApprovalAnswer::refused)
                    .orElseGet(() -> then.on(standing.precondition(verdict.verb())));
        });
    }

    private CompletableFuture<Fate> judgeOutcome(ApprovalRequest request, PaymentOutcome asked, IfSound then) {
        return after(service.casework().standings(List.of(asked.transfer())), found -> {
            if (found.isEmpty() || found.getFirst().file().position() != asked.transferPosition()) {
                return completedFuture(FORGOTTEN);
            }
            var standing = found.getFirst();
            return after(
                    service.casework().lookups().withAllOutcomes(standing.file()),
                    file -> switch (OutcomeRules.judgeAgain(asked, file, service.format())) {
                        // A node of format 6 may believe the effect that its request has stored.
                        case OutcomeRules.Verdict.New(var now)
                        when service.format() < 7 && now.undoes() != asked.undoes() ->
                            refused("other outcomes have changed its effect since. Decline it, and have it sent again");
                        case OutcomeRules.Verdict.New(var now) -> {
                            var verb = now.undoes() ? Action.Verb.REJECT : Action.Verb.RELEASE;
                            yield viewOn(request)
                                    .missed(standing.bearings(), verb)
                                    .map(ApprovalAnswer::refused)
                                    .orElseGet(() -> then.on(standing.precondition(verb)));
                        }
                        case OutcomeRules.Verdict.Resent _ -> refused("that outcome has been saved since");
                        case OutcomeRules.Verdict.Contradicts(var cause) -> refused(cause);
                        case OutcomeRules.Verdict.NoSuchReturn _, OutcomeRules.Verdict.Forestalls _ ->
                            refused("the transfer has no such return");
                    });
        });
    }

    /** An account that has been flagged as a mule since is neither exempted nor trusted. */
    private CompletableFuture<Fate> judgeFlag(ApprovalRequest request, Event.Flagged flag, IfSound then) {
        if (flag.flag() == Flag.EXEMPT_IDENTIFIER) {
            return judgeChange(request, List.of(flag), then);
        }
        boolean exempts = flag.flag() != Flag.MULE;
        var wanted = exempts
                ? List.<Event>of(flag, new Event.Flagged(flag.subject(), Flag.MULE, true))
                : List.<Event>of(flag);
        return after(
                service.casework().accountStanding(flag.subject()),
                standing -> judgeChange(
                        request,
                        wanted,
                        unchanged -> viewOn(request)
                                .missed(standing.bearings(), exempts ? Action.Verb.EXEMPT : Action.Verb.UNFLAG_MULE)
                                .map(ApprovalAnswer::refused)
                                .orElseGet(() ->
                                        then.on(Precondition.allOf(List.of(unchanged, standing.precondition()))))));
    }

    private CompletableFuture<Fate> judgeChange(ApprovalRequest request, List<Event> wanted, IfSound then) {
        return after(
                service.results().conflicts(wanted, SenderView.at(request.position())),
                conflicts -> wanted.stream()
                        .flatMap(event -> conflicts.of(event).stream())
                        .findFirst()
                        .map(conflict -> CompletableFuture.<Fate>completedFuture(new Fate.InConflict(conflict)))
                        .orElseGet(() -> then.on(Conflicts.unchangedSince(conflicts.readAt(), wanted))));
    }

    /** With no view of her own she relies on that of whoever asked. Only an analyst's action was asked for on a standing. */
    private Viewpoint viewOn(ApprovalRequest request) {
        return view.isBlind() && request.change() instanceof Event.Acted
                ? new Viewpoint(sender.name(), new ReadMark(request.position(), request.alertsThrough()), true, null)
                : view;
    }

    private static CompletableFuture<Fate> refused(String cause) {
        return completedFuture(new Fate.Refused(cause));
    }

    private CompletableFuture<Fate> offer(ApprovalRequest request, Precondition precondition, int triesLeft) {
        var events = request.answeredBy(sender.name(), approves, service.nowMicros(), service.format());
        return service.intake()
                .save(new Amendment(events, author, precondition))
                .thenComposeAsync(
                        receipt -> switch (receipt) {
                            case Receipt.Stored(long first) ->
                                completedFuture(counted(request, first + events.size() - 1));
                            case Receipt.Outdated _ -> again(request, receipt, triesLeft);
                            // Most likely another answer came first, and one more look tells whose.
                            case Receipt.Objected _ -> again(request, receipt, Math.min(triesLeft, 2));
                            default -> completedFuture(new Fate.Failed(receipt));
                        },
                        executor);
    }

    private CompletableFuture<Fate> again(ApprovalRequest request, Receipt cause, int triesLeft) {
        return triesLeft > 1 ? give(request.id(), triesLeft - 1) : completedFuture(new Fate.Failed(cause));
    }

    /** The same for an answer and its copies, so without what the ledger notes for itself. */
    private Fate counted(ApprovalRequest request, long position) {
        return new Fate.Counted(new Approvals.Entry(request, statusOf(request), sender.name(), position));
    }

    private Approvals.Status statusOf(ApprovalRequest request) {
        return Approvals.Status.after(request, sender.name(), approves);
    }

    private static String endOf(Approvals.Entry entry) {
        return switch (entry.status()) {
            case APPROVED -> entry.endedBy() + " has approved it already";
            case DECLINED -> entry.endedBy() + " has declined it";
            case WITHDRAWN -> entry.endedBy() + " has withdrawn it";
            case OVERTAKEN -> entry.endedBy() + " has resolved the transfer, told its outcome or judged the case since";
            case REVOKED, WAITING -> "the token that asked for it is no longer in force";
        };
    }

    private <T> CompletableFuture<Fate> after(
            CompletableFuture<Read<T>> query, Function<T, CompletableFuture<Fate>> next) {
        return query.thenComposeAsync(
                read -> switch (read) {
                    case Read.Found<T>(T value) -> next.apply(value);
                    case Read.Unavailable<T>(String cause) ->
                        completedFuture(new Fate.Failed(new Receipt.Refused(cause)));
                    case Read.Missing<T> _ -> completedFuture(FORGOTTEN);
                },
                executor);
    }
}
