package ringwatch.pipeline.check.lists;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import ringwatch.store.Direction;
import ringwatch.store.edges.CachedList;

/** A list that is cached or might be, and how much this node's searches read of it. */
final class LargeList {
    final long account;
    final Direction direction;

    /** Since the last survey, in edges. */
    final AtomicLong read = new AtomicLong();

    /** As of the last survey. */
    volatile Thinner.Status thinning = Thinner.Status.UNTRIED;

    /** Whether a probe that has no use for dead ends has met a crowd in it. */
    volatile boolean hasCrowd;

    /** Set while the writer follows the list. Changed under the lock of the {@link ListCache}. */
    volatile @Nullable CachedList copy;

    // The keeper's, as of the last survey.
    long edges;

    /** The length of the shorter of its account's two lists, which bounds how many trails pass through. */
    long throughput;

    /** What was read, with less weight the longer ago. */
    double use;

    LargeList(long account, Direction direction) {
        this.account = account;
        this.direction = direction;
    }

    /** Such probes go to the shard if it thins the list, or needs them in order to find out whether it should. */
    boolean mayBeThinned() {
        return thinning == Thinner.Status.THINNED || (hasCrowd && thinning == Thinner.Status.UNTRIED);
    }

    boolean isCached() {
        return copy != null;
    }
}
