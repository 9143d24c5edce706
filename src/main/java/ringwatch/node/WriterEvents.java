package ringwatch.node;

import java.util.List;
import java.util.function.Consumer;
import ringwatch.base.model.Saved;
import ringwatch.cluster.ledger.SavedEvents;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Reads;
import ringwatch.cluster.reads.Shards;
import ringwatch.cluster.uplink.Uplink;
import ringwatch.pipeline.announce.Reporter;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.lists.ListCache;
import ringwatch.pipeline.retention.Cutoffs;
import ringwatch.pipeline.write.GraphWriter;

/** Passes the writer's news to the parts that care. Owned by the write loop. */
final class WriterEvents implements GraphWriter.Listener {
    private final Reporter reporter;
    private final List<Check> checks;
    private final ListCache lists;
    private final Shards shards;
    private final Cutoffs cutoffs;
    private final Runnable holdingsChanged;
    private final Consumer<String> caseChanged;
    private long forgottenThrough;

    WriterEvents(
            Reporter reporter,
            List<Check> checks,
            ListCache lists,
            Shards shards,
            Cutoffs cutoffs,
            Runnable holdingsChanged,
            Consumer<String> caseChanged) {
        this.reporter = reporter;
        this.checks = checks;
        this.lists = lists;
        this.shards = shards;
        this.cutoffs = cutoffs;
        this.holdingsChanged = holdingsChanged;
        this.caseChanged = caseChanged;
    }

    @Override
    public void onHeld(Uplink.Held report) {
        reporter.onHeld(report);
    }

    @Override
    public void onAnnounced(long index, long through, List<Saved> events) {
        Consumer<Consumer<Reads>> background = work -> shards.slow().run(new Job(index), work);
        lists.onAnnounced(
                through,
                events,
                SavedEvents.lacksLegs(events),
                work -> shards.background().run(new Job(index), work));
        checks.forEach(check -> check.onAnnounced(through, events, background));
        var cutoff = cutoffs.at(through);
        if (cutoff.edges() > forgottenThrough) {
            forgottenThrough = cutoff.edges();
            lists.onForgot(forgottenThrough);
            checks.forEach(check -> check.onForgot(cutoff, background));
        }
    }

    @Override
    public void onHoldingsChanged() {
        holdingsChanged.run();
    }

    @Override
    public void onCaseChanged(String caseId) {
        caseChanged.accept(caseId);
    }
}
