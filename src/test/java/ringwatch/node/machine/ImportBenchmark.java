package ringwatch.node.machine;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Member;
import ringwatch.base.model.Saved;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.ledger.BatchId;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.reads.Copies;
import ringwatch.cluster.uplink.Uplink;
import ringwatch.pipeline.check.mule.MuleCheck;
import ringwatch.pipeline.retention.Cutoffs;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.pipeline.write.Checkpointer;
import ringwatch.pipeline.write.CopyPace;
import ringwatch.pipeline.write.GraphWriter;
import ringwatch.pipeline.write.Rebuilder;
import ringwatch.pipeline.write.WriteQueue;
import ringwatch.store.disk.FactFolder;
import ringwatch.store.disk.FolderDisk;
import ringwatch.store.disk.GraphFolder;
import ringwatch.store.edges.RunEdgeStore;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;

/**
 * One of 32 nodes takes its share of a full-size import, from the log's entries to its stores. Arguments: an empty
 * folder, then pairs of a part and millions of its rows, such as {@code HISTORY 50}, which comes last. With {@code -Dportions=true} it gets
 * only its portion of the history, as from parcels.
 */
public final class ImportBenchmark implements GraphWriter.Listener {
    private static final int NODES = 32;
    private static final int SHARDS = 240;

    /** It is in the zone of ten nodes, and so holds a tenth of all. */
    private static final int NODE = 2;

    private static final int CHUNK_ROWS = 2000;
    private static final int ENTRY_CHUNKS = 5;
    private static final int ENTRY_ROWS = CHUNK_ROWS * ENTRY_CHUNKS;
    private static final int ENTRIES_AHEAD = 32;

    private final Meridian meridian = new Meridian(1, 1);
    private final Loop follow = loop("follow");
    private final Loop front = loop("front");
    private final Loop write = loop("write");
    private final WriteQueue queue = new WriteQueue(write);
    private final Semaphore room = new Semaphore(ENTRIES_AHEAD);
    private final Histogram entryNanos = new Histogram(3);
    private final GraphFolder folder;
    private final FactFolder facts;
    private final AtomicLong parcels = new AtomicLong();
    private final Map<Parcel, Events.Portion> portions = new ConcurrentHashMap<>();
    private final Keys keys;
    private final BitSet shards;
    private final Ledger ledger;
    private final GraphWriter writer;
    private final Checkpointer checkpointer;
    private final MuleCheck mules;
    private long entries;

    @SuppressWarnings("NullAway") // No shard is rebuilt, so none is asked for.
    private ImportBenchmark(GraphFolder folder) {
        this.folder = folder;
        var members = IntStream.range(0, NODES)
                .mapToObj(id -> new Member(id, "localhost", 0, true))
                .toList();
        var config = new ClusterConfig(
                new UUID(0, 0), 1, SHARDS, Currency.getInstance("EUR"), ZoneOffset.UTC, members, "", Duration.ZERO);
        var disk = new FolderDisk(folder.edges());
        var first = Checkpoint.readOrFirst(disk, config, NODE);
        keys = new Keys(config.keySeed(), SHARDS);
        shards = first.whole();
        facts = FactFolder.open(folder.facts(), 1L << 30);
        var stores =
                new GraphWriter.Stores(keys, RunEdgeStore.open(disk, keys, first.manifest()), facts, new Cutoffs());
        var loops = new Rebuilder.Loops(write, loop("upkeep"), write, null, _ -> false, new CopyPace(0), disk);
        ledger = new Ledger(first.ledger());
        mules = new MuleCheck(keys, stores.edges(), facts, () -> this, HeapAccount.ofWholeHeap());
        writer = new GraphWriter(NODE, stores, new Copies(), loops, this);
        checkpointer = new Checkpointer(
                first,
                stores,
                disk,
                loops,
                queue,
                writer,
                new Checkpointer.Pace(Duration.ofSeconds(20), 96 << 20, HeapAccount.ofWholeHeap()));
        queue.add(() -> writer.begin(first.ledger(), first.whole()));
        queue.add(writer::open);
    }

    public static void main(String[] args) throws IOException {
        var benchmark = new ImportBenchmark(new GraphFolder(Path.of(args[0])));
        for (int i = 1; i < args.length; i += 2) {
            benchmark.measure(Part.valueOf(args[i]), Long.parseLong(args[i + 1]) * 1_000_000);
        }
    }

    @Override
    public void onHeld(Uplink.Held report) {
        Invariant.check(report.voids().length == 0, "no id comes twice");
    }

    @Override
    public void onAnnounced(long index, long through, List<Saved> events) {
        mules.onAnnounced(through, events, _ -> {});
    }

    @Override
    public void onHoldingsChanged() {
        checkpointer.onHoldingsChanged();
    }

    private void measure(Part part, long rows) throws IOException {
        var cpuBefore = cpuMicros();
        long edgesBefore = bytesIn(folder.edges());
        long factsBefore = bytesIn(folder.facts());
        long start = System.nanoTime();
        long logBytes = load(part, rows);
        double seconds = (System.nanoTime() - start) / 1e9;
        if (part == Part.HISTORY) {
            settle();
        }
        facts.flush();
        System.out.printf(
                "%s: %.0f rows/s; bytes a row: log %.1f, edges %.2f, facts %.2f; entry ms: p50 %d, p99 %d, max %d%n",
                part,
                rows / seconds,
                (double) logBytes / rows,
                (double) (bytesIn(folder.edges()) - edgesBefore) / rows,
                (double) (bytesIn(folder.facts()) - factsBefore) / rows,
                entryNanos.getValueAtPercentile(50) / 1_000_000,
                entryNanos.getValueAtPercentile(99) / 1_000_000,
                entryNanos.getMaxValue() / 1_000_000);
        entryNanos.reset();
        cpuMicros().forEach((thread, micros) -> {
            double each = (double) (micros - cpuBefore.getOrDefault(thread, 0L)) / rows;
            if (each >= 0.005) {
                System.out.printf("  %-16s %.2f us a row%n", thread, each);
            }
        });
    }

    /** What {@code import} waits for in the end. It counts towards the threads' times. */
    private void settle() {
        long start = System.nanoTime();
        var notice = Proposal.CODEC.encode(new Proposal.Notice(0, entries * ENTRY_ROWS, new long[0]));
        var last = Envelope.open(
                new ReplicatedLog.Entry(entries + 1, 1, Envelope.seal(Formats.NEWEST, 0, List.of(notice))));
        front.execute(() -> apply(last));
        while (checkpointer.isSettling()) {
            front.execute(() -> checkpointer.tick(ledger));
            LockSupport.parkNanos(Nanos.millis(20));
        }
        System.out.printf("Settled in %.1f s%n", (System.nanoTime() - start) / 1e9);
    }

    private long load(Part part, long rows) {
        var making = new ArrayDeque<CompletableFuture<ReplicatedLog.Entry>>();
        long logBytes = 0;
        for (long row = 0; row < rows || !making.isEmpty(); ) {
            for (; row < rows && making.size() < ENTRIES_AHEAD; row += ENTRY_ROWS) {
                long index = ++entries;
                long firstRow = row;
                making.add(CompletableFuture.supplyAsync(() -> entry(index, part, firstRow)));
            }
            var entry = making.remove().join();
            logBytes += entry.bytes().length;
            room.acquireUninterruptibly();
            follow.execute(() -> {
                var opened = Envelope.open(entry);
                front.execute(() -> apply(opened));
            });
        }
        room.acquireUninterruptibly(ENTRIES_AHEAD);
        room.release(ENTRIES_AHEAD);
        return logBytes;
    }

    /** Each entry announces all before the last two. The hubs' rows, which come first, are skipped. */
    private ReplicatedLog.Entry entry(long index, Part part, long firstRow) {
        long offset = meridian.size(part) / 10;
        var notice = new Proposal.Notice(0, Math.max(0, index - 3) * ENTRY_ROWS, new long[0]);
        var proposals = IntStream.rangeClosed(0, ENTRY_CHUNKS).<Proposal>mapToObj(i -> {
            long from = offset + firstRow + (long) (i - 1) * CHUNK_ROWS;
            long number = (index - 1) * ENTRY_CHUNKS + i;
            return i == 0
                    ? notice
                    : new Proposal.Batch(
                            new BatchId(1, number),
                            new Chunk("benchmark", (int) number),
                            asItComes(Events.packed(LongStream.range(from, from + CHUNK_ROWS)
                                    .mapToObj(row -> meridian.event(part, row))
                                    .toList())));
        });
        return new ReplicatedLog.Entry(
                index,
                1,
                Envelope.seal(
                        Formats.NEWEST, 0, proposals.map(Proposal.CODEC::encode).toList()));
    }

    private Events asItComes(Events chunk) {
        if (!(chunk instanceof Events.History history && Boolean.getBoolean("portions"))) {
            return chunk;
        }
        long[] names = history.keys(keys);
        var parcel = new Parcel(1, parcels.incrementAndGet(), 1, List.of());
        portions.put(
                parcel,
                Events.Portion.of(
                        history,
                        IntStream.range(0, names.length)
                                .filter(name -> shards.get(keys.shard(names[name])))
                                .map(name -> name / 3)
                                .distinct()
                                .toArray()));
        return new Events.Parcelled(parcel, 0, 0, 0, Events.Portion.of(history, new int[0]));
    }

    private Change withPortions(Change change) {
        return change instanceof Change.Accepted saved
                ? new Change.Accepted(
                        new BatchId(1, 0),
                        saved.events().withPortions(handle -> Objects.requireNonNull(portions.remove(handle.parcel()))))
                : change;
    }

    private void apply(Envelope.Opened entry) {
        var changes = ledger.apply(entry);
        for (var change : changes) {
            if (change instanceof Change.Announced notice) {
                mules.onNotice(notice.through(), notice.events(), _ -> {});
            }
        }
        queue.add(() -> {
            long start = System.nanoTime();
            writer.write(entry.index(), changes.stream().map(this::withPortions).toList());
            entryNanos.recordValue(System.nanoTime() - start);
            room.release();
        });
        checkpointer.tick(ledger);
    }

    private static Loop loop(String name) {
        return ThreadLoop.started(name, failure -> {
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), failure);
            Runtime.getRuntime().halt(1);
        });
    }

    /** By the threads' names without their numbers, native threads included. Linux only. */
    private static Map<String, Long> cpuMicros() throws IOException {
        var micros = new TreeMap<String, Long>();
        for (var task : new File("/proc/self/task").listFiles()) {
            var name = Files.readString(task.toPath().resolve("comm")).replaceAll("[#\\d\\n]", "");
            var nanos = Files.readString(task.toPath().resolve("schedstat")).split(" ", 2)[0];
            micros.merge(name, Long.parseLong(nanos) / 1000, Long::sum);
        }
        // A compaction's helper threads end with it.
        long all =
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1000;
        micros.put(
                "ended threads",
                all - micros.values().stream().mapToLong(Long::longValue).sum());
        return micros;
    }

    private static long bytesIn(Path folder) {
        return Arrays.stream(folder.toFile().listFiles())
                .mapToLong(File::length)
                .sum();
    }
}
