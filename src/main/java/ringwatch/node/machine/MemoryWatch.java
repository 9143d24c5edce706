package ringwatch.node.machine;

import com.sun.management.OperatingSystemMXBean;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import ringwatch.base.loop.Nanos;
import ringwatch.base.memory.HeapBudget;
import ringwatch.base.memory.MemoryAccount;
import ringwatch.store.disk.FactFolder;
import ringwatch.store.disk.FolderDisk;

/** Keeps a node's {@link MemoryAccount} true, and its edges within their share. One thread looks. */
final class MemoryWatch {
    static final long PERIOD_NANOS = Nanos.millis(250);

    /** The launcher knows how many nodes share the machine. In a control group, Java gives that group's limit. */
    private static final long LIMIT_BYTES = Long.getLong(
            "ringwatch.memory.bytes",
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());

    /** For measuring what cold edges cost. */
    private static final long MOST_EDGE_BYTES = Long.getLong("ringwatch.edge.bytes", Long.MAX_VALUE);

    private final KernelMemory kernel = new KernelMemory(Path.of("/"));
    private final MemoryAccount account = new MemoryAccount(LIMIT_BYTES, HeapBudget.HEAP_BYTES);
    private final FolderDisk edges;
    private final FactFolder facts;

    MemoryWatch(FolderDisk edges, FactFolder facts) {
        this.edges = edges;
        this.facts = facts;
        look();
    }

    void look() {
        // A run that is loaded or freed meanwhile must not pass for something else that is resident.
        long edgesBefore = edges.heldBytes();
        var reading = new MemoryAccount.Reading(
                kernel.residentBytes(),
                kernel.availableBytes(),
                Runtime.getRuntime().totalMemory(),
                facts.cachedBytes(),
                Math.max(edgesBefore, edges.heldBytes()));
        account.note(System.nanoTime(), reading);
        edges.limitMemory(Math.min(MOST_EDGE_BYTES, account.shares().edgeBytes()));
    }

    long lastingEdgeBytes() {
        return Math.min(MOST_EDGE_BYTES, account.lastingEdgeBytes());
    }

    void show(PrometheusRegistry registry) {
        GaugeWithCallback.builder()
                .name("ringwatch_memory_share_bytes")
                .help("How this node's limit of memory is divided")
                .labelNames("use")
                .callback(gauge -> {
                    var shares = account.shares();
                    gauge.call((double) shares.heapBytes(), "heap");
                    gauge.call((double) shares.factBytes(), "facts");
                    gauge.call((double) shares.restBytes(), "rest");
                    gauge.call((double) shares.othersBytes(), "others");
                    gauge.call((double) shares.slackBytes(), "slack");
                    gauge.call((double) shares.pageCacheBytes(), "page_cache");
                    gauge.call((double) shares.edgeBytes(), "edges");
                })
                .register(registry);
    }
}
