package ringwatch.cluster.mesh;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Something for each node, or each group of shards, that is made when first wanted. For any thread. One message of questions looks up
 * a few dozen of these, and a concurrent map has a box and a node of its own to fetch for each.
 */
public final class PerNode<T> {
    private final Supplier<T> maker;

    /** Replaced, and never changed. */
    private volatile Int2ObjectOpenHashMap<T> all = new Int2ObjectOpenHashMap<>();

    public PerNode(Supplier<T> maker) {
        this.maker = maker;
    }

    public T of(int node) {
        var known = all.get(node);
        return known != null ? known : add(node);
    }

    /** Those that were wanted so far, rising. */
    public IntStream nodes() {
        return all.keySet().intStream().sorted();
    }

    private synchronized T add(int node) {
        var more = all.clone();
        var made = more.computeIfAbsent(node, (int _) -> maker.get());
        all = more;
        return made;
    }
}
