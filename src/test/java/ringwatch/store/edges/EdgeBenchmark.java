package ringwatch.store.edges;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import ringwatch.base.model.Keys;
import ringwatch.store.Direction;
import ringwatch.store.EdgeStore;
import ringwatch.store.Edges.Band;
import ringwatch.store.Edges.Slice;
import ringwatch.store.MemoryDisk;
import ringwatch.store.Ref;
import ringwatch.store.disk.FolderDisk;

/**
 * Fills shards to their size among 240 at 1.5 billion transfers, adds an hour of live traffic, and times reads.
 * Arguments: an empty folder, the number of shards, and a seed.
 */
public final class EdgeBenchmark {
    private static final long TRANSFERS_PER_SHARD = 6_250_000;
    private static final int ACCOUNTS_PER_SHARD = 833_000;
    private static final long NOW = 1_790_000_000_000_000L;
    private static final long HISTORY_MICROS = 90L * 86_400 * 1_000_000;

    /** About 100 MB of recent edges. A count, so that a seed always leads to the same runs. */
    private static final long FREEZE_EVERY = 700_000;

    private static final int HUB_EDGES = 2_000_000;
    private static final long HUB = HashCommon.murmurHash3(-1L);

    private final Path folder;
    private final Keys keys;
    private final SplittableRandom random;
    private final Histogram writerStalls = new Histogram(3);
    private EdgeStore store;
    private CompletableFuture<byte[]> checkpoint = CompletableFuture.completedFuture(new byte[0]);
    private long position;
    private long sealNanos;
    private long mergeNanos;

    private EdgeBenchmark(Path folder, int shards, long seed) {
        this.folder = folder;
        keys = new Keys(seed, shards);
        random = new SplittableRandom(seed);
        store = RunEdgeStore.open(new FolderDisk(folder), keys, new byte[0]);
    }

    public static void main(String[] args) throws IOException {
        var benchmark = new EdgeBenchmark(Path.of(args[0]), Integer.parseInt(args[1]), Long.parseLong(args[2]));
        benchmark.importHistory();
        benchmark.goLive();
        benchmark.read();
        benchmark.rebuild();
    }

    private void importHistory() throws IOException {
        long transfers = TRANSFERS_PER_SHARD * keys.shards();
        long addNanos = 0;
        long start = System.nanoTime();
        while (position < transfers) {
            addNanos += nanos(() -> {
                for (int i = 0; i < 5_000; i++) {
                    add(NOW - random.nextLong(HISTORY_MICROS), random.nextLong(transfers) < HUB_EDGES);
                }
            });
            writerStalls.recordValue(nanos(() -> store.announce(position - 2_500, new long[] {position - 3_000})));
            if (position % FREEZE_EVERY == 0) {
                freeze();
            }
        }
        freeze();
        checkpoint.join();
        double entries = store.size() / 1e6;
        System.out.printf(
                "import: %.0f M entries in %.0f s; CPU ns an entry: make and add %.0f, seal %.0f, merge %.0f%n",
                entries,
                (System.nanoTime() - start) / 1e9,
                addNanos / 1e6 / entries,
                sealNanos / 1e6 / entries,
                mergeNanos / 1e6 / entries);
        System.out.printf(
                "announce and freeze: p99.9 %d us, max %d us%n",
                writerStalls.getValueAtPercentile(99.9) / 1000, writerStalls.getMaxValue() / 1000);
        describeFiles();
    }

    /** 30,000 transfers a second over 240 shards, with a freeze every 30 seconds. */
    private void goLive() throws IOException {
        mergeNanos = 0;
        for (long second = 0; second < 3_615; second++) {
            for (int i = 0; i < 125 * keys.shards(); i++) {
                add(NOW + second * 1_000_000 + i, random.nextInt(20) == 0);
            }
            store.announce(position, new long[0]);
            if (second % 30 == 29) {
                freeze();
            }
        }
        checkpoint.join();
        System.out.printf("an hour live: %.1f s of CPU in merges%n", mergeNanos / 1e9);
        describeFiles();
    }

    private void read() {
        for (int round = 0; round < 2; round++) {
            time("any account, band", 2_000_000, () -> band(key(random.nextInt(accounts())), false));
            time("busy account, band", 2_000_000, () -> band(account(), false));
            time("hub, band", 50_000, () -> band(HUB, false));
            time("hub, any lower amount", 10_000, () -> band(HUB, true));
        }
    }

    private void rebuild() {
        var copy = RunEdgeStore.open(new MemoryDisk(), keys, new byte[0]);
        var loader = copy.load(0);
        long pageNanos = 0;
        long loadNanos = 0;
        var from = new byte[0];
        do {
            long start = cpuNanos();
            var page = store.page(0, position, from, 50_000);
            pageNanos += cpuNanos() - start;
            loadNanos += nanos(() -> loader.append(page));
            from = page.next();
        } while (from.length > 0);
        loader.finish();
        System.out.printf("rebuild, ns an entry: page %d, load %d%n", pageNanos / copy.size(), loadNanos / copy.size());
        var disk = new FolderDisk(folder);
        long openNanos = nanos(() -> store = RunEdgeStore.open(disk, keys, checkpoint.join()));
        System.out.printf("CPU ms: open %d%n", openNanos / 1_000_000);
    }

    private void add(long time, boolean throughHub) {
        long amount = amount();
        long ref = Ref.of(++position, 0);
        // On a real node the two ends of a transfer seldom meet, so the two entries need not match.
        store.add(throughHub ? HUB : account(), Direction.OUT, random.nextLong(), amount, time, ref);
        store.add(throughHub ? HUB : account(), Direction.IN, random.nextLong(), amount, time, ref);
    }

    private void freeze() {
        checkpoint.join();
        long start = cpuNanos();
        var frozen = store.freeze();
        writerStalls.recordValue(cpuNanos() - start);
        checkpoint = CompletableFuture.supplyAsync(() -> {
            long sealStart = cpuNanos();
            var manifest = frozen.get();
            store.onCheckpointed();
            long mergeStart = cpuNanos();
            sealNanos += mergeStart - sealStart;
            while (store.compact()) {
                mergeNanos += cpuNanos() - mergeStart;
                mergeStart = cpuNanos();
            }
            return manifest;
        });
    }

    private void describeFiles() throws IOException {
        var runs = Manifest.decode(checkpoint.join()).files();
        long bytes = 0;
        for (var run : runs) {
            bytes += Files.size(folder.resolve(run));
        }
        System.out.printf(
                "last manifest: %.1f runs a shard, %.1f bytes a transfer; %s so far%n",
                (double) runs.size() / keys.shards(),
                2.0 * bytes / store.size(),
                Files.readAllLines(Path.of("/proc/self/io")).get(1));
    }

    private void time(String name, int reads, Supplier<Band> bands) {
        var all = new Band[reads];
        Arrays.setAll(all, _ -> bands.get());
        var edges = new long[1];
        LongConsumer count = longs -> edges[0] += longs / Slice.STRIDE;
        long nanos = nanos(() -> {
            for (var band : all) {
                count.accept(store.slice(band, 32, position).edges().length);
            }
        });
        System.out.printf("slice, %s: %d ns, %.1f edges%n", name, nanos / reads, (double) edges[0] / reads);
    }

    private Band band(long account, boolean anyLowerAmount) {
        long amount = amount();
        long time = NOW - random.nextLong(HISTORY_MICROS);
        if (anyLowerAmount) {
            return new Band(account, Direction.IN, 1, amount, 0, Long.MAX_VALUE);
        }
        return random.nextBoolean()
                ? new Band(account, Direction.OUT, amount * 4 / 5, amount, time, Long.MAX_VALUE)
                : new Band(account, Direction.IN, amount, amount * 5 / 4, 0, time);
    }

    /** A fifth of the entries go to one account in a hundred, and the rest by a power law. */
    private long account() {
        double unit = random.nextDouble();
        return key((long) (random.nextInt(5) == 0 ? unit * unit * accounts() / 100 : unit * unit * accounts()));
    }

    /** Log-normal, and a quarter of them round. */
    private long amount() {
        long amount = Math.clamp((long) (8_000 * Math.exp(1.4 * random.nextGaussian())), 50, 100_000_000);
        return random.nextInt(4) == 0 ? Math.ceilDiv(amount, 5_000) * 5_000 : amount;
    }

    private int accounts() {
        return ACCOUNTS_PER_SHARD * keys.shards();
    }

    private static long key(long account) {
        return HashCommon.murmurHash3(account + 1);
    }

    private static long nanos(Runnable work) {
        long start = cpuNanos();
        work.run();
        return cpuNanos() - start;
    }

    /** This thread's CPU time, which other work on the machine disturbs less than it does the clock. */
    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
