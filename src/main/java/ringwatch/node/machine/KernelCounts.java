package ringwatch.node.machine;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** What Linux has counted of this process's threads and of its machine. Threads of one pool count together. */
final class KernelCounts implements MultiCollector {
    private static final double TICKS_PER_SECOND = 100;
    private static final int MAJOR_FAULTS_FIELD = 11;
    private static final String TOTAL_MICROS = "total=";

    /** Of all the machine's cores, since it started. */
    record CoreTime(double busySeconds, double stolenSeconds) {}

    @Override
    public MetricSnapshots collect() {
        var running = new TreeMap<String, Double>();
        var waiting = new TreeMap<String, Double>();
        var turns = new TreeMap<String, Double>();
        for (var task : threads()) {
            var pool = pool(String.join(" ", words("/proc/self/task/" + task + "/comm")));
            var counts = words("/proc/self/task/" + task + "/schedstat");
            running.merge(pool, number(counts, 0) / 1e9, Double::sum);
            waiting.merge(pool, number(counts, 1) / 1e9, Double::sum);
            turns.merge(pool, number(counts, 2), Double::sum);
        }
        var cores = coreTime();
        double withData = networkCount("netstat", "TcpExt:", "TCPOrigDataSent");
        double bare = Math.max(0, networkCount("snmp", "Tcp:", "OutSegs") - withData);
        return MetricSnapshots.of(
                counter(
                        "machine_tcp_segments",
                        "TCP segments that the machine sent: with data, or bare, as an acknowledgement is",
                        "kind",
                        Map.of("data", withData, "bare", bare)),
                counter("thread_cpu_seconds", "Time that threads ran", "thread", running),
                counter("thread_runnable_seconds", "Time that threads waited for a core", "thread", waiting),
                counter("thread_switches", "Times that threads were put on a core", "thread", turns),
                counter(
                        "page_faults",
                        "Reads of memory that waited for the disk",
                        "kind",
                        Map.of("major", majorFaults())),
                counter(
                        "machine_cpu_seconds",
                        "Time that the machine's cores were busy, or taken by its host",
                        "mode",
                        Map.of("busy", cores.busySeconds, "steal", cores.stolenSeconds)));
    }

    static CoreTime coreTime() {
        var machine = words("/proc/stat");
        double busy =
                number(machine, 1) + number(machine, 2) + number(machine, 3) + number(machine, 6) + number(machine, 7);
        return new CoreTime(busy / TICKS_PER_SECOND, number(machine, 8) / TICKS_PER_SECOND);
    }

    static double majorFaults() {
        return number(words("/proc/self/stat"), MAJOR_FAULTS_FIELD);
    }

    /** For how long some task of the machine has waited for {@code cpu}, {@code io} or {@code memory}. 0 if Linux does not count it. */
    static long waitedMillis(String resource) {
        return words("/proc/pressure/" + resource).stream()
                .filter(word -> word.startsWith(TOTAL_MICROS))
                .mapToLong(word -> Long.parseLong(word.substring(TOTAL_MICROS.length())) / 1000)
                .sum();
    }

    /** The kernel's numbers for this process's threads. */
    static String[] threads() {
        return Objects.requireNonNullElse(new File("/proc/self/task").list(), new String[0]);
    }

    /** Ratis begins the names of its threads with the member's number, and the kernel keeps too little to tell them apart. */
    private static String pool(String thread) {
        return thread.matches("\\d+[@-].*") ? "log-ratis" : thread.replaceAll("[-#:\\d]+$", "");
    }

    private static CounterSnapshot counter(String name, String help, String label, Map<String, Double> values) {
        var counter = CounterSnapshot.builder().name("ringwatch_" + name).help(help);
        values.forEach((key, value) -> counter.dataPoint(CounterDataPointSnapshot.builder()
                .labels(Labels.of(label, key))
                .value(value)
                .build()));
        return counter.build();
    }

    /** These files have two lines for each group of counts: their names, and their values. */
    private static double networkCount(String file, String group, String name) {
        try (var lines = Files.lines(Path.of("/proc/net", file))) {
            var rows = lines.filter(line -> line.startsWith(group))
                    .map(line -> List.of(line.split(" ", -1)))
                    .toList();
            return rows.size() == 2 && rows.getFirst().contains(name)
                    ? number(rows.getLast(), rows.getFirst().indexOf(name))
                    : 0;
        } catch (IOException _) {
            return 0;
        }
    }

    /** Of a file's first line. None if its thread has just ended. */
    private static List<String> words(String file) {
        try (var lines = Files.newBufferedReader(Path.of(file))) {
            return List.of(Objects.requireNonNullElse(lines.readLine(), "").split(" +", -1));
        } catch (IOException _) {
            return List.of();
        }
    }

    private static double number(List<String> words, int index) {
        return index < words.size() ? Double.parseDouble(words.get(index)) : 0;
    }
}
