package ringwatch.cluster.mesh;

import java.util.List;

/**
 * One sender's checks that have proved hard and have not ended, on one node.
 *
 * @param sender as {@link ringwatch.base.model.Subject#sender} names it, or {@link #OTHERS}
 * @param positions of their transfers, or of the oldest if there are thousands
 * @param overQuota they have backed up so far that no node should take more transfers of this sender
 */
public record HardChecks(String sender, int count, boolean overQuota, List<Long> positions) {
    /** A node names at most this many senders. */
    public static final int MOST_SENDERS = 64;

    /** Stands for all the senders that a node does not name. No token can have this name. */
    public static final String OTHERS = "*";
}
