package ringwatch.cluster.placement;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import ringwatch.base.wire.Sealed;
import ringwatch.store.Disk;

/**
 * The nodes that an operator has declared lost, and that have been silent since. An old disk may bring back a declaration that has ended.
 * That only moves copies and seats until the node is heard again, and the log's guard never reads it. Any thread may call.
 */
public final class DeclaredLosses {
    private static final String FILE = "declared-lost";
    private static final Sealed<Stored> SEALED = new Sealed<>(Stored.class, 1);

    record Stored(List<Integer> nodes) {}

    private final Disk disk;
    private final Executor diskLoop;
    private final Set<Integer> nodes = new ConcurrentSkipListSet<>();

    public DeclaredLosses(Disk disk, Executor diskLoop) {
        this.disk = disk;
        this.diskLoop = diskLoop;
        disk.read(FILE).flatMap(SEALED::open).ifPresent(stored -> nodes.addAll(stored.nodes));
    }

    void add(int node) {
        storeIf(nodes.add(node));
    }

    void onHeard(int node) {
        storeIf(nodes.remove(node));
    }

    boolean contains(int node) {
        return nodes.contains(node);
    }

    Set<Integer> all() {
        return Set.copyOf(nodes);
    }

    private void storeIf(boolean hasChanged) {
        if (hasChanged) {
            diskLoop.execute(() -> disk.replace(FILE, SEALED.seal(new Stored(List.copyOf(nodes)))));
        }
    }
}
