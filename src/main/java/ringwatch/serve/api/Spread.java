package ringwatch.serve.api;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import ringwatch.base.loop.Deadline;
import ringwatch.base.model.TextRule;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.cluster.uplink.Outbox;
import ringwatch.serve.Service;

/**
 * Each node judges tokens and reads rows by its own copy of the log, so that a transfer costs no round trip for that. A change of
 * either is therefore answered only when all nodes have followed the log past it, or have stopped trusting their copy.
 */
final class Spread {
    private static final long POLL_MILLIS = 10;

    /** A node trusts its tokens only while it is in touch. The rest is a margin for clocks that run at different rates. */
    private final long maxWaitNanos;

    private final Service service;

    Spread(Service service, Deadline deadline) {
        this.maxWaitNanos = deadline.stretch(Outbox.IN_TOUCH_NANOS) * 4 / 3;
        this.service = service;
    }

    CompletionStage<Boolean> past(long position, Call call) {
        return past(position, System.nanoTime(), call);
    }

    /** For a call that may set a {@link TextRule}. */
    Routes.Handler ofTextRules(Routes.Handler handler) {
        return call -> {
            var before = service.rules().texts();
            return handler.handle(call)
                    .thenCompose(reply -> service.rules().texts().equals(before)
                            ? reply.now()
                            : past(lastText(), call).thenApply(_ -> reply));
        };
    }

    private long lastText() {
        return service.rules().texts().stream().mapToLong(TextRule::position).reduce(0, Math::max);
    }

    private CompletionStage<Boolean> past(long position, long beganNanos, Call call) {
        if (allHavePassed(position) || System.nanoTime() - beganNanos > maxWaitNanos) {
            return CompletableFuture.completedFuture(true);
        }
        var later = CompletableFuture.delayedExecutor(POLL_MILLIS, TimeUnit.MILLISECONDS, call.executor());
        return CompletableFuture.completedFuture(position)
                .thenComposeAsync(_ -> past(position, beganNanos, call), later);
    }

    private boolean allHavePassed(long position) {
        var passed = service.peers().stream()
                .filter(peer -> peer.announcedThrough() >= position)
                .map(NodeStatus::id)
                .toList();
        int self = service.status().id();
        return service.placement().members().stream()
                .allMatch(member -> member.id() == self || passed.contains(member.id()));
    }
}
