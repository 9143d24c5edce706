package ringwatch.store.disk;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.HdrHistogram.Histogram;
import ringwatch.base.model.Event;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Table;
import ringwatch.store.Transfers;

/** Imports transfers into a node's 24 shards and times reads. Arguments: an empty folder, and millions of transfers. */
public final class FactBenchmark {
    private static final Keys KEYS = new Keys(1, 24);
    private static final long MEMORY_BYTES = 512 << 20;
    private static final int BATCH = 500;
    private static final int FLUSH_EVERY = 700_000;
    private static final int READS = 200_000;

    /** A node holds about a tenth of all positions. */
    private static final int POSITION_STEP = 10;

    private FactBenchmark() {}

    public static void main(String[] args) throws IOException {
        var folder = Path.of(args[0]);
        long transfers = Long.parseLong(args[1]) * 1_000_000;
        long accounts = transfers / 7;
        try (var facts = FactFolder.open(folder, MEMORY_BYTES)) {
            importAccounts(facts, accounts);
            long before = bytesIn(folder);
            importTransfers(facts, transfers);
            System.out.printf(
                    "%.1f bytes a transfer in %d files; %s%n",
                    (double) (bytesIn(folder) - before) / transfers,
                    folder.toFile().list().length,
                    Files.readAllLines(Path.of("/proc/self/io")).get(1));
        }
        timeReads(folder, transfers, accounts);
        System.out.println("With no stored filter of ids:");
        Files.deleteIfExists(folder.resolve(StoredFilter.FILE));
        timeReads(folder, transfers, accounts);
    }

    private static void timeReads(Path folder, long transfers, long accounts) {
        long start = System.nanoTime();
        try (var facts = FactFolder.open(folder, MEMORY_BYTES)) {
            System.out.printf("open: %d ms%n", (System.nanoTime() - start) / 1_000_000);
            time("new id", transfers, number -> !isKnown(facts, id(~number)));
            start = System.nanoTime();
            facts.flush();
            System.out.printf("flush: %d ms%n", (System.nanoTime() - start) / 1_000_000);
            time("old id", transfers, number -> isKnown(facts, id(number)));
            time("transfer", transfers, number -> {
                var id = id(number);
                return Transfers.at(facts, KEYS.shard(id), number * POSITION_STEP)
                        .transfer()
                        .id()
                        .equals(id);
            });
            time("account's facts", accounts, number -> factsOf(facts, number) == 1);
            time("unknown account's facts", accounts, number -> factsOf(facts, ~number) == 0);
        }
    }

    private static void importAccounts(FactFolder facts, long accounts) {
        var batch = new ArrayList<Fact>();
        var random = new SplittableRandom(1);
        for (long number = 0; number < accounts; number++) {
            batch.add(new Fact(
                    0,
                    Table.REFERENCE,
                    FactKey.of(owner(number), number),
                    iban(random).packed()));
            if (batch.size() == BATCH || number == accounts - 1) {
                facts.write(batch);
                batch.clear();
            }
        }
        facts.flush();
    }

    private static void importTransfers(FactFolder facts, long transfers) {
        var batchNanos = new Histogram(3);
        var flush = CompletableFuture.<Void>completedFuture(null);
        long start = System.nanoTime();
        long inStore = 0;
        long cpuBefore = cpuMillis();
        for (long first = 0; first < transfers; first += BATCH) {
            var payments = new Event.Payment[BATCH];
            long base = first;
            Arrays.setAll(payments, i -> payment(base + i));
            long batchStart = System.nanoTime();
            var batch = new ArrayList<Fact>();
            for (int i = 0; i < BATCH; i++) {
                var id = payments[i].transfer().id();
                Invariant.check(!isKnown(facts, id), "a new id is unknown");
                batch.addAll(Transfers.factsOf(KEYS.shard(id), (first + i) * POSITION_STEP, payments[i]));
            }
            facts.write(batch);
            batchNanos.recordValue(System.nanoTime() - batchStart);
            inStore += System.nanoTime() - batchStart;
            if (first % FLUSH_EVERY == 0 && flush.isDone()) {
                flush = CompletableFuture.runAsync(facts::flush);
            }
        }
        flush.join();
        facts.flush();
        System.out.printf(
                "import: %.0f transfers/s; us a transfer: writer in the store %.1f, all CPU %.1f; batch ms: p99 %d, max %d%n",
                transfers * 1e9 / (System.nanoTime() - start),
                inStore / 1e3 / transfers,
                (cpuMillis() - cpuBefore) * 1e3 / transfers,
                batchNanos.getValueAtPercentile(99) / 1_000_000,
                batchNanos.getMaxValue() / 1_000_000);
    }

    static void time(String name, long bound, LongPredicate isRight) {
        long start = System.nanoTime();
        Invariant.check(new SplittableRandom(2).longs(READS, 0, bound).allMatch(isRight), "right answers");
        System.out.printf("read %s: %.1f us%n", name, (System.nanoTime() - start) / 1e3 / READS);
    }

    private static boolean isKnown(FactFolder facts, Name id) {
        return Transfers.positionOf(facts, KEYS.shard(id), id).isPresent();
    }

    private static int factsOf(FactFolder facts, long account) {
        var keys = new ArrayList<byte[]>();
        facts.scan(0, Table.REFERENCE, owner(account), FactKey.NONE, (key, _) -> keys.add(key));
        return keys.size();
    }

    static byte[] owner(long account) {
        return FactKey.of(new byte[2], new SplittableRandom(account).nextLong());
    }

    private static Name id(long number) {
        var random = new SplittableRandom(number);
        return Name.of(new UUID((random.nextLong() & ~0xF000) | 0x4000, (random.nextLong() >>> 2) | Long.MIN_VALUE)
                .toString());
    }

    static Event.Payment payment(long number) {
        var random = new SplittableRandom(number).split();
        long amount = 1 + (long) (8_000 * Math.exp(1.4 * random.nextGaussian()));
        long time = 1_790_000_000_000_000L - random.nextLong(90L * 86_400 * 1_000_000);
        var transfer = new Transfer(id(number), iban(random), iban(random), amount, time, false, null);
        return new Event.History(transfer);
    }

    /** Check digits, one of 40 banks, and ten digits. */
    private static Name iban(SplittableRandom random) {
        return Name.of("DE" + random.nextInt(10, 99) + (10_010_010 + 1_234_567 * random.nextInt(40))
                + random.nextLong(1_000_000_000L, 10_000_000_000L));
    }

    private static long cpuMillis() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    }

    static long bytesIn(Path folder) {
        return Arrays.stream(folder.toFile().listFiles())
                .mapToLong(File::length)
                .sum();
    }
}
