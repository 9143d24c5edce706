package ringwatch.cluster.mesh;

import ringwatch.cluster.log.ReplicatedLog;

/**
 * The newest leader that this node has heard of, from the log or from other nodes. It is only a hint where to send.
 *
 * <p>A member that has just learnt a new term may still name the last term's leader. So within a term a node's claim to
 * lead overrules what others say, and no node takes another's word that it leads.
 */
public final class Leadership {
    /** A node that led in a term, and whether it has said so itself, which it does only once it takes offers. */
    public record Leader(long term, int node, boolean claimed) {}

    private final int self;
    private volatile Runnable listener = () -> {};
    private volatile Leader newest = new Leader(-1, ReplicatedLog.NOBODY, false);

    public Leadership(int self) {
        this.self = self;
    }

    /** Sets who is told, on any thread. It must not block. */
    public void onChange(Runnable newListener) {
        listener = newListener;
    }

    public Leader current() {
        return newest;
    }

    /** Node {@code from} says that {@code node} leads in a term. */
    public synchronized void hear(int from, long term, int node) {
        var heard = new Leader(term, node, node == from);
        boolean isNews = term > newest.term || (heard.claimed && term == newest.term && !heard.equals(newest));
        if (isNews && node != ReplicatedLog.NOBODY && (heard.claimed || node != self)) {
            newest = heard;
            listener.run();
        }
    }
}
