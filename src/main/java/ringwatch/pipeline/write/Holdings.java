package ringwatch.pipeline.write;

import java.util.BitSet;
import java.util.stream.IntStream;
import ringwatch.store.EdgeStore;
import ringwatch.store.FactStore;

/** Which shards this node writes, and which of them it holds whole. Owned by the writer. */
final class Holdings {
    private final EdgeStore edges;
    private final FactStore facts;
    private final Rebuilder rebuilder;
    private final BitSet held = new BitSet();
    private final BitSet whole = new BitSet();

    /** Whole in the last checkpoint, and not dropped since. */
    private final BitSet durable = new BitSet();

    /** Whole in the checkpoint that is being written, and not dropped since. */
    private final BitSet sealing = new BitSet();

    /** Fetched from other copies, and in no checkpoint yet. */
    private final BitSet fetched = new BitSet();

    private volatile boolean anyFetched;

    Holdings(EdgeStore edges, FactStore facts, Rebuilder rebuilder) {
        this.edges = edges;
        this.facts = facts;
        this.rebuilder = rebuilder;
    }

    /** Starts with these shards whole. Of any other, whatever an earlier start left behind is of unknown extent, and goes. */
    void begin(BitSet wholeAtStart, boolean fromCheckpoint, int shards) {
        held.or(wholeAtStart);
        whole.or(wholeAtStart);
        if (fromCheckpoint) {
            durable.or(wholeAtStart);
        }
        IntStream.range(0, shards).filter(shard -> !whole.get(shard)).forEach(this::drop);
    }

    /** A new shard is written from the next position on, while all up to there is fetched from another copy. */
    void assign(BitSet shards, long lastPosition, Runnable beforeDropping) {
        var leaving = (BitSet) held.clone();
        leaving.andNot(shards);
        whole.andNot(leaving);
        durable.andNot(leaving);
        sealing.andNot(leaving);
        forgetFetched(leaving);
        shards.stream().filter(shard -> !held.get(shard)).forEach(shard -> rebuilder.add(shard, lastPosition));
        held.clear();
        held.or(shards);
        beforeDropping.run();
        leaving.stream().forEach(shard -> {
            rebuilder.cancel(shard);
            drop(shard);
        });
    }

    /**
     * Some rows through a position cannot be had, so every shard is fetched through there like a new one. The facts stay. They are
     * all true, and a restart from the last checkpoint counts on them.
     */
    void forfeit(long lastPosition, Runnable beforeDropping) {
        whole.clear();
        durable.clear();
        sealing.clear();
        forgetFetched(held);
        beforeDropping.run();
        held.stream().forEach(shard -> {
            rebuilder.cancel(shard);
            edges.drop(shard);
            rebuilder.add(shard, lastPosition);
        });
    }

    /** A page that came late is as true as any, so a shard that has come back may keep it. */
    void dropUnlessHeld(int shard) {
        if (!held.get(shard)) {
            facts.drop(shard);
        }
    }

    void onRebuilt(int shard) {
        whole.set(shard);
        fetched.set(shard);
        anyFetched = true;
    }

    int[] onFreeze(boolean leavesOutFetched) {
        sealing.clear();
        sealing.or(leavesOutFetched ? wholeAndNotFetched() : whole);
        return sealing.stream().toArray();
    }

    void onCheckpointed() {
        durable.or(sealing);
        forgetFetched(sealing);
    }

    /** From any thread. */
    boolean hasFetchedWhatIsNotDurable() {
        return anyFetched;
    }

    BitSet wholeAndNotFetched() {
        var own = (BitSet) whole.clone();
        own.andNot(fetched);
        return own;
    }

    boolean holds(int shard) {
        return held.get(shard);
    }

    boolean isWhole(int shard) {
        return whole.get(shard);
    }

    boolean isAllWhole() {
        return held.equals(whole);
    }

    /** Not to be altered or kept. */
    BitSet whole() {
        return whole;
    }

    int[] durable() {
        return durable.stream().toArray();
    }

    private void forgetFetched(BitSet shards) {
        fetched.andNot(shards);
        anyFetched = !fetched.isEmpty();
    }

    private void drop(int shard) {
        edges.drop(shard);
        facts.drop(shard);
    }
}
