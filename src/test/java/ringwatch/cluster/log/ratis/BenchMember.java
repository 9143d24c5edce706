package ringwatch.cluster.log.ratis;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Recorder;
import org.slf4j.LoggerFactory;
import ringwatch.base.model.Member;
import ringwatch.cluster.log.ReplicatedLog;

/**
 * One process of {@link LogBench}. While it leads it appends on a fixed schedule, and it always reads. Each entry carries
 * the time it was due, on the monotonic clock that the processes of one machine share.
 */
final class BenchMember {
    private static final long KEPT_ENTRIES = 10_000;

    private final RatisLog log;
    private final int node;
    private final Recorder delayMicros = new Recorder(3);
    private final AtomicLong longestGapNanos = new AtomicLong();
    private volatile long periodNanos = 10_000_000;
    private volatile int entryBytes = 1000;

    private BenchMember(RatisLog log, int node) {
        this.log = log;
        this.node = node;
    }

    /** Takes the folder, the node and the first port. Each input line sets the load and asks for a line of figures. */
    static void main(String[] arguments) {
        var root = Path.of(arguments[0]);
        int node = Integer.parseInt(arguments[1]);
        int port = Integer.parseInt(arguments[2]);
        var members = Members.FIVE.stream()
                .map(id -> new Member(id, "127.0.0.1", port + 10 * id, true))
                .toList();
        var log = RatisLog.open(
                Members.config(new UUID(1, 1), members),
                node,
                root.resolve("log-" + node),
                Optional.empty(),
                Founding.marker(root.resolve("new-" + node)),
                failure -> {
                    LoggerFactory.getLogger(BenchMember.class).error("Stopping", failure);
                    Runtime.getRuntime().halt(1);
                });
        log.remember(0, 0, members);
        var member = new BenchMember(log, node);
        Thread.ofPlatform().daemon().start(member::append);
        var reader = Thread.ofPlatform().daemon().start(member::read);
        log.onChange(() -> LockSupport.unpark(reader));
        member.obey();
        Runtime.getRuntime().halt(0);
    }

    private void obey() {
        var cpu = Duration.ZERO;
        long since = System.nanoTime();
        var before = Costs.now();
        for (String line; (line = IO.readln()) != null; ) {
            var load = line.split(" ", 2);
            periodNanos = 1_000_000_000L / Integer.parseInt(load[0]);
            entryBytes = Integer.parseInt(load[1]);
            var used = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
            long now = System.nanoTime();
            var delays = delayMicros.getIntervalHistogram();
            var state = log.state();
            var costs = Costs.now();
            IO.println(
                    "> %s term %d counts %b: %d entries, p50 %.1f p99 %.1f p99.9 %.1f ms, longest gap %d ms, cpu %d%%, %s"
                            .formatted(
                                    state.leader() == node ? "leader" : "follower",
                                    state.term(),
                                    state.counts(),
                                    delays.getTotalCount(),
                                    delays.getValueAtPercentile(50) / 1e3,
                                    delays.getValueAtPercentile(99) / 1e3,
                                    delays.getValueAtPercentile(99.9) / 1e3,
                                    longestGapNanos.getAndSet(0) / 1_000_000,
                                    100 * used.minus(cpu).toNanos() / (now - since),
                                    costs.forEachEntry(before, delays.getTotalCount())));
            before = costs;
            cpu = used;
            since = now;
        }
    }

    private void append() {
        var noise = new byte[ReplicatedLog.MAX_ENTRY_BYTES];
        new Random().nextBytes(noise);
        for (long due = System.nanoTime(); ; due += periodNanos) {
            LockSupport.parkNanos(due - System.nanoTime());
            if (log.state().leader() == node) {
                log.append(ByteBuffer.wrap(Arrays.copyOf(noise, entryBytes))
                        .putLong(due)
                        .array());
            }
        }
    }

    private void read() {
        long lastNanos = 0;
        for (long after = 0; ; ) {
            if (!(log.read(after, 1 << 20) instanceof ReplicatedLog.Entries span)) {
                after += 1000;
            } else if (span.through() == after) {
                LockSupport.park();
            } else {
                for (var entry : span.entries()) {
                    long now = System.nanoTime();
                    delayMicros.recordValue(
                            Math.max(0, now - ByteBuffer.wrap(entry.bytes()).getLong()) / 1000);
                    longestGapNanos.accumulateAndGet(lastNanos == 0 ? 0 : now - lastNanos, Math::max);
                    lastNanos = now;
                }
                after = span.through();
                log.trim(after - after % 2000 - KEPT_ENTRIES);
            }
        }
    }
}
