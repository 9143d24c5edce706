package ringwatch.serve.api;

import static ringwatch.client.Call.POSITION_HEADER;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import ringwatch.base.model.Conflict;
import ringwatch.base.model.Event;
import ringwatch.base.model.SenderView;
import ringwatch.serve.ChangeRequest;
import ringwatch.serve.ChangeRequest.Fate;
import ringwatch.serve.Service;
import ringwatch.serve.query.Read;

/** A {@link ChangeRequest} over HTTP: the header that it comes with, the header of its answer, and 412 and 428. */
record Changes(Service service) {
    CompletionStage<List<Fate>> save(Call call, List<Event> events) {
        return viewOf(call)
                .thenCompose(view -> ChangeRequest.save(service, events, call.author(), view, call.executor()))
                .thenApply(result -> {
                    if (result.through() > 0) {
                        call.sender().tell(result.through());
                    }
                    return result.fates();
                });
    }

    /** Gives its position, or fails with the problem. */
    CompletionStage<Long> save(Call call, Event event) {
        return save(call, List.of(event)).thenApply(fates -> positionOf(call, fates.getFirst()));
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

    static Answer answer(Call call, Fate fate) {
        try {
            return new Answer(200, Views.position(positionOf(call, fate)));
        } catch (Problem problem) {
            return problem.answer();
        }
    }

    static Problem headerNeeded(String cause) {
        return new Problem(
                428,
                POSITION_HEADER + ": got none, but " + cause
                        + ". If you mean it, send it again with this answer's header");
    }

    private static long positionOf(Call call, Fate fate) {
        return switch (fate) {
            case Fate.Saved(long position) -> position;
            case Fate.Failed(var receipt) -> throw OutcomeViews.failure(receipt);
            case Fate.InConflict(Conflict(String thing, long position)) -> {
                var cause = "it could undo a change of %s (position %d)".formatted(thing, position);
                throw call.view().isStated() ? outdated(cause) : headerNeeded(cause);
            }
        };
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
