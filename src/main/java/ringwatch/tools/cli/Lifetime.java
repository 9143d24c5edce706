package ringwatch.tools.cli;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import ringwatch.base.model.Member;
import ringwatch.cluster.ledger.Placement;
import ringwatch.tools.command.NodeReport;

/** Says how long a cluster lasts until it is full. The sizes are those of {@code docs/install.md}. */
final class Lifetime {
    private static final double DISK_BYTES_PER_COPY = 205;
    private static final double USABLE_DISK = 0.8;
    private static final double MEMORY_BYTES_PER_COPY = 14;
    private static final double FULL_SPEED_MEMORY_BYTES_PER_COPY = 50;
    private static final double USABLE_MEMORY = 0.5;
    private static final int QUIET_RATE = 200;
    private static final int PEAK_RATE = 30_000;

    private record End(int node, String room, double hours) {}

    private Lifetime() {}

    /** Nothing is known of the hosts yet, so this machine stands in for them. */
    static String planned(List<Member> members, Path folder) throws IOException {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return planned(members, Files.getFileStore(folder).getUsableSpace(), system.getTotalMemorySize());
    }

    static String planned(List<Member> members, long diskBytes, long memoryBytes) {
        var nodesByHost = members.stream().filter(Member::holdsGraph).collect(groupingBy(Member::host, counting()));
        double hostsPerCopy =
                (double) members.stream().filter(Member::holdsGraph).count()
                        / Collections.max(nodesByHost.values())
                        / Placement.COPIES;
        double onDisk = hostsPerCopy * diskBytes * USABLE_DISK / DISK_BYTES_PER_COPY;
        double inMemory = hostsPerCopy * memoryBytes * USABLE_MEMORY / MEMORY_BYTES_PER_COPY;
        double hoursAtOneASecond = Math.min(onDisk, inMemory) / 3600;
        return String.format(
                Locale.ROOT,
                """
                If the hosts are like this machine, their disks (%,.0f GB free) hold about %,.0f million transfers, and their memory (%,d GiB) %,.0f million, or %,.0f million at full speed.
                So the cluster is full after %s at %,d transfers a second, or %s at %,d, and then refuses them.
                `retention` prevents that, and `status` says how long it lasts at your pace.""",
                diskBytes / 1e9,
                onDisk / 1e6,
                memoryBytes >> 30,
                inMemory / 1e6,
                inMemory / 1e6 * MEMORY_BYTES_PER_COPY / FULL_SPEED_MEMORY_BYTES_PER_COPY,
                span(hoursAtOneASecond / QUIET_RATE),
                QUIET_RATE,
                span(hoursAtOneASecond / PEAK_RATE),
                PEAK_RATE);
    }

    /** Empty while no node is filling. */
    static Optional<String> measured(List<NodeReport> nodes) {
        return nodes.stream()
                .flatMap(node -> Stream.concat(
                        Stream.ofNullable(node.diskHoursLeft()).map(hours -> new End(node.id(), "disk", hours)),
                        Stream.ofNullable(node.memoryHoursLeft()).map(hours -> new End(node.id(), "memory", hours))))
                .min(Comparator.comparingDouble(End::hours))
                .map(end -> "At the pace of its live traffic the cluster lasts %s, until the %s of node %d is full."
                        .formatted(span(end.hours), end.room, end.node));
    }

    /** Empty while no node's edges have outgrown its memory, or are on their way to. */
    static Optional<String> atFullSpeed(List<NodeReport> nodes) {
        return nodes.stream()
                .flatMap(node ->
                        Stream.ofNullable(node.hoursUntilCold()).map(hours -> new End(node.id(), "memory", hours)))
                .min(Comparator.comparingDouble(End::hours))
                .map(end -> end.hours == 0
                        ? "The edges of node %d have outgrown its memory. It reads some from disk, which is slower."
                                .formatted(end.node)
                        : "In %s the edges of node %d outgrow its memory. It then reads some from disk, which is slower."
                                .formatted(span(end.hours), end.node));
    }

    private static String span(double hours) {
        return hours < 72
                ? String.format(Locale.ROOT, "%.1f hours", hours)
                : String.format(Locale.ROOT, "%,.0f days", hours / 24);
    }
}
