package ringwatch.serve.casework;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import ringwatch.cluster.reads.WhileHeld;

/** What a copy remembers of each shard, {@link WhileHeld}. Any thread may call. */
final class ShardMemory<T> {
    private final WhileHeld<Map<Integer, T>> byShard;
    private final IntFunction<T> blank;

    ShardMemory(Supplier<Object> holdings, IntFunction<T> blank) {
        this.byShard = new WhileHeld<>(holdings, ConcurrentHashMap::new);
        this.blank = blank;
    }

    T of(int shard) {
        return byShard.get().computeIfAbsent(shard, blank::apply);
    }
}
