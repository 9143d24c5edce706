package ringwatch.cluster;

import ringwatch.loop.Nanos;

/**
 * The share of its turns at checking that a strained node passes to the next in line. The node names the share in its status,
 * and lets go of it only when all have had time to hear. Until then both run those checks, which is safe, whereas a check that
 * each leaves to the other times out. Owned by the front loop.
 */
public final class Relief {
    /** Longer than a status takes to reach everyone. */
    private static final long NEWS_NANOS = Nanos.millis(400);

    private final int self;
    private final Presence presence;
    private long periodStartNanos;
    private int leastInPeriod;
    private int leastInLastPeriod;

    public Relief(int self, Presence presence, long nowNanos) {
        this.self = self;
        this.presence = presence;
        this.periodStartNanos = nowNanos;
    }

    /** The share for this node's next status, in percent. */
    public int ask(long strainNanos, long nowNanos) {
        int percent = (int) (100 * Strain.shareToSpare(strainNanos, medianStrainNanos()));
        leastInPeriod = Math.min(leastInPeriod, percent);
        if (nowNanos - periodStartNanos >= NEWS_NANOS) {
            periodStartNanos = nowNanos;
            leastInLastPeriod = leastInPeriod;
            leastInPeriod = percent;
        }
        return percent;
    }

    /** The share of a node's turns that this node takes to be passed on, in percent. */
    public int percentOf(int node) {
        return node == self
                ? Math.min(leastInPeriod, leastInLastPeriod)
                : presence.lastStatus(node).map(NodeStatus::reliefPercent).orElse(0);
    }

    private long medianStrainNanos() {
        long[] strains = presence.strainsNanos().sorted().toArray();
        return strains.length == 0 ? 0 : strains[strains.length / 2];
    }
}
