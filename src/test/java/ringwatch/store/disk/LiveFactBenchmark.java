package ringwatch.store.disk;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.cluster.ledger.Change;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.pipeline.sink.RowSink;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Table;
import ringwatch.store.Transfers;

/**
 * What the store's threads spend on live transfers, with their rows and alerts, on top of a history. Arguments: a folder,
 * shards, millions of past transfers, transfers between flushes, and flushes. A folder that exists has its history. Linux only.
 */
public final class LiveFactBenchmark {
    private static final long MEMORY_BYTES = 1 << 30;
    private static final int BATCH = 20;
    private static final int TRANSFERS_PER_ALERT = 6;
    private static final int CASES = 200_000;

    private final Keys keys;
    private final FactFolder facts;
    private final AlertSink alerts;
    private final List<Fact> batch = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);

    private LiveFactBenchmark(Keys keys, FactFolder facts) {
        this.keys = keys;
        this.facts = facts;
        this.alerts = new AlertSink(facts);
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        var folder = Path.of(args[0]);
        boolean isNew = Files.notExists(folder);
        long past = Long.parseLong(args[2]) * 1_000_000;
        int perFlush = Integer.parseInt(args[3]);
        long live = perFlush * Long.parseLong(args[4]);
        try (var facts = FactFolder.open(folder, MEMORY_BYTES)) {
            var benchmark = new LiveFactBenchmark(new Keys(1, Integer.parseInt(args[1])), facts);
            benchmark.measure("history", 0, isNew ? past : 0, 700_000, false, folder);
            benchmark.measure("live", past, past + live, perFlush, true, folder);
            FactBenchmark.time("past transfer", past, benchmark::isStored);
            FactBenchmark.time(
                    "live transfer", Math.max(1, live), number -> live == 0 || benchmark.isStored(past + number));
        }
    }

    private void measure(String name, long from, long to, int perFlush, boolean live, Path folder)
            throws IOException, InterruptedException {
        var threads = List.of("java", "append", "sort", "rocksdb:high", "rocksdb:low");
        var before = new ArrayList<Long>();
        for (var thread : threads) {
            before.add(cpuNanos(thread));
        }
        long bytes = FactBenchmark.bytesIn(folder);
        for (long number = from + 1; number <= to; number++) {
            add(number, live);
            if (number % BATCH == 0 || number == to) {
                facts.write(batch);
                batch.clear();
            }
            if ((number - from) % perFlush == 0 || number == to) {
                facts.flush();
                awaitCompactions();
            }
        }
        double count = Math.max(1, to - from);
        System.out.printf(
                "%s: %.1f bytes, %d files; us a transfer:",
                name,
                (FactBenchmark.bytesIn(folder) - bytes) / count,
                folder.toFile().list().length);
        for (int i = 0; i < threads.size(); i++) {
            System.out.printf(" %s %.2f", threads.get(i), (cpuNanos(threads.get(i)) - before.get(i)) / 1e3 / count);
        }
        System.out.println();
    }

    private void add(long number, boolean live) {
        var payment = FactBenchmark.payment(number);
        var transfer = payment.transfer();
        int shard = keys.shard(transfer.id());
        Invariant.check(Transfers.positionOf(facts, shard, transfer.id()).isEmpty(), "a new id is unknown");
        batch.addAll(Transfers.factsOf(shard, number, payment));
        if (live) {
            batch.addAll(RowSink.factsOf(
                    shard, new Change.Decided(number, new Row(transfer.id(), number, List.of(), number * 67, 0))));
        } else if (number % 2 == 0) {
            batch.add(new Fact(
                    shard,
                    Table.REFERENCE,
                    FactKey.of(FactBenchmark.owner(number), number),
                    transfer.payer().packed()));
        }
        if (live && number % TRANSFERS_PER_ALERT == 0) {
            var legs = random.longs(3, 0, number)
                    .mapToObj(leg -> FactBenchmark.payment(leg).transfer().id())
                    .toList();
            var accounts = List.of(transfer.payer(), transfer.payee(), Name.of("A" + random.nextInt(CASES)));
            var alert = new Alert(
                    number,
                    transfer.id(),
                    number,
                    transfer.amountMinor(),
                    new Evidence(Reason.MULE, legs, accounts, List.of(), number),
                    number,
                    number * 67);
            var caseId = alert.caseId();
            int caseShard = AlertSink.shardOf(keys, caseId);
            batch.addAll(alerts.factsOf(caseShard, caseId, alert));
            batch.add(Indexes.byValue(caseShard, caseId, alert));
            batch.add(Indexes.byTransfer(shard, caseId, alert));
        }
    }

    private boolean isStored(long number) {
        var id = FactBenchmark.payment(number + 1).transfer().id();
        return Transfers.at(facts, keys.shard(id), number + 1).transfer().id().equals(id);
    }

    /** At a real rate they would be done before the next flush. */
    private static void awaitCompactions() throws IOException, InterruptedException {
        for (long before = -1; before != (before = cpuNanos("rocksdb:low")); ) {
            Thread.sleep(500);
        }
    }

    private static long cpuNanos(String threadName) throws IOException {
        long nanos = 0;
        for (var task : new File("/proc/self/task").listFiles()) {
            try {
                if (Files.readString(task.toPath().resolve("comm")).startsWith(threadName)) {
                    nanos += Long.parseLong(
                            Files.readString(task.toPath().resolve("schedstat")).split(" ", 2)[0]);
                }
            } catch (NoSuchFileException _) {
                // The thread has ended.
            }
        }
        return nanos;
    }
}
