package ringwatch.node.machine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What Linux says of this process's memory, and of what is left around it. Java's own figures count the page cache as used. */
final class KernelMemory {
    private static final Pattern BLANKS = Pattern.compile("\\s+");
    private static final List<String> RESIDENT = List.of("RssAnon:", "RssShmem:", "VmSwap:", "VmPTE:");

    /** No machine has so much. Version 1 has no word for "no limit". */
    private static final long UNLIMITED_BYTES = 1L << 60;

    /** The files of a control group, in one version of them. */
    private record Version(String line, String mount, List<String> limits, String usage, List<String> droppable) {}

    private static final List<Version> VERSIONS = List.of(
            new Version(
                    "\\d+:memory:.*",
                    "sys/fs/cgroup/memory",
                    List.of("memory.limit_in_bytes"),
                    "memory.usage_in_bytes",
                    List.of("total_active_file", "total_inactive_file")),
            new Version(
                    "0::.*",
                    "sys/fs/cgroup",
                    List.of("memory.max", "memory.high"),
                    "memory.current",
                    List.of("active_file", "inactive_file", "slab_reclaimable")));

    private record Group(Version version, Path folder) {
        long availableBytes() {
            long limit = version.limits.stream()
                    .mapToLong(file -> number(folder.resolve(file), UNLIMITED_BYTES))
                    .reduce(UNLIMITED_BYTES, Math::min);
            return limit == UNLIMITED_BYTES
                    ? limit
                    : limit
                            - number(folder.resolve(version.usage), 0)
                            + sum(folder.resolve("memory.stat"), version.droppable, 0);
        }
    }

    private final Path root;

    /** The process's own, and all that enclose it. A container sees only the outermost of those folders. */
    private final List<Group> groups;

    /** The root is that of the file system. */
    KernelMemory(Path root) {
        this.root = root;
        groups = VERSIONS.stream()
                .flatMap(this::groupsOf)
                .filter(group -> Files.exists(group.folder.resolve(group.version.usage)))
                .toList();
    }

    long residentBytes() {
        return sum(root.resolve("proc/self/status"), RESIDENT, 0) << 10;
    }

    /** What the process could still take before the kernel has to kill: the least that the machine and its groups allow. */
    long availableBytes() {
        long ofMachine = sum(root.resolve("proc/meminfo"), List.of("MemAvailable:"), UNLIMITED_BYTES >> 10) << 10;
        return Math.max(0, groups.stream().mapToLong(Group::availableBytes).reduce(ofMachine, Math::min));
    }

    private Stream<Group> groupsOf(Version version) {
        var mount = root.resolve(version.mount);
        return lines(root.resolve("proc/self/cgroup"))
                .filter(line -> line.matches(version.line))
                .map(line -> Path.of(mount + line.split(":", 3)[2]).normalize())
                .flatMap(own -> Stream.iterate(own, Objects::nonNull, Path::getParent))
                .filter(folder -> folder.startsWith(mount))
                .map(folder -> new Group(version, folder));
    }

    private static long number(Path file, long otherwise) {
        return lines(file)
                .filter(line -> line.matches("\\d+"))
                .mapToLong(Long::parseLong)
                .findFirst()
                .orElse(otherwise);
    }

    /** Of the numbers that follow these names. */
    private static long sum(Path file, List<String> names, long otherwise) {
        return lines(file)
                .map(BLANKS::split)
                .filter(words -> words.length > 1 && names.contains(words[0]))
                .mapToLong(words -> Long.parseLong(words[1]))
                .reduce(Long::sum)
                .orElse(otherwise);
    }

    /** None if this kernel has no such file. */
    private static Stream<String> lines(Path file) {
        try {
            return Files.readAllLines(file).stream();
        } catch (IOException _) {
            return Stream.empty();
        }
    }
}
