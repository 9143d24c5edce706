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
import ringwatch.cluster.ledger.Approvals;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.casework.OutcomeRules;
import ringwatch.serve.casework.ReadMark;
import ringwatch.serve.casework.ResolutionRules;
import ringwatch.serve.query.Read;

/**
 * Approves or declines a request. An approved change is judged again, on the view that its request had, and offered on the
 * precondition that this still holds at its place in the log.
 *
 * @param seen what the second name has seen of a transfer that is to be released, or zeros
 */
public record ApprovalAnswer(
        Service service, Grant sender, Author author, boolean approves, ReadMark seen, Executor executor) {
    private static final int MAX_TRIES = 8;
    private static final Fate FORGOTTEN = new Fate.Refused("the transfer has outlived the retention");
    private static final Fate MAYBE_ROTATED = new Fate.Refused(
            "until `upgrade --finish`, no node can tell whether the admin.token that asked for it has been rotated. Ask with a token of another name");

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
        var bar = request.barTo(sender.name(), sender.role());
        if (bar.isPresent()) {
            return completedFuture(new Fate.Forbidden(bar.get()));
        } else if (entry.status() != Approvals.Status.WAITING) {
            boolean isResend = entry.status() == status() && entry.endedBy().equals(sender.name());
            return completedFuture(isResend ? new Fate.Counted(entry) : new Fate.Refused(endOf(entry)));
        } else if (!approves) {
            return offer(request, Precondition.NONE, triesLeft);
        }
        return weigh(request, triesLeft, precondition -> offer(request, precondition, triesLeft));
    }

    private CompletableFuture<Fate> weigh(ApprovalRequest request, int triesLeft, IfSound then) {
        if (service.format() < 5 && request.signature().mayBeOfAFolder()) {
            return completedFuture(MAYBE_ROTATED);
        }
        return switch (request.change()) {
            case Event.Acted(var action) ->
                action.flag()
                        .map(flag -> judgeFlag(request, flag, then))
                        .orElseGet(() -> judgeRelease(request, action, triesLeft, then));
            case Event.Flagged flag -> judgeFlag(request, flag, then);
            case Guarded.Data(Event.OutcomeTold(var outcome)) -> judgeOutcome(outcome, then);
            case Event.RulesChanged _, Event.ProviderChanged _, Guarded.Data _ ->
                judgeChange(request, List.of(request.change().event()), List.of(), then);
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
            return ResolutionRules.barToApproval(request, release, sender.name(), seen, standing)
                    .map(cause -> CompletableFuture.<Fate>completedFuture(new Fate.Refused(cause)))
                    .orElseGet(() -> then.on(standing.precondition(release.verb())));
        });
    }

    private CompletableFuture<Fate> judgeOutcome(PaymentOutcome outcome, IfSound then) {
        long position = outcome.transferPosition();
        return after(service.casework().filesWithAliases(List.of(outcome.transfer())), files -> {
            var file = files.items().stream()
                    .filter(each -> each.position() == position)
                    .findFirst();
            if (file.isEmpty()) {
                return completedFuture(FORGOTTEN);
            }
            return OutcomeRules.barToApproval(outcome, file.get())
                    .map(cause -> CompletableFuture.<Fate>completedFuture(new Fate.Refused(cause)))
                    .orElseGet(() -> then.on(Precondition.at(
                            files.readAt(),
                            new Precondition.Thing.TransferRecord(position),
                            new Precondition.Thing.Outcomes(position))));
        });
    }

    /** An account that has been flagged as a mule since is not exempted either. */
    private CompletableFuture<Fate> judgeFlag(ApprovalRequest request, Event.Flagged flag, IfSound then) {
        var wanted = flag.flag() == Flag.EXEMPT_ACCOUNT
                ? List.<Event>of(flag, new Event.Flagged(flag.subject(), Flag.MULE, true))
                : List.<Event>of(flag);
        return judgeChange(request, wanted, List.of(new Precondition.Thing.Flags(flag.subject())), then);
    }

    private CompletableFuture<Fate> judgeChange(
            ApprovalRequest request, List<Event> wanted, List<Precondition.Thing> reads, IfSound then) {
        return after(
                service.results().conflicts(wanted, SenderView.at(request.position())),
                conflicts -> wanted.stream()
                        .flatMap(event -> conflicts.of(event).stream())
                        .findFirst()
                        .map(conflict -> CompletableFuture.<Fate>completedFuture(new Fate.InConflict(conflict)))
                        .orElseGet(() -> then.on(new Precondition(conflicts.readAt(), reads))));
    }

    private CompletableFuture<Fate> offer(ApprovalRequest request, Precondition precondition, int triesLeft) {
        var events = request.answeredBy(sender.name(), approves, service.nowMicros());
        return service.intake()
                .save(new Amendment(events, author, precondition))
                .thenComposeAsync(
                        receipt -> switch (receipt) {
                            case Receipt.Stored(long first) ->
                                completedFuture(new Fate.Counted(new Approvals.Entry(
                                        request, status(), sender.name(), first + events.size() - 1)));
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

    private Approvals.Status status() {
        return approves ? Approvals.Status.APPROVED : Approvals.Status.DECLINED;
    }

    private static String endOf(Approvals.Entry entry) {
        return switch (entry.status()) {
            case APPROVED -> entry.endedBy() + " has approved it already";
            case DECLINED -> entry.endedBy() + " has declined it";
            case OVERTAKEN -> entry.endedBy() + " has released or rejected the transfer since";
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
                    case Read.Missing<T> _ -> throw new IllegalStateException("Nothing was found");
                },
                executor);
    }
}
