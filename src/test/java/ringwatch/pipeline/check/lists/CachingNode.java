package ringwatch.pipeline.check.lists;

import java.util.List;
import java.util.SplittableRandom;
import ringwatch.base.loop.Nanos;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.pipeline.check.OneProcessReads;
import ringwatch.store.LargeLists;
import ringwatch.store.Memory;

/** A cache of lists with its keeper, on a node that holds no shard. The keeper moves only when it is told to. */
public final class CachingNode implements ListKeeper.Host {
    /** Every account may be cached, a page has three edges, and two make a run. */
    public static final CacheLimits TINY = new CacheLimits(1, 1, 2, 3, 1, 1 << 20, Nanos.millis(10));

    public final ListCache cache;
    public final OneProcessReads reads;
    public long roomBytes = Long.MAX_VALUE;
    public int heldShards;

    private final OneProcessReads.Node shards = new OneProcessReads.Node();
    private final ListKeeper keeper;

    public CachingNode(Keys keys, CacheLimits limits, Memory memory) {
        cache = new ListCache(keys, limits);
        reads = new OneProcessReads(List.of(shards), new SplittableRandom(1));
        keeper = new ListKeeper(cache, this, memory, new HeapAccount(0), 1);
    }

    public void fillFrom(LargeLists store, Thinner thinner) {
        ListQuestions.serve(shards, store, thinner);
    }

    public void onAnnounced(long through, List<Saved> events) {
        onAnnounced(through, events, false);
    }

    void onAnnounced(long through, List<Saved> events, boolean lacksLegs) {
        cache.onAnnounced(through, events, lacksLegs, reads::slowly);
    }

    /** A tick, and then no more than so many rounds of what is under way. */
    public void step(int rounds) {
        keeper.tick();
        int left = rounds;
        while (left > 0 && reads.runRound()) {
            left--;
        }
    }

    /** Takes a survey, and does all that follows from it. */
    public void settle() {
        for (int tick = 0; tick < 6; tick++) {
            step(Integer.MAX_VALUE);
        }
    }

    @Override
    public boolean isCurrent() {
        return true;
    }

    @Override
    public boolean holds(int shard) {
        return shard < heldShards;
    }

    @Override
    public long roomBytes() {
        return roomBytes;
    }
}
