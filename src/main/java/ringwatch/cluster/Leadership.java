package ringwatch.cluster;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import ringwatch.log.ReplicatedLog;

/**
 * The newest leader that this node has heard of, from the log or from other nodes. It is only a hint where to send.
 *
 * <p>A member that has just learnt a new term may still name the last term's leader. So within a term a node's claim to
 * lead overrules what others say, and no node takes another's word that it leads.
 */
public final class Leadership {
    /** A node that led in a term. */
    public record Leader(long term, int node) {}

    private final int self;
    private final AtomicReference<Leader> newest = new AtomicReference<>(new Leader(-1, ReplicatedLog.NOBODY));

    public Leadership(int self) {
        this.self = self;
    }

    public Leader current() {
        return Objects.requireNonNull(newest.get());
    }

    /** Node {@code from} says that {@code node} leads in a term. */
    public void hear(int from, long term, int node) {
        boolean isClaim = node == from;
        if (node != ReplicatedLog.NOBODY && (isClaim || node != self)) {
            newest.updateAndGet(
                    known -> term > known.term || (isClaim && term == known.term) ? new Leader(term, node) : known);
        }
    }
}
