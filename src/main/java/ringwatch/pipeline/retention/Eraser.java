package ringwatch.pipeline.retention;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Cutoff;
import ringwatch.store.EdgeStore;
import ringwatch.store.FactStore;

/**
 * Gives back the room of what is forgotten. It goes only as far as the last durable checkpoint allows, so a restart replays
 * onto all that it needs, and every check that the log still owes finds its legs. Owned by the upkeep loop.
 */
public final class Eraser {
    private static final Logger LOG = LoggerFactory.getLogger(Eraser.class);

    /** A backup asks again long before this is over. */
    private static final long HOLD_NANOS = Nanos.seconds(30);

    private final Loop loop;
    private final int shards;
    private final EdgeStore edges;
    private final FactStore facts;
    private final Cutoffs cutoffs;
    private Cutoff swept = Cutoff.NONE;
    private boolean sweeping;
    private long erasingThrough;
    private long mergedThrough;
    private volatile long freedThrough;
    private volatile boolean copied;
    private volatile long heldUntilNanos;

    public Eraser(Loop loop, int shards, EdgeStore edges, FactStore facts, Cutoffs cutoffs) {
        this.loop = loop;
        this.shards = shards;
        this.edges = edges;
        this.facts = facts;
        this.cutoffs = cutoffs;
        this.heldUntilNanos = loop.nowNanos();
    }

    /** From any thread: no erasing is to begin for a while. */
    void hold() {
        heldUntilNanos = loop.nowNanos() + HOLD_NANOS;
    }

    /** From any thread: a shard may have come from another copy, with whatever that had not erased yet. */
    public void onHoldingsChanged() {
        copied = true;
    }

    /** From any thread: the edges through this position take no memory and no disk here. */
    long freedThrough() {
        return freedThrough;
    }

    /** No run needs a merge. Those that were replaced are deleted with the next checkpoint. */
    public void onMerged() {
        mergedThrough = erasingThrough;
    }

    /** The edges go in the merges that follow the checkpoint. */
    public void onCheckpointed(Cutoff erasable) {
        freedThrough = mergedThrough;
        if (erasable.since() == 0 || loop.nowNanos() - heldUntilNanos < 0) {
            return;
        }
        cutoffs.onErased(erasable.since());
        erasingThrough = erasable.edges();
        edges.eraseThrough(erasingThrough);
        if (!sweeping && (copied || !erasable.equals(swept))) {
            var before = copied ? Cutoff.NONE : swept;
            copied = false;
            LOG.debug("Erasing the records through position {}", erasable.records());
            sweeping = true;
            swept = erasable;
            goOn(new Sweep(facts, shards, before, erasable));
        }
    }

    /** Each step waits its turn behind checkpoints and merges. */
    private void goOn(Sweep sweep) {
        loop.execute(() -> {
            sweeping = sweep.step();
            if (sweeping) {
                goOn(sweep);
            }
        });
    }
}
