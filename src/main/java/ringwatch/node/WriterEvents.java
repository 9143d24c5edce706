package ringwatch.node;

import java.util.List;
import java.util.function.Consumer;
import ringwatch.base.model.Saved;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Reads;
import ringwatch.cluster.reads.Router;
import ringwatch.cluster.uplink.Uplink;
import ringwatch.pipeline.announce.Reporter;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.retention.Cutoffs;
import ringwatch.pipeline.write.GraphWriter;

/** Passes the writer's news to the parts that care. Owned by the write loop. */
final class WriterEvents implements GraphWriter.Listener {
    private final Reporter reporter;
    private final List<Check> checks;
    private final Router slow;
    private final Cutoffs cutoffs;
    private final Runnable holdingsChanged;
    private long forgottenThrough;

    WriterEvents(Reporter reporter, List<Check> checks, Router slow, Cutoffs cutoffs, Runnable holdingsChanged) {
        this.reporter = reporter;
        this.checks = checks;
        this.slow = slow;
        this.cutoffs = cutoffs;
        this.holdingsChanged = holdingsChanged;
    }

    @Override
    public void onHeld(Uplink.Held report) {
        reporter.onHeld(report);
    }

    @Override
    public void onAnnounced(long index, long through, List<Saved> events) {
        Consumer<Consumer<Reads>> background = work -> slow.run(new Job(index), work);
        checks.forEach(check -> check.onAnnounced(through, events, background));
        var cutoff = cutoffs.at(through);
        if (cutoff.edges() > forgottenThrough) {
            forgottenThrough = cutoff.edges();
            checks.forEach(check -> check.onForgot(cutoff, background));
        }
    }

    @Override
    public void onHoldingsChanged() {
        holdingsChanged.run();
    }
}
