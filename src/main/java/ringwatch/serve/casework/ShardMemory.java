package ringwatch.serve.casework;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a copy remembers of each shard from one question to the next. What was read while a shard was dropped may lack
 * anything, so it lasts only as long as the node's holdings. Any thread may call.
 */
final class ShardMemory<T> {
    private final Supplier<Object> holdings;
    private final IntFunction<T> blank;
    private final Map<Integer, T> byShard = new HashMap<>();
    private @Nullable Object readUnder;

    /** {@code holdings} gives another object whenever the shards that this node holds have changed. */
    ShardMemory(Supplier<Object> holdings, IntFunction<T> blank) {
        this.holdings = holdings;
        this.blank = blank;
    }

    @SuppressWarnings("ReferenceEquality")
    synchronized T of(int shard) {
        var now = holdings.get();
        if (now != readUnder) {
            readUnder = now;
            byShard.clear();
        }
        return byShard.computeIfAbsent(shard, blank::apply);
    }
}
