package ringwatch.node.machine;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Nanos;
import ringwatch.base.memory.HeapBudget;

/**
 * Tells whether more of the Java heap is live than {@link HeapBudget#liveBytes} allows. The JVM's own figures count garbage, so
 * only a full collection can say yes. It has to be asked often. See journal/one-rule-for-the-heap.md.
 */
final class Heap {
    private static final Logger LOG = LoggerFactory.getLogger(Heap.class);

    private static final long LIMIT_BYTES = HeapBudget.liveBytes(HeapBudget.HEAP_BYTES);

    /** Under load G1 makes room sooner than this, and without stopping the node. */
    private static final long PATIENCE_NANOS = Nanos.seconds(2);

    /** After a full collection the node runs so many times as long before the next. */
    private static final int REST_FACTOR = 20;

    private static final List<MemoryPoolMXBean> LASTING = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .filter(pool -> !pool.getName().contains("Eden") && !pool.getName().contains("Young"))
            .toList();

    private long roomNanos = System.nanoTime();
    private long restedNanos = roomNanos;
    private boolean isCollecting;
    private boolean isFull;

    synchronized boolean isFull() {
        long now = System.nanoTime();
        if (!seemsFull()) {
            roomNanos = now;
            isFull = false;
        } else if (!isCollecting && now - roomNanos >= PATIENCE_NANOS && now - restedNanos >= 0) {
            isCollecting = true;
            Thread.startVirtualThread(this::collect);
        }
        return isFull;
    }

    private void collect() {
        long began = System.nanoTime();
        collectFully();
        long took = System.nanoTime() - began;
        long liveBytes = lastingBytes();
        synchronized (this) {
            isCollecting = false;
            isFull = liveBytes > LIMIT_BYTES;
            restedNanos = began + (1 + REST_FACTOR) * took;
        }
        LOG.warn(
                "The heap stayed nearly full. A full collection took {} ms, and left {} of {} MiB",
                took / Nanos.millis(1),
                liveBytes >> 20,
                HeapBudget.HEAP_BYTES >> 20);
    }

    /** A node's {@code System.gc} only marks, and frees no region that has a live object. Counting objects collects in full first. */
    private static void collectFully() {
        try {
            ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "gcClassHistogram",
                            new Object[] {new String[0]},
                            new String[] {String[].class.getName()});
        } catch (JMException e) {
            LOG.warn("This Java cannot collect in full, so garbage counts as live", e);
        }
    }

    /** New objects do not count: most are garbage, and G1 lets them fill whatever is free. */
    private static boolean seemsFull() {
        var all = Runtime.getRuntime();
        return all.totalMemory() - all.freeMemory() > LIMIT_BYTES && lastingBytes() > LIMIT_BYTES;
    }

    private static long lastingBytes() {
        return LASTING.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    }
}
