package ringwatch.cluster.mesh;

import java.util.List;
import ringwatch.base.model.Since;
import ringwatch.base.wire.Formats;
import ringwatch.base.wire.Release;
import ringwatch.base.wire.WireId;

/**
 * What a node says of itself.
 *
 * @param problem why it is not ready, for people; empty if it is
 * @param leader the log's, as far as it knows, or -1
 * @param edges how many list entries it holds: a transfer makes one at its payer and one at its payee
 * @param writtenIndex the log index that its writer has applied
 * @param hardChecks for each sender that has any here
 * @param wholeShards those that it can answer for
 * @param durableShards those that its last checkpoint, at {@code checkpointIndex}, holds whole
 * @param shortage why it has no room for more, for people; empty if it has
 * @param spareShards about how many more it has room for, with a margin
 * @param rehearsing its cores are busy with the warm-up
 * @param reachesEveryShard some copy of each answers it
 * @param seats who sits in the log, by what its own seat has committed; empty if it has none that counts
 * @param settling it is merging what a large import left
 * @param owesParcels it has yet to fetch some that it is to keep, or to find out which those are
 * @param pausesCopies it has its margins, but takes no copies for a while, since it had to call one off or other programs have just taken its memory
 * @param version of its release, which reads every format through {@code newestFormat}
 */
@WireId(4)
public record NodeStatus(
        int id,
        String problem,
        long term,
        int leader,
        boolean seated,
        long edges,
        long announcedThrough,
        long writtenIndex,
        long writerLagNanos,
        List<HardChecks> hardChecks,
        long checkpointIndex,
        int[] wholeShards,
        int[] durableShards,
        long freeDiskBytes,
        String shortage,
        int spareShards,
        boolean rehearsing,
        boolean reachesEveryShard,
        List<Integer> seats,
        @Since(4) String version,
        @Since(4) int newestFormat,
        @Since(4) boolean settling,
        @Since(5) boolean owesParcels,
        @Since(5) boolean pausesCopies) {
    /** The one problem with which a node still takes what it is sent. Other copies do the checks, as for any stalled writer. */
    public static final String WRITER_IS_BEHIND = "This node's writer is working off what it has missed";

    /** The one problem for which the leader gives a node up, as if it were silent. */
    public static final String LOG_STANDS_STILL =
            "This node's part of the log stands still while the log goes on. The volume of log/ may hang, or its port be cut off";

    /** The one problem for which the log keeps the seats of a site that has fallen silent. */
    public static final String STOPPING = "This node is stopping";

    /** The one problem with which a node is given a seat. */
    public static final String AWAITS_SIXTH_SEAT = "This node waits until the log has its sixth member";

    /** Of a node that runs this release. */
    public NodeStatus(
            int id,
            String problem,
            long term,
            int leader,
            boolean seated,
            long edges,
            long announcedThrough,
            long writtenIndex,
            long writerLagNanos,
            List<HardChecks> hardChecks,
            long checkpointIndex,
            int[] wholeShards,
            int[] durableShards,
            long freeDiskBytes,
            String shortage,
            int spareShards,
            boolean rehearsing,
            boolean reachesEveryShard,
            List<Integer> seats) {
        this(
                id,
                problem,
                term,
                leader,
                seated,
                edges,
                announcedThrough,
                writtenIndex,
                writerLagNanos,
                hardChecks,
                checkpointIndex,
                wholeShards,
                durableShards,
                freeDiskBytes,
                shortage,
                spareShards,
                rehearsing,
                reachesEveryShard,
                seats,
                Release.VERSION,
                Formats.NEWEST,
                false,
                false,
                false);
    }

    public boolean takesCopies() {
        return spareShards > 0;
    }

    public boolean hasItsMargins() {
        return takesCopies() || pausesCopies;
    }

    /** How many shards it has room for, with those that it holds. */
    public int capacity() {
        return wholeShards.length + spareShards;
    }

    public boolean takesEvents() {
        return ready() || problem.equals(WRITER_IS_BEHIND);
    }

    public boolean ready() {
        return problem.isEmpty();
    }

    public NodeStatus withProblem(String other) {
        return with(other, settling, owesParcels, pausesCopies);
    }

    public NodeStatus asSettling() {
        return with(problem, true, owesParcels, pausesCopies);
    }

    public NodeStatus asOwingParcels() {
        return with(problem, settling, true, pausesCopies);
    }

    public NodeStatus asPausingCopies() {
        return with(problem, settling, owesParcels, true);
    }

    private NodeStatus with(String other, boolean isSettling, boolean isOwing, boolean isPausing) {
        return new NodeStatus(
                id,
                other,
                term,
                leader,
                seated,
                edges,
                announcedThrough,
                writtenIndex,
                writerLagNanos,
                hardChecks,
                checkpointIndex,
                wholeShards,
                durableShards,
                freeDiskBytes,
                shortage,
                spareShards,
                rehearsing,
                reachesEveryShard,
                seats,
                version,
                newestFormat,
                isSettling,
                isOwing,
                isPausing);
    }
}
