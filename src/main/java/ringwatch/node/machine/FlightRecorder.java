package ringwatch.node.machine;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Loop;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.node.Progress;

/**
 * Fills a node's {@link FlightRecord}, and appends it to a file after each burst of timeouts. For why this is not Java's own recorder,
 * see journal/a-flight-record.md. Owned by a loop that no transfer waits for.
 */
final class FlightRecorder {
    static final String FILE = "bursts.csv";

    private static final Logger LOG = LoggerFactory.getLogger(FlightRecorder.class);

    /** A longer file replaces the one before it. */
    private static final long FILE_BYTES = 4 << 20;

    /** A count, of which each line has the rise. */
    private static final class Column {
        final String name;
        final LongSupplier count;
        long last;

        Column(String name, LongSupplier count) {
            this.name = name;
            this.count = count;
        }

        long rise() {
            long before = last;
            last = count.getAsLong();
            return last - before;
        }
    }

    private final Path file;
    private final Loop loop;
    private final HeldUpLoops heldUp;
    private final Supplier<NodeStatus> status;
    private final List<Column> columns;
    private final FlightRecord flight = new FlightRecord();
    private volatile Progress progress = new Progress(0, 0, 0, 0, false);
    private Progress noted = progress;
    private KernelCounts.CoreTime cores = KernelCounts.coreTime();
    private boolean wasReady;
    private long lookedNanos;
    private long notedNanos;
    private long stoodNanos;

    FlightRecorder(Path data, Loop loop, List<QueuedLoop> watched, Supplier<NodeStatus> status) {
        this.file = data.resolve(FILE);
        this.loop = loop;
        this.heldUp = new HeldUpLoops(watched);
        this.status = status;
        var collectors = ManagementFactory.getGarbageCollectorMXBeans();
        var compilers = ManagementFactory.getCompilationMXBean();
        columns = List.of(
                new Column("entries", () -> noted.entries()),
                new Column("transfers", () -> noted.transfers()),
                new Column("timeouts", () -> noted.timeouts()),
                new Column(
                        "collecting_ms",
                        () -> collectors.stream()
                                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                                .sum()),
                new Column("compiling_ms", () -> compilers == null ? 0 : compilers.getTotalCompilationTime()),
                new Column("busy_ms", () -> Math.round(1000 * cores.busySeconds())),
                new Column("steal_ms", () -> Math.round(1000 * cores.stolenSeconds())),
                new Column("cpu_wait_ms", () -> KernelCounts.waitedMillis("cpu")),
                new Column("disk_wait_ms", () -> KernelCounts.waitedMillis("io")),
                new Column("memory_wait_ms", () -> KernelCounts.waitedMillis("memory")),
                new Column("page_faults", () -> Math.round(KernelCounts.majorFaults())));
    }

    /** From any thread. */
    void onProgress(Progress latest) {
        progress = latest;
    }

    void start() {
        columns.forEach(Column::rise);
        lookedNanos = loop.nowNanos();
        notedNanos = lookedNanos;
        loop.every(HeldUpLoops.LOOK_NANOS, this::look);
    }

    private void look() {
        long now = loop.nowNanos();
        stoodNanos = Math.max(stoodNanos, now - lookedNanos - HeldUpLoops.LOOK_NANOS);
        heldUp.look();
        if (now - notedNanos >= FlightRecord.LINE_NANOS) {
            notedNanos = now;
            note();
        }
        lookedNanos = loop.nowNanos();
    }

    private void note() {
        var before = noted;
        var own = status.get();
        noted = progress;
        cores = KernelCounts.coreTime();
        var line = Instant.now().truncatedTo(ChronoUnit.MILLIS) + "," + own.leader() + ","
                + NANOSECONDS.toMillis(stoodNanos) + ","
                + columns.stream().map(column -> Long.toString(column.rise())).collect(joining(",")) + ","
                + heldUp.take();
        stoodNanos = 0;
        // A node that starts replays the timeouts of the past.
        long timeouts = wasReady ? noted.timeouts() - before.timeouts() : 0;
        wasReady |= own.ready();
        var dump = flight.add(line, noted.transfers() - before.transfers(), timeouts);
        if (!dump.isEmpty()) {
            store(dump);
        }
    }

    private void store(List<String> lines) {
        try {
            if (file.toFile().length() >= FILE_BYTES) {
                Files.move(file, file.resolveSibling(FILE + ".1"), REPLACE_EXISTING);
            }
            if (file.toFile().length() == 0) {
                var names = columns.stream().map(column -> column.name).collect(joining(","));
                Files.write(file, List.of("time,leader,stood_ms," + names + ",held_up"));
            }
            Files.write(file, lines, APPEND);
        } catch (IOException e) {
            LOG.warn("Cannot store what this node did in a burst of timeouts: {}", e.toString());
        }
    }
}
