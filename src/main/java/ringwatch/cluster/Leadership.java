package ringwatch.cluster;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import ringwatch.log.ReplicatedLog;

/** The newest leader that this node has heard of, from the log or from other nodes. It is only a hint where to send. */
public final class Leadership {
    /** A node that led in a term. */
    public record Leader(long term, int node) {}

    private final AtomicReference<Leader> newest = new AtomicReference<>(new Leader(-1, ReplicatedLog.NOBODY));

    public Leader current() {
        return Objects.requireNonNull(newest.get());
    }

    public void hear(long term, int node) {
        if (node != ReplicatedLog.NOBODY && term > current().term) {
            newest.updateAndGet(known -> term > known.term ? new Leader(term, node) : known);
        }
    }
}
