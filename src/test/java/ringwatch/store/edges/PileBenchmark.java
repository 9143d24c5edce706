package ringwatch.store.edges;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import ringwatch.base.model.Keys;
import ringwatch.store.Direction;
import ringwatch.store.EdgeStore;
import ringwatch.store.Ref;
import ringwatch.store.disk.FolderDisk;
import ringwatch.tools.generate.Leg;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;

/**
 * Imports two full-size shards' edges in one thread, with seals as large as they get on a node of 22 shards. Arguments: an empty
 * folder, a seed, {@code add} or {@code pile}, and the MiB at which that node seals.
 */
public final class PileBenchmark {
    private static final int SHARDS = 2;
    private static final int NODE_SHARDS = 22;
    private static final int BATCH = 10_000;

    private final EdgeStore store;
    private final boolean piles;

    private PileBenchmark(Path folder, boolean piles) {
        store = RunEdgeStore.open(new FolderDisk(folder), new Keys(1, 2 * SHARDS), new byte[0]);
        this.piles = piles;
    }

    public static void main(String[] args) {
        new PileBenchmark(Path.of(args[0]), args[2].equals("pile"))
                .run(
                        new Meridian(Long.parseLong(args[1]), SHARDS / 240.0),
                        (Long.parseLong(args[3]) << 20) * SHARDS / NODE_SHARDS);
    }

    private void run(Meridian meridian, long sealBytes) {
        long adding = 0;
        long sealing = 0;
        long merging = 0;
        for (long next = 0; next < meridian.size(Part.HISTORY); next += BATCH) {
            long first = next;
            var legs = IntStream.range(0, BATCH)
                    .mapToObj(i -> meridian.historyLeg(first + i))
                    .toArray(Leg[]::new);
            adding += time(() -> add(legs, first));
            if (store.recentBytes() >= sealBytes) {
                var frozen = store.freeze();
                standInForOtherShards(next + BATCH + 1, sealBytes * NODE_SHARDS / SHARDS);
                sealing += time(() -> seal(frozen));
                store.drop(2 * SHARDS - 1);
                merging += time(this::merge);
            }
        }
        double edges = store.size();
        System.out.printf(
                "ns an edge: adding %.0f, sealing %.0f, merging %.0f; bytes %.1f%n",
                adding / edges, sealing / edges, merging / edges, store.runBytes() / edges);
        seal(store.freeze());
        seal(store.freeze());
        System.out.printf(
                "afterwards: merging %.0f; bytes %.1f%n", time(this::merge) / edges, store.runBytes() / edges);
    }

    private void add(Leg[] legs, long after) {
        for (int i = 0; i < legs.length; i++) {
            var leg = legs[i];
            long ref = Ref.of(after + i + 1, i % 240);
            add(leg.payer(), Direction.OUT, leg.payee(), leg, ref);
            add(leg.payee(), Direction.IN, leg.payer(), leg, ref);
        }
        store.announce(after + legs.length, new long[0]);
    }

    private void add(long account, Direction direction, long other, Leg leg, long ref) {
        long key = HashCommon.murmurHash3(account + 1) >>> 1;
        long otherKey = HashCommon.murmurHash3(other + 1);
        if (piles) {
            store.pile(key, direction, otherKey, leg.amountMinor(), leg.timeMicros(), ref);
        } else {
            store.add(key, direction, otherKey, leg.amountMinor(), leg.timeMicros(), ref);
        }
    }

    /** The store tells an import by the size of all that is recent. */
    private void standInForOtherShards(long position, long nodeBytes) {
        while (store.recentBytes() < nodeBytes) {
            for (int i = 0; i < BATCH; i++) {
                store.pile(-1, Direction.OUT, 0, 1, 0, Ref.of(position, 0));
            }
        }
    }

    private void seal(Supplier<byte[]> frozen) {
        var _ = frozen.get();
        store.onCheckpointed();
    }

    private void merge() {
        boolean hasMerged = true;
        while (hasMerged) {
            hasMerged = store.compact();
        }
    }

    private static long time(Runnable work) {
        var threads = ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadCpuTime();
        work.run();
        return threads.getCurrentThreadCpuTime() - before;
    }
}
