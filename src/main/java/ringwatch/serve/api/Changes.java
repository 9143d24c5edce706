package ringwatch.serve.api;

import static ringwatch.client.Call.POSITION_HEADER;

import java.util.Currency;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.LongFunction;
import ringwatch.base.model.Conflict;
import ringwatch.base.model.Event;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.SenderView;
import ringwatch.serve.ChangeRequest;
import ringwatch.serve.ChangeRequest.Fate;
import ringwatch.serve.Service;
import ringwatch.serve.query.Read;

/** A {@link ChangeRequest} over HTTP: the header that it comes with, the header of its answer, and 412 and 428. */
record Changes(Service service, Currency currency) {
    CompletionStage<List<Fate>> save(Call call, List<Event> events, Precondition right) {
        return save(call, viewOf(call), events, right);
    }

    private CompletionStage<List<Fate>> save(
            Call call, CompletionStage<SenderView> seen, List<Event> events, Precondition right) {
        return seen.thenCompose(
                        view -> ChangeRequest.save(service, events, call.author(), right, view, call.executor()))
                .thenApply(result -> {
                    if (result.through() > 0) {
                        call.sender().tell(result.through());
                    }
                    return result.fates();
                });
    }

    /** Answers by its position, or else with what became of it. */
    CompletionStage<Reply> save(Call call, Event event, LongFunction<CompletionStage<Reply>> onSaved) {
        return save(call, List.of(event), Precondition.NONE)
                .thenCompose(fates -> fates.getFirst() instanceof Fate.Saved(long position)
                        ? onSaved.apply(position)
                        : whole(call, fates.getFirst()).now());
    }

    /** The same for a setting, whose page has a {@code seen} that may take the header's place. */
    CompletionStage<Reply> save(Call call, Seen seen, Event event, LongFunction<CompletionStage<Reply>> onSaved) {
        if (!seen.isStated()) {
            return save(call, event, onSaved);
        }
        return save(
                        call,
                        CompletableFuture.completedFuture(SenderView.at(seen.position())),
                        List.of(event),
                        Precondition.NONE)
                .thenCompose(fates -> switch (fates.getFirst()) {
                    case Fate.Saved(long position) -> onSaved.apply(position);
                    case Fate.InConflict(var conflict) -> throw changedSince(conflict.thing());
                    case Fate.Requested _, Fate.Failed _ ->
                        whole(call, fates.getFirst()).now();
                });
    }

    static Problem changedSince(String setting) {
        return new Problem(409, "seen: refused, because someone has changed " + setting + " since. Reload to see how");
    }

    /**
     * For a call that shows things which can be changed. Its answer's header covers all that was acknowledged before the call, and
     * nothing that came after its read: queries pass their barriers in the order in which they are begun.
     */
    Routes.Handler showing(Routes.Handler handler) {
        return call -> {
            call.sender().tell(service.lastPosition());
            var _ = service.results().endOfLog().thenAccept(read -> {
                if (read instanceof Read.Found<Long>(Long position)) {
                    call.sender().tell(position);
                }
            });
            return handler.handle(call);
        };
    }

    Answer answer(Call call, Fate fate) {
        return switch (fate) {
            case Fate.Saved(long position) -> new Answer(200, Views.position(position));
            case Fate.Requested(var request) -> new ChangeViews(currency).accepted(request);
            case Fate.Failed(var receipt) -> OutcomeViews.failure(receipt).answer();
            case Fate.InConflict(Conflict(String thing, long position)) -> {
                var cause = "it could undo a change of %s (position %d)".formatted(thing, position);
                yield (call.view().isStated() ? outdated(cause) : headerNeeded(cause)).answer();
            }
        };
    }

    private Reply whole(Call call, Fate fate) {
        return fate instanceof Fate.Failed(var receipt)
                ? OutcomeViews.failure(receipt).reply()
                : answer(call, fate).reply();
    }

    static Problem headerNeeded(String cause) {
        return new Problem(
                428,
                POSITION_HEADER + ": got none, but " + cause
                        + ". If you mean it, send it again with this answer's header");
    }

    /** A position beyond the end of the log would vouch for changes that are yet to be made. */
    private CompletionStage<SenderView> viewOf(Call call) {
        var view = call.view();
        if (view.through() <= service.lastPosition()) {
            return CompletableFuture.completedFuture(view);
        }
        return call.after(service.results().endOfLog(), read -> switch (read) {
            case Read.Found<Long>(Long end) when view.through() <= end -> view;
            case Read.Unavailable<Long>(String cause) -> throw Problem.refused(cause);
            default -> throw outdated("this position lies beyond the end of the log");
        });
    }

    private static Problem outdated(String cause) {
        return new Problem(
                412,
                POSITION_HEADER + ": not saved, because " + cause
                        + ". If you still want it, send it again with this answer's header");
    }
}
