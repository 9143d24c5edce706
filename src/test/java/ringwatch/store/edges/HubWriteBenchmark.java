package ringwatch.store.edges;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.SplittableRandom;
import ringwatch.base.model.Keys;
import ringwatch.store.Direction;
import ringwatch.store.Ref;
import ringwatch.store.disk.FolderDisk;

/** Shows what an edge costs to write as one account grows from nothing to 8 million. Takes an empty folder. */
public final class HubWriteBenchmark {
    private static final int EDGES_PER_CHECKPOINT = 100_000;
    private static final int EDGES_PER_NOTICE = 20;
    private static final long HUB = 1;

    private HubWriteBenchmark() {}

    public static void main(String[] args) {
        var store = RunEdgeStore.open(new FolderDisk(Path.of(args[0])), new Keys(1, 1), new byte[0]);
        var random = new SplittableRandom(1);
        var threads = ManagementFactory.getThreadMXBean();
        long position = 0;
        for (int million = 1; million <= 8; million++) {
            long began = threads.getCurrentThreadCpuTime();
            long writerNanos = 0;
            while (position < million * 1_000_000L) {
                long start = threads.getCurrentThreadCpuTime();
                for (int i = 0; i < EDGES_PER_CHECKPOINT; i++) {
                    long amount = 1 + (long) (8000 * Math.exp(1.4 * random.nextGaussian()));
                    store.add(HUB, Direction.IN, random.nextLong(), amount, ++position, Ref.of(position, 0));
                    if (position % EDGES_PER_NOTICE == 0) {
                        store.announce(position, new long[0]);
                    }
                }
                var frozen = store.freeze();
                writerNanos += threads.getCurrentThreadCpuTime() - start;
                var _ = frozen.get();
                do {
                    store.onCheckpointed();
                } while (store.compact());
            }
            System.out.printf(
                    "million %d: %d ns an edge on the writer, %d in the background%n",
                    million,
                    writerNanos / 1_000_000,
                    (threads.getCurrentThreadCpuTime() - began - writerNanos) / 1_000_000);
        }
    }
}
