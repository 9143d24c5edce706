package ringwatch.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Sends a change with the position that the log had when it was called, so that no copy of it undoes a later one. Any thread may call. */
final class ChangePositions {
    /** A position that comes later may cover a correction which the caller has made meanwhile. */
    private static final long PROMPT_SECONDS = 5;

    /** Any token may ask, and the answer's header covers all that was acknowledged before. */
    private static final Call QUESTION = Call.get("/v1/committed");

    interface Calls {
        CompletableFuture<Reply> send(Call call, long startNanos);
    }

    private final Calls calls;

    /** The latest that a change has been told. It is not the highest, since a restore sets positions back. */
    private volatile long latest;

    ChangePositions(Calls calls) {
        this.calls = calls;
    }

    /** If no node tells the position promptly, one from before the call stands in. That can cost a needless 412, and no more. */
    CompletableFuture<Reply> send(Call change) {
        long startNanos = System.nanoTime();
        long earlier = latest;
        var result = new CompletableFuture<Reply>();
        var question = change.token() == null ? QUESTION : QUESTION.as(change.token());
        var _ = calls.send(change.bank() == null ? question : question.forBank(change.bank()), startNanos)
                .orTimeout(PROMPT_SECONDS, SECONDS)
                .handle((reply, failure) -> failure == null ? learnFrom(reply) : OptionalLong.empty())
                .thenAccept(position -> {
                    if (!result.isDone()) {
                        follow(calls.send(change.at(position.orElse(earlier)), startNanos), result);
                    }
                });
        return result;
    }

    private void follow(CompletableFuture<Reply> sent, CompletableFuture<Reply> result) {
        var _ = result.whenComplete((_, _) -> sent.cancel(false));
        var _ = sent.whenComplete((reply, failure) -> {
            if (failure == null) {
                var _ = learnFrom(reply);
                result.complete(reply);
            } else {
                result.completeExceptionally(failure);
            }
        });
    }

    private OptionalLong learnFrom(Reply reply) {
        reply.position().ifPresent(position -> latest = position);
        return reply.position();
    }
}
