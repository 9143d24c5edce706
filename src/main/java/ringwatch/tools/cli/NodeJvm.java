package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import picocli.CommandLine;
import ringwatch.base.config.ClusterFolder;

/** The one place for a node's JVM flags. They depend on how many nodes share its machine. */
public final class NodeJvm {
    static final long MIN_HEAP_MIB = 384;
    private static final long MAX_HEAP_MIB = 8192;
    /** The graph lies off the heap, and needs most of the memory. */
    private static final int HEAP_SHARE_DIVISOR = 4;

    /** Little on the heap lives long, so without a floor G1 may shrink it and then pause more often. */
    private static final int LEAST_HEAP_DIVISOR = 4;

    /**
     * A node that has its machine to itself takes its whole heap at the start. Growing later would wait for the kernel to
     * clear huge pages out of a full page cache.
     */
    private static final String TOUCHED_HEAP = "-XX:+AlwaysPreTouch";

    /** With so many for each node, its optimising compiler gives way to transfers. */
    private static final int CORES_TO_SPARE = 4;

    /** Nodes that share a machine and have fewer each would lose it to their optimising compilers for the first minutes. */
    private static final int CORES_TO_OPTIMISE = 2;

    private static final int MOST_NODES_PER_CORE = 3;

    /**
     * Java leaves the branches that were never taken out of its optimised code, and throws that away when one is. A follower that comes
     * to lead takes many at once, while all transfers wait for it. See journal/a-cheaper-move.md.
     */
    private static final List<String> NO_TRAPS = List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0");

    private static final String LIMIT = "-Dringwatch.memory.bytes=";

    private NodeJvm() {}

    /** Prints the flags for the launcher, given the arguments of {@code node}. */
    public static void main(String[] args) {
        try {
            var node = CommandLine.populateCommand(new NodeCommand(), args);
            flags(node.dir.folder(), node.id).forEach(System.out::println);
        } catch (RuntimeException _) {
            // The command itself runs next, and reports the same mistake properly.
        }
    }

    /** Runs the node on this process's own Java and classes. */
    static List<String> command(ClusterFolder folder, int id) {
        var command = java(flags(folder, id));
        command.addAll(List.of("node", "--dir", folder.dir().toString(), "--id", Integer.toString(id)));
        return command;
    }

    /** The start of a command line that runs {@link Main}. */
    static List<String> java(List<String> flags) {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.library.path=" + System.getProperty("java.library.path")));
        try (var file = Objects.requireNonNull(NodeJvm.class.getResourceAsStream("java.args"))) {
            new String(file.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .forEach(command::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        command.addAll(flags);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
        return command;
    }

    private static List<String> flags(ClusterFolder folder, int id) {
        var machine = machine(folder.member(id).host());
        long sharing = folder.members().stream()
                .filter(member -> machine(member.host()).equals(machine))
                .count();
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        var extra = Pattern.compile("\\s+")
                .splitAsStream(Objects.requireNonNullElse(System.getenv("RINGWATCH_NODE_OPTS"), ""))
                .filter(flag -> !flag.isEmpty())
                .toList();
        var flags = flags((int) sharing, system.getAvailableProcessors(), system.getTotalMemorySize() >> 20, extra);
        if (sharing == folder.members().size()) {
            flags.add("-Dringwatch.nodes.per.core=" + nodesPerCore((int) sharing, system.getAvailableProcessors()));
        }
        if (!folder.member(id).holdsGraph()) {
            flags.addAll(NO_TRAPS);
        }
        flags.addAll(extra);
        return flags;
    }

    /** The log's timers are so many times as long. With more, a failed leader would not be replaced within two seconds. */
    static int nodesPerCore(int nodes, int cores) {
        return Math.clamp(Math.round((double) nodes / cores), 1, MOST_NODES_PER_CORE);
    }

    static List<String> flags(int sharing, int cores, long memoryMib, List<String> operatorsFlags) {
        long limitMib = operatorsFlags.stream()
                .filter(flag -> flag.startsWith(LIMIT))
                .map(flag -> Long.parseLong(flag.substring(LIMIT.length())) >> 20)
                .reduce(memoryMib / sharing, (_, later) -> later);
        long heapMib = Math.clamp(limitMib / HEAP_SHARE_DIVISOR, MIN_HEAP_MIB, MAX_HEAP_MIB);
        var flags = new ArrayList<>(List.of(
                "-Dringwatch.log.level=INFO",
                LIMIT + (limitMib << 20),
                "-Xmx" + heapMib + "m",
                "-XX:+UseTransparentHugePages",
                "-XX:ActiveProcessorCount=" + Math.ceilDiv(cores, sharing),
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+UseCompactObjectHeaders",
                // Otherwise a busy disk can stall a garbage collection that writes the JVM's counters to a file.
                "-XX:+PerfDisableSharedMem",
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=20",
                // Old regions are emptied a few at a time, since moving many small objects at once paused for 80 ms.
                "-XX:G1MixedGCCountTarget=64",
                "-XX:+UnlockExperimentalVMOptions",
                // G1 keeps room for the largest young generation, and would otherwise mark the old one again and again.
                "-XX:G1MaxNewSizePercent=25",
                // Looking for dead code is nine tenths of the pause that ends a marking. A node has little, so it
                // stays.
                "-XX:-ClassUnloadingWithConcurrentMark",
                "-XX:ReservedCodeCacheSize=512m",
                // Smaller pieces take half as long to optimise, after a start and whenever a rare branch has thrown
                // them
                // away. See journal/compiling-in-smaller-pieces.md.
                "-XX:InlineSmallCode=1000",
                "-XX:FreqInlineSize=150",
                // Branches are counted even while that compiler is behind, as it is all through the rehearsal.
                "-XX:Tier3DelayOn=100000",
                // A thread that one compiler started for the other would inherit its priority.
                "-XX:-UseDynamicNumberOfCompilerThreads",
                // Deleted edge files are freed by asking for a collection, which must not stop the node.
                "-XX:+ExplicitGCInvokesConcurrent"));
        flags.addAll(firstHeap(100.0 * heapMib / (sharing == 1 ? 1 : LEAST_HEAP_DIVISOR) / memoryMib));
        if (sharing == 1) {
            flags.add(TOUCHED_HEAP);
        }
        if (cores / sharing >= CORES_TO_SPARE) {
            flags.add("-Dringwatch.cores.to.spare=true");
        }
        if (sharing > 1 && cores / sharing < CORES_TO_OPTIMISE) {
            flags.add("-Dringwatch.crowded=true");
            flags.add("-XX:TieredStopAtLevel=1");
        }
        return flags;
    }

    /** Unlike -Xms, this gives way to an operator's smaller -Xmx. */
    private static List<String> firstHeap(double percentOfMemory) {
        return List.of(
                "-XX:InitialRAMPercentage=" + Math.ceil(100 * percentOfMemory) / 100, "-XX:MaxHeapFreeRatio=100");
    }

    private static String machine(String host) {
        return host.startsWith("127.") ? "localhost" : host;
    }
}
