package ringwatch.sim;

import static ringwatch.sim.Checker.expect;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import ringwatch.base.loop.Nanos;

/** With at most two nodes down, each alert is readable on every other node within five seconds. */
final class AlertsAreInTime implements Checker {
    private static final long LIMIT_NANOS = Nanos.seconds(5);

    /** What a reader needs to catch up with a node that has just come back. */
    private static final long READER_NANOS = Nanos.millis(1500);

    private final Scheduler scheduler;
    private final Witness witness;
    private final Health health;
    private final List<Host> hosts;
    private final List<Set<String>> readOn;

    /** For each node, how many of the owed alerts have been checked. */
    private final int[] checked;

    AlertsAreInTime(Scheduler scheduler, Witness witness, Health health, List<Host> hosts) {
        this.scheduler = scheduler;
        this.witness = witness;
        this.health = health;
        this.hosts = hosts;
        this.readOn = hosts.stream().<Set<String>>map(_ -> new HashSet<>()).toList();
        this.checked = new int[hosts.size()];
    }

    @Override
    public void on(Seen seen) {
        if (seen instanceof Seen.AlertRead(int node, var _, var alert)) {
            readOn.get(node)
                    .add(Witness.alertKey(alert.position(), alert.evidence().kind()));
        }
    }

    @Override
    public void look() {
        long now = scheduler.now();
        for (var host : hosts) {
            if (health.servingSince() + LIMIT_NANOS <= now && health.upSince(host.id) + READER_NANOS <= now) {
                checkSavedBefore(now - LIMIT_NANOS, host.id);
            }
        }
    }

    private void checkSavedBefore(long nanos, int node) {
        var owed = witness.owedAlerts;
        for (; checked[node] < owed.size() && owed.get(checked[node]).savedAtNanos() <= nanos; checked[node]++) {
            var due = owed.get(checked[node]);
            expect(readOn.get(node).contains(due.alertId()), "An alert is readable within 5 s", due, "node " + node);
        }
    }
}
