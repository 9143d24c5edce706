package ringwatch.pipeline.order;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Agreement;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.mesh.Presence;

/** Gives each entry its {@link Proposal.Uptime}. The log can run on while nothing is served, which must not count as age. */
final class Stopwatch {
    private static final long LOOK_EVERY_NANOS = Nanos.millis(100);

    private final Ledger ledger;
    private final Presence presence;
    private final long startNanos;
    private long lookedNanos;
    private boolean isServing;

    Stopwatch(Ledger ledger, Presence presence, long nowNanos) {
        this.ledger = ledger;
        this.presence = presence;
        startNanos = nowNanos;
        lookedNanos = nowNanos;
    }

    Proposal.Uptime read(long nowNanos, Agreement agreement) {
        if (nowNanos - lookedNanos >= LOOK_EVERY_NANOS) {
            lookedNanos = nowNanos;
            isServing = ledger.placement().copies().stream()
                    .allMatch(nodes -> nodes.stream().anyMatch(presence::isUp));
        }
        return new Proposal.Uptime(NANOSECONDS.toMicros(nowNanos - startNanos), isServing, agreement);
    }
}
