package ringwatch.node.machine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/**
 * Keeps each node of a large machine to its own part of the cores, whose caches then hold its code and not that of five processes.
 * Neighbours' parts overlap, since the leader and the hubs' nodes need more than the mean. See journal/five-nodes-on-32-cores.md.
 */
@SuppressWarnings("restricted") // Java cannot set a thread's cores.
final class Affinity {
    /** With fewer, a node's busy threads would wait for each other while other nodes' cores are idle. */
    private static final int LEAST_CORES_EACH = 6;

    private static final long MASK_BYTES = 1024;

    private Affinity() {}

    /** For this process's threads, and so for those that they start. If the kernel refuses, they only stay where they may be. */
    static void keepToPart(int part, int parts) {
        try (var arena = Arena.ofConfined()) {
            var mask = arena.allocate(MASK_BYTES, Long.BYTES);
            call("sched_getaffinity", 0, mask);
            var allowed = BitSet.valueOf(mask.toArray(JAVA_LONG));
            var own = partOf(allowed, part, parts);
            if (!own.equals(allowed)) {
                mask.fill((byte) 0).copyFrom(MemorySegment.ofArray(own.toLongArray()));
                for (var thread : KernelCounts.threads()) {
                    call("sched_setaffinity", Integer.parseInt(thread), mask);
                }
            }
        }
    }

    static BitSet partOf(BitSet allowed, int part, int parts) {
        int cores = allowed.cardinality();
        if (parts < 2 || cores / parts < LEAST_CORES_EACH) {
            return allowed;
        }
        int width = Math.ceilDiv(5 * cores, 4 * parts);
        var own = new BitSet();
        allowed.stream()
                .skip((long) part * (cores - width) / (parts - 1))
                .limit(width)
                .forEach(own::set);
        return own;
    }

    private static void call(String function, int thread, MemorySegment mask) {
        var linker = Linker.nativeLinker();
        var handle = linker.downcallHandle(
                linker.defaultLookup().findOrThrow(function),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
        try {
            var _ = (int) handle.invokeExact(thread, MASK_BYTES, mask);
        } catch (Throwable impossible) {
            throw new LinkageError("A call of the C library failed", impossible);
        }
    }
}
