package ringwatch.node.machine;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.store.disk.FactFolder;

/**
 * Has a store {@linkplain FactFolder#recallIds recall its ids} after a start, on about as much of a core as the writer loses
 * meanwhile. A quicker pace burdened clusters that had just restarted: see journal/the-filter-of-ids.md. Owned by its loop.
 */
final class RecallPace {
    private static final Logger LOG = LoggerFactory.getLogger(RecallPace.class);

    /** The log's replay comes first. */
    private static final long FIRST_REST_NANOS = Nanos.seconds(10);

    private static final int REST_PER_WORK = 19;
    private static final long LONGEST_REST_NANOS = Nanos.seconds(1);

    private final Loop loop;
    private final FactFolder facts;
    private long workedNanos;

    RecallPace(Loop loop, FactFolder facts) {
        this.loop = loop;
        this.facts = facts;
    }

    void start() {
        loop.after(FIRST_REST_NANOS, this::step);
    }

    private void step() {
        long began = loop.nowNanos();
        boolean hasMore = facts.recallIds();
        long took = loop.nowNanos() - began;
        if (hasMore) {
            workedNanos += took;
            loop.after(Math.min(REST_PER_WORK * took, LONGEST_REST_NANOS), this::step);
        } else if (workedNanos > 0) {
            LOG.info(
                    "The filter of ids is whole again, after {} ms of reading",
                    TimeUnit.NANOSECONDS.toMillis(workedNanos));
        }
    }
}
