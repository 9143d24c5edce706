package ringwatch.cluster.reads;

import java.util.function.Supplier;

/**
 * What a copy remembers from one question to the next. What was read while a shard was dropped may lack anything, so the memory
 * begins anew whenever the node's holdings change. Get it before reading what goes into it. Any thread may call.
 */
public final class WhileHeld<T> implements Supplier<T> {
    private record Held<T>(Object holdings, T memory) {}

    private final Supplier<Object> holdings;
    private final Supplier<T> blank;
    private volatile Held<T> held;

    /** {@code holdings} gives another object whenever the shards that this node holds have changed. */
    public WhileHeld(Supplier<Object> holdings, Supplier<T> blank) {
        this.holdings = holdings;
        this.blank = blank;
        this.held = new Held<>(new Object(), blank.get());
    }

    @Override
    public T get() {
        var last = held;
        return isCurrent(last) ? last.memory : renew();
    }

    private synchronized T renew() {
        if (!isCurrent(held)) {
            held = new Held<>(holdings.get(), blank.get());
        }
        return held.memory;
    }

    @SuppressWarnings("ReferenceEquality") // A shard that was dropped and came back makes equal holdings.
    private boolean isCurrent(Held<T> last) {
        return last.holdings == holdings.get();
    }
}
