package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.List;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Saved;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.Citations;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.query.Read;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/** Nothing is forgotten before its time, no look-up finds what is forgotten, and in the end no disk holds it. */
final class ForgetsWhatIsDue implements Checker {
    /** A leader dates an entry a little before it is committed, and much earlier if it was frozen meanwhile. */
    private static final long DATING_SLACK_NANOS = Nanos.millis(100);

    private final Scheduler scheduler;
    private final Witness witness;
    private final List<Host> hosts;
    private final int shards;
    private final Health health;
    private Retention retention = Retention.KEEP_ALL;

    ForgetsWhatIsDue(Scheduler scheduler, Witness witness, Health health, List<Host> hosts, int shards) {
        this.scheduler = scheduler;
        this.witness = witness;
        this.health = health;
        this.hosts = hosts;
        this.shards = shards;
        witness.onSaved = this::onSaved;
    }

    @Override
    public void on(Seen seen) {
        if (seen instanceof Seen.LookedUp(int node, long sentNanos, var _, Read.Found<StoredTransfer>(var stored))
                && health.upSince(node) <= sentNanos) {
            var cutoff = witness.cutoffBefore(sentNanos);
            require(stored.position() > cutoff.records(), "A forgotten transfer is not found", seen, cutoff);
        }
    }

    /** Ids go a generation at a time, and {@link CopiesAgree} counts the edges. */
    @Override
    public void atEnd() {
        var cutoff = witness.cutoff;
        for (var host : hosts) {
            for (int shard = 0; shard < shards; shard++) {
                requireErased(host, shard, Table.TRANSFERS, cutoff.records());
                requireErased(host, shard, Table.ROWS, cutoff.records());
                long alerts = Math.min(cutoff.alerts(), firstAlertOfAKeptTransfer(host, shard) - 1);
                requireErased(host, shard, Table.ALERTS, alerts);
                requireErased(host, shard, Table.CASE_ALERTS, alerts);
                requireErased(host, shard, Table.CITATIONS, alerts);
            }
        }
    }

    /** A release needs it, and erasing goes in order. */
    private long firstAlertOfAKeptTransfer(Host host, int shard) {
        long[] first = {Long.MAX_VALUE};
        host.drive.facts.scan(shard, Table.ALERTS, FactKey.NONE, FactKey.NONE, (_, value) -> {
            var alert = AlertSink.alertIn(value);
            first[0] = alert.position() > witness.cutoff.records() ? alert.number() : first[0];
            return first[0] == Long.MAX_VALUE;
        });
        return first[0];
    }

    private void requireErased(Host host, int shard, Table table, long through) {
        host.drive.facts.scan(shard, table, FactKey.NONE, FactKey.NONE, (key, value) -> {
            boolean citesWhatIsKept =
                    table == Table.CITATIONS && Citations.positionIn(value) > witness.cutoff.records();
            require(
                    citesWhatIsKept || FactKey.number(key) > through,
                    "What is forgotten gets erased",
                    host.id,
                    shard,
                    table,
                    through);
            return true;
        });
    }

    private void onSaved(Saved saved) {
        if (saved.event() instanceof Event.RetentionChanged(var next)) {
            retention = next;
        } else if (saved.event() instanceof Event.Forgot(var next)) {
            requireOldEnough(
                    witness.cutoff.edges(),
                    next.edges(),
                    Math.min(
                            retention.edgesMicros(),
                            retention.forgetsEarly() ? retention.shortestEdgesMicros() : Retention.FOREVER));
            requireOldEnough(witness.cutoff.records(), next.records(), retention.recordsMicros());
            require(next.records() <= next.edges(), "A leg has its record", next);
        }
    }

    private void requireOldEnough(long after, long through, long retentionMicros) {
        require(
                through == after || retentionMicros != Retention.FOREVER,
                "Nothing is forgotten unless an operator says so");
        for (var first : witness.byPosition.subMap(after + 1, through + 1).values()) {
            long ageNanos = scheduler.now() - first.savedAtNanos();
            boolean wasWellDated = health.calmSince() + Nanos.seconds(1) <= first.savedAtNanos()
                    && hosts.stream().allMatch(host -> host.wallSkewMicros == 0);
            require(
                    !wasWellDated || ageNanos + DATING_SLACK_NANOS >= 1000 * retentionMicros,
                    "Nothing is forgotten early",
                    first,
                    ageNanos);
        }
    }
}
