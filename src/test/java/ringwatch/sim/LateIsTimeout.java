package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import ringwatch.base.model.Name;
import ringwatch.pipeline.check.Timeline;

/**
 * Whatever the faults, a transfer whose checks ended after its deadline gets a timeout. The times are the simulation's own.
 * It takes the earliest end of each check on any node, and the last request that can have saved the transfer.
 */
final class LateIsTimeout implements Checker {
    private final Witness witness;

    /** For each id, when a node took a request with it, and when that request's time began to run. */
    private final Map<Name, TreeMap<Long, Long>> requests = new HashMap<>();

    private final Map<Long, Map<String, Long>> ends = new HashMap<>();
    private final Scheduler scheduler;
    private int rowsSeen;

    LateIsTimeout(Scheduler scheduler, Witness witness) {
        this.scheduler = scheduler;
        this.witness = witness;
    }

    @Override
    public void on(Seen seen) {
        if (seen instanceof Seen.Taken(var transfers, long readNanos)) {
            transfers.forEach(transfer -> requests.computeIfAbsent(transfer.id(), _ -> new TreeMap<>())
                    .merge(scheduler.now(), readNanos, Math::max));
        } else if (seen instanceof Seen.CheckEnded(long position, String check)) {
            ends.computeIfAbsent(position, _ -> new HashMap<>()).putIfAbsent(check, scheduler.now());
        }
    }

    @Override
    public void look() {
        for (; rowsSeen < witness.rows.size(); rowsSeen++) {
            var row = witness.rows.get(rowsSeen);
            var taken = requests.get(row.id());
            // A restored cluster inherits transfers that no request of its own brought, and nobody waits for those.
            if (!row.timedOut() && taken != null) {
                long savedNanos =
                        witness.at(row.position(), row.id()).orElseThrow().savedAtNanos();
                long readNanos = taken.headMap(savedNanos, true).values().stream()
                        .reduce(Math::max)
                        .orElse(Health.NEVER);
                long endedNanos = ends.getOrDefault(row.position(), Map.of()).values().stream()
                        .reduce(Math::max)
                        .orElse(Health.NEVER);
                long tookNanos = endedNanos - Math.min(readNanos, savedNanos);
                require(
                        readNanos == Health.NEVER || tookNanos <= Timeline.BUDGET_NANOS,
                        "A check that ended after its deadline gives a timeout",
                        row,
                        tookNanos + " ns");
            }
        }
    }

    @Override
    public void atEnd() {
        look();
    }
}
