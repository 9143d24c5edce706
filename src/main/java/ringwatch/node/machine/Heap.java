package ringwatch.node.machine;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/** How full the Java heap is. New objects do not count: most are garbage, and G1 lets them fill whatever is free. */
final class Heap {
    private static final long NEARLY_FULL_BYTES = Runtime.getRuntime().maxMemory() / 10 * 9;

    private static final List<MemoryPoolMXBean> LASTING = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .filter(pool -> !pool.getName().contains("Eden") && !pool.getName().contains("Young"))
            .toList();

    private Heap() {}

    static boolean isNearlyFull() {
        var all = Runtime.getRuntime();
        return all.totalMemory() - all.freeMemory() > NEARLY_FULL_BYTES && lastingBytes() > NEARLY_FULL_BYTES;
    }

    private static long lastingBytes() {
        return LASTING.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    }
}
