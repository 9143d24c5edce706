package ringwatch.cluster.placement;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.wire.Sealed;
import ringwatch.store.Disk;

/**
 * The nodes that an operator has declared lost, and that have been silent since. An old disk may bring back a declaration that has ended.
 * That only moves copies and seats until the node is heard again, and the log's guard never reads it. Any thread may call.
 */
public final class DeclaredLosses {
    private static final Logger LOG = LoggerFactory.getLogger(DeclaredLosses.class);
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
            diskLoop.execute(this::store);
        }
    }

    /** A dead node pins the log, so the disk may be full just when it is declared lost. Nothing saved rests on this file. */
    private void store() {
        try {
            disk.replace(FILE, SEALED.seal(new Stored(List.copyOf(nodes))));
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot store which nodes are lost, so that holds only until this node stops: {}", e.toString());
        }
    }
}
