package ringwatch.pipeline.write;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Loop;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Reads;
import ringwatch.store.Disk;

/** Fetches the shards that this node was given and lacks, a few at a time. Owned by the writer. */
public final class Rebuilder {
    private static final Logger LOG = LoggerFactory.getLogger(Rebuilder.class);

    /** Two for each of a group's other copies, so that one page is read while another travels. */
    private static final int AT_ONCE = 4;

    /** Pages are asked for in the background, and edges are stored on the upkeep loop. Facts have a loop of their own, since that one waits for each checkpoint. A fetch waits while {@code awaitsRoom} for the bytes of memory that its next step takes. */
    public record Loops(
            Loop write,
            Loop upkeep,
            Loop fetch,
            BiConsumer<Job, Consumer<Reads>> background,
            LongPredicate awaitsRoom,
            CopyPace pace,
            Disk disk) {}

    private final GraphWriter.Stores stores;
    private final @Nullable Loops loops;
    private final IntConsumer onRebuilt;
    private final IntConsumer onLatePage;

    /** For each shard that waits its turn, the last position that the writer has not written. */
    private final Map<Integer, Long> waiting = new TreeMap<>();

    private final Map<Integer, ShardFetch> fetching = new TreeMap<>();
    /** Shards whose source had erased what the writer may still need, each with the position that ends the need. */
    private final Map<Integer, Long> early = new TreeMap<>();

    private long index;
    private long announcedThrough;
    private long notBefore;

    /** @param onLatePage told when a fetch may have stored facts of a shard after it was cancelled */
    Rebuilder(GraphWriter.Stores stores, @Nullable Loops loops, IntConsumer onRebuilt, IntConsumer onLatePage) {
        this.stores = stores;
        this.loops = loops;
        this.onRebuilt = onRebuilt;
        this.onLatePage = onLatePage;
    }

    void add(int shard, long throughPosition) {
        waiting.put(shard, throughPosition);
    }

    /** No fetch begins until this position is announced. */
    void waitFor(long position) {
        notBefore = Math.max(notBefore, position);
    }

    void cancel(int shard) {
        waiting.remove(shard);
        early.remove(shard);
        var fetch = fetching.remove(shard);
        if (fetch != null) {
            fetch.cancel();
        }
    }

    void onWritten(long writtenIndex, long announced) {
        index = writtenIndex;
        announcedThrough = announced;
        finishFetched();
        startMore();
    }

    /** Another copy can give the edges through a position only once that is announced. */
    private void startMore() {
        for (var all = waiting.entrySet().iterator(); fetching.size() < AT_ONCE && all.hasNext(); ) {
            var next = all.next();
            int shard = next.getKey();
            long position = next.getValue();
            if (Math.max(position, notBefore) <= announcedThrough) {
                all.remove();
                var job = new Job(index);
                var on = Objects.requireNonNull(loops);
                var fetch = new ShardFetch(
                        stores, on, shard, position, job, () -> onFetched(shard, job), () -> onLatePage.accept(shard));
                fetching.put(shard, fetch);
                fetch.start();
            }
        }
    }

    private void onFetched(int shard, Job job) {
        if (!job.isCalledOff()) {
            fetching.remove(shard);
            early.put(shard, stores.cutoffs().erasedSince());
            finishFetched();
            startMore();
        }
    }

    /** A copy that lacked ids would take a resend for a new transfer, so it is not whole until those are forgotten here too. */
    private void finishFetched() {
        for (var fetched : List.copyOf(early.keySet())) {
            if (early.getOrDefault(fetched, Long.MAX_VALUE) <= announcedThrough) {
                early.remove(fetched);
                LOG.info("Rebuilt shard {} from other copies; {} to go", fetched, waiting.size() + fetching.size());
                onRebuilt.accept(fetched);
            }
        }
    }
}
