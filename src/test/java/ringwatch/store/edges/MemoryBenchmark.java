package ringwatch.store.edges;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import ringwatch.base.model.Keys;
import ringwatch.store.Direction;
import ringwatch.store.EdgeStore;
import ringwatch.store.Edges.Band;
import ringwatch.store.Ref;
import ringwatch.store.disk.FolderDisk;
import ringwatch.tools.generate.Leg;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;

/**
 * Loads one node's share of {@code meridian}, as among 33, and reads it with less and less memory. The reads are a check's first: the
 * payee's lists, and a probe at each end. Arguments: an empty folder on a disk, a seed and a scale.
 */
public final class MemoryBenchmark {
    private static final int GROUPS = 11;
    private static final int BATCH = 1 << 22;
    private static final int TRANSFERS = 100_000;

    /** The first accounts, whose lists every node caches. */
    private static final int HUBS = 9;

    private final Path folder;
    private final Meridian meridian;
    private final Keys keys;
    private final long[] keyOf;
    private byte[] manifest = {};
    private long position;
    private double copies;

    private MemoryBenchmark(Path folder, Meridian meridian) {
        this.folder = folder;
        this.meridian = meridian;
        keys = new Keys(meridian.seed(), Keys.MAX_SHARDS);
        keyOf = new long[(int) meridian.size(Part.ACCOUNTS)];
        Arrays.parallelSetAll(keyOf, account -> keys.key(meridian.account(account)));
    }

    public static void main(String[] args) {
        var benchmark = new MemoryBenchmark(
                Path.of(args[0]), new Meridian(Long.parseLong(args[1]), Double.parseDouble(args[2])));
        benchmark.load();
        for (int bytesEach : new int[] {64, 32, 16, 12}) {
            benchmark.measure(bytesEach);
        }
    }

    private void load() {
        var store = RunEdgeStore.open(new FolderDisk(folder), keys, manifest);
        long history = meridian.size(Part.HISTORY);
        for (long first = 0; first < history; first += BATCH) {
            var legs = LongStream.range(first, Math.min(history, first + BATCH))
                    .parallel()
                    .mapToObj(meridian::historyLeg)
                    .filter(leg -> isOurs(leg.payer()) || isOurs(leg.payee()))
                    .toList();
            position = first;
            legs.forEach(leg -> pile(store, leg));
        }
        store.announce(position, new long[0]);
        manifest = store.freeze().get();
        copies = store.size() / 2.0;
        System.out.printf(
                "%.1f million copies; bytes each: %.1f in files, %.1f of memory at least%n",
                copies / 1e6, store.runBytes() / copies, store.leastMemoryBytes() / copies);
    }

    private void pile(EdgeStore store, Leg leg) {
        long payer = keyOf[(int) leg.payer()];
        long payee = keyOf[(int) leg.payee()];
        long ref = Ref.of(++position, 0);
        if (isOurs(leg.payer())) {
            store.pile(payer, Direction.OUT, payee, leg.amountMinor(), leg.timeMicros(), ref);
        }
        if (isOurs(leg.payee())) {
            store.pile(payee, Direction.IN, payer, leg.amountMinor(), leg.timeMicros(), ref);
        }
    }

    /** The first half of the transfers fills the cache. */
    private void measure(int bytesEach) {
        long beganNanos = System.nanoTime();
        var store = RunEdgeStore.open(new FolderDisk(folder, (long) (bytesEach * copies)), keys, manifest);
        double openSeconds = (System.nanoTime() - beganNanos) / 1e9;
        read(store, 0);
        var threads = ManagementFactory.getThreadMXBean();
        long reads = store.memory().diskReads();
        long cpuNanos = threads.getCurrentThreadCpuTime();
        read(store, GROUPS * TRANSFERS);
        System.out.printf(
                "%d bytes each: opening %.1f s; for a transfer %.2f disk reads, %.1f us of CPU%n",
                bytesEach,
                openSeconds,
                (double) (store.memory().diskReads() - reads) / TRANSFERS,
                (threads.getCurrentThreadCpuTime() - cpuNanos) / 1e3 / TRANSFERS);
    }

    private void read(EdgeStore store, long first) {
        for (long index = first; index < first + GROUPS * TRANSFERS; index++) {
            var leg = meridian.liveLeg(index);
            long amount = leg.amountMinor();
            if (isOurs(leg.payee())) {
                long payee = keyOf[(int) leg.payee()];
                int[] left = {128};
                Stream.of(Direction.values())
                        .forEach(list -> store.scan(payee, list, position, (_, _, _, _) -> --left[0] > 0));
                store.slice(new Band(payee, Direction.OUT, amount * 4 / 5, amount, 0, leg.timeMicros()), 32, position);
            }
            if (isOurs(leg.payer())) {
                store.slice(
                        new Band(keyOf[(int) leg.payer()], Direction.IN, amount, amount * 5 / 4, 0, leg.timeMicros()),
                        32,
                        position);
            }
        }
    }

    /** Plants have accounts beyond the history's. */
    private boolean isOurs(long account) {
        return account >= HUBS && account < keyOf.length && keys.shard(keyOf[(int) account]) % GROUPS == 0;
    }
}
