package ringwatch.store.edges;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Transfer;
import ringwatch.store.Direction;
import ringwatch.store.Ref;

/** The writer's work: it indexes each edge as it comes, so that announcing and freezing have next to nothing to do. */
final class RecentWriter {
    private final ShardStates shards;

    /** For each shard its lists, and then its pile. */
    private final @Nullable Recent[] growingLists;

    /** For each shard, the last position that was added before it was dropped. */
    private final long[] droppedThrough;

    /** Earlier arrivals, some of which may still turn void. */
    private final List<NewEdges> undecided = new ArrayList<>();

    private NewEdges growing = new NewEdges();
    private long added;
    private volatile long announced;

    RecentWriter(ShardStates shards, long announced) {
        this.shards = shards;
        this.announced = announced;
        growingLists = new Recent[2 * shards.all().size()];
        droppedThrough = new long[shards.all().size()];
    }

    /** For any thread. */
    long announced() {
        return announced;
    }

    void add(int shard, long account, Direction direction, long other, long amount, long time, long ref) {
        add(shard, false, account, direction, other, amount, time, ref);
    }

    void add(
            int shard, boolean piles, long account, Direction direction, long other, long amount, long time, long ref) {
        long position = Ref.position(ref);
        Invariant.check(position >= added && position > announced, "edges come in order, unannounced", position);
        Invariant.check(amount > 0 && amount <= Transfer.MAX_AMOUNT_MINOR, "an amount is in range", position);
        Invariant.check(time >= 0 && time <= Transfer.MAX_TIME_MICROS, "a time is in range", position);
        Invariant.check(ref > 0 && ref <= Shard.MAX_REF, "a position is in range", position);
        added = position;
        listsOf(shard, piles).add(account, direction, other, amount, time, ref);
        shards.countUnsealed(shard, 1);
    }

    void announce(long through, long[] voids) {
        for (long position : voids) {
            if (position > announced) {
                makeVoid(growing, position);
                undecided.forEach(arrivals -> makeVoid(arrivals, position));
            }
        }
        announced = Math.max(announced, through);
        undecided.removeIf(arrivals -> !arrivals.hasAbove(through));
    }

    void drop(int shard) {
        Arrays.fill(growingLists, 2 * shard, 2 * shard + 2, null);
        droppedThrough[shard] = added;
        shards.drop(shard);
    }

    /** Stops adding to the arrivals that hold an announced edge. Gives those that it adds to from now on. */
    NewEdges freeze() {
        if (growing.hasAtOrBelow(announced)) {
            if (growing.hasAbove(announced)) {
                undecided.add(growing.above(announced));
            }
            growing = new NewEdges();
            Arrays.fill(growingLists, null);
        }
        return growing;
    }

    private void makeVoid(NewEdges arrivals, long position) {
        arrivals.makeVoid(position, shard -> shards.countUnsealed(shard, position > droppedThrough[shard] ? -1 : 0));
    }

    private Recent listsOf(int shard, boolean piles) {
        int place = 2 * shard + (piles ? 1 : 0);
        var lists = growingLists[place];
        if (lists != null) {
            return lists;
        }
        Recent fresh = piles ? new Pile(shard, growing) : new RecentLists(shard, growing);
        growingLists[place] = fresh;
        shards.update(shard, state -> state.withNewest(fresh));
        return fresh;
    }
}
