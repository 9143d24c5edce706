package ringwatch.cluster.log.ratis;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** What this process has used so far, by the kernel's counts. Unlike times, these say the same on a busy machine. */
record Costs(int threads, long wakeUps, long writeCalls, long diskBytes, long allocatedBytes) {
    static Costs now() {
        try {
            var threads = LogFolder.list(Path.of("/proc/self/task"));
            long wakeUps = 0;
            for (var thread : threads) {
                wakeUps += count(thread.resolve("status"), "voluntary_ctxt_switches:");
            }
            var io = Path.of("/proc/self/io");
            long allocated =
                    ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getTotalThreadAllocatedBytes();
            return new Costs(threads.size(), wakeUps, count(io, "syscw:"), count(io, "write_bytes:"), allocated);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long count(Path file, String name) throws IOException {
        try {
            return Files.readAllLines(file).stream()
                    .filter(line -> line.startsWith(name))
                    .mapToLong(
                            line -> Long.parseLong(line.substring(name.length()).strip()))
                    .sum();
        } catch (NoSuchFileException threadHasEnded) {
            return 0;
        }
    }

    String forEachEntry(Costs before, long entries) {
        double each = Math.max(1, entries);
        return "%d threads; for each entry %.1f wake-ups, %.1f writes, %.0f bytes to disk, %.0f allocated"
                .formatted(
                        threads,
                        (wakeUps - before.wakeUps) / each,
                        (writeCalls - before.writeCalls) / each,
                        (diskBytes - before.diskBytes) / each,
                        (allocatedBytes - before.allocatedBytes) / each);
    }
}
