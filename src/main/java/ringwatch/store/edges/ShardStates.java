package ringwatch.store.edges;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The current state of every shard. Reading takes no lock. The writer and the slow thread take one to swap a state. */
final class ShardStates {
    private volatile Shard[] states;

    /** For each shard, its edges that are in no run and not void. */
    private final AtomicLongArray unsealed;

    ShardStates(int count) {
        var empty = new Shard[count];
        Arrays.fill(empty, Shard.EMPTY);
        states = empty;
        unsealed = new AtomicLongArray(count);
    }

    Shard get(int shard) {
        return states[shard];
    }

    List<Shard> all() {
        return Arrays.asList(states);
    }

    Stream<Run> runs() {
        return all().stream().flatMap(shard -> Stream.of(shard.runs()));
    }

    synchronized void update(int shard, UnaryOperator<Shard> change) {
        var next = states.clone();
        next[shard] = change.apply(next[shard]);
        states = next;
    }

    /** Does nothing if the shard was dropped since that epoch. */
    synchronized void updateIn(int epoch, int shard, int sealedEdges, UnaryOperator<Shard> change) {
        if (get(shard).epoch() == epoch) {
            update(shard, change);
            countUnsealed(shard, -sealedEdges);
        }
    }

    synchronized void drop(int shard) {
        update(shard, Shard::dropped);
        unsealed.set(shard, 0);
    }

    void countUnsealed(int shard, int change) {
        unsealed.addAndGet(shard, change);
    }

    synchronized long edges() {
        long edges = 0;
        for (int shard = 0; shard < states.length; shard++) {
            edges += unsealed.get(shard);
            for (var run : get(shard).runs()) {
                edges += run.size();
            }
        }
        return edges;
    }

    long recentBytes(Predicate<Recent> counts) {
        long bytes = 0;
        for (var shard : states) {
            for (var lists : shard.recent()) {
                bytes += counts.test(lists) ? lists.bytes() : 0;
            }
        }
        return bytes;
    }
}
