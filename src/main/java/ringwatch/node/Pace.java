package ringwatch.node;

import ringwatch.base.loop.Nanos;

/**
 * How often a node speaks to the leader, and a leader appends. A message or an entry costs about the same whatever it holds,
 * so longer gaps trade latency for processor time.
 *
 * @param uplinkGapNanos the least time between two of a node's messages to the leader
 * @param entryGapNanos the least time between two entries
 * @param entriesUnderWay how many entries may be on their way into the log at once
 */
public record Pace(long uplinkGapNanos, long entryGapNanos, int entriesUnderWay) {
    /** An entry costs the leader about half its gap in CPU. Closer entries only queue behind each other. */
    public static final Pace PROMPT = new Pace(Nanos.millis(2), Nanos.millis(3), 3);

    /** For a node with cores to spare, where an entry need not wait for a slow trip of those before it. */
    public static final Pace EAGER = new Pace(PROMPT.uplinkGapNanos, PROMPT.entryGapNanos, 6);

    /** For a node with under two cores, where the log would otherwise take those that the checks need. */
    public static final Pace THRIFTY = new Pace(Nanos.millis(6), Nanos.millis(10), 1);

    /** From so many transfers a second for each node on, a large cluster needs its cores more than a few milliseconds. */
    static final int BUSY_NODE_RATE = 1_000;

    private static final int MOST_NODES_OF_A_SMALL_CLUSTER = 12;
    private static final long GAP_NANOS_PER_NODE = Nanos.micros(80);
    private static final long LARGE_CLUSTER_GAP_NANOS = Nanos.millis(6);

    /**
     * An entry also costs a packet to each node and one back, so a large cluster makes fewer. A busy one makes half as many, which then
     * arrive no later, since they queue less: see journal/a-shorter-trip.md.
     */
    long entryGapNanos(int nodes, boolean isBusy) {
        return Math.max(
                entryGapNanos, Math.min((isBusy ? 2L : 1L) * nodes * GAP_NANOS_PER_NODE, LARGE_CLUSTER_GAP_NANOS));
    }

    /** How long a node's offers wait for its next report. The leader of a large cluster should get one message from it for each entry. */
    long uplinkPatienceNanos(int nodes, boolean isBusy) {
        long entryNanos = Math.min(entryGapNanos(nodes, isBusy), LARGE_CLUSTER_GAP_NANOS);
        return nodes <= MOST_NODES_OF_A_SMALL_CLUSTER ? uplinkGapNanos : Math.max(uplinkGapNanos, 3 * entryNanos / 2);
    }
}
