package ringwatch.cluster.placement;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.Sealed;
import ringwatch.store.Disk;
import ringwatch.store.Memo;

/**
 * The nodes that an operator has declared lost to this one, until the placement has them. They may have been back while this node was
 * down, frozen or cut off. So a declaration here lifts no rule, and only spares the wait for a silent node. A leader enters it in
 * the placement while it is <i>fresh</i>: made in this process, a moment ago. Any thread may call.
 */
public final class DeclaredLosses {
    /** The command tells the last node within this time, and a log that waited for that word is back. */
    private static final long FRESH_NANOS = Nanos.seconds(60);

    private static final Sealed<Stored> SEALED = new Sealed<>(Stored.class, 1);

    record Stored(List<Integer> nodes) {}

    private final Memo<Stored> memo;
    private final Set<Integer> nodes = new ConcurrentSkipListSet<>();
    private final Map<Integer, Long> toldNanos = new ConcurrentHashMap<>();

    public DeclaredLosses(Disk disk, Executor diskLoop) {
        memo = new Memo<>(disk, diskLoop, "declared-lost", SEALED);
        memo.read().ifPresent(stored -> nodes.addAll(stored.nodes));
    }

    synchronized void add(int node, long atNanos) {
        toldNanos.put(node, atNanos);
        storeIf(nodes.add(node));
    }

    /** When each was made that may still be fresh. */
    Map<Integer, Long> toldNanos() {
        return Map.copyOf(toldNanos);
    }

    /** The node was heard, or the placement has it. */
    synchronized void end(int node) {
        toldNanos.remove(node);
        storeIf(nodes.remove(node));
    }

    /** Ends all that are not fresh, and gives the rest. */
    synchronized Set<Integer> keepFresh(long nowNanos) {
        toldNanos.values().removeIf(told -> nowNanos - told > FRESH_NANOS);
        storeIf(nodes.retainAll(toldNanos.keySet()));
        return all();
    }

    boolean contains(int node) {
        return nodes.contains(node);
    }

    Set<Integer> all() {
        return Set.copyOf(nodes);
    }

    private void storeIf(boolean hasChanged) {
        if (hasChanged) {
            memo.write(() -> new Stored(List.copyOf(nodes)));
        }
    }
}
