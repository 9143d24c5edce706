package ringwatch.store.disk;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import ringwatch.base.memory.HeapAccount;
import ringwatch.store.Damaged;
import ringwatch.store.sequences.SplitFactStore;

/** A node's facts in a real folder: the files of the sequences beside those of RocksDB. Closing does not flush. */
public final class FactFolder extends SplitFactStore implements AutoCloseable {
    /** The writer waits for so many fetched facts at most. */
    private static final int FETCHED_AT_ONCE = 1024;

    private final RocksFactStore rocks;
    private final SegmentFolder files;
    private final ExecutorService appending;
    private HeapAccount.@Nullable Holding memory;

    private FactFolder(RocksFactStore rocks, SegmentFolder files, Sizes sizes, ExecutorService appending) {
        super(rocks, files, sizes, appending);
        this.rocks = rocks;
        this.files = files;
        this.appending = appending;
    }

    /**
     * Opens the store, or makes a new one if the folder is missing or nothing was ever flushed to it. What an earlier release kept in
     * RocksDB first moves to the files. Throws {@link Damaged} if a file is missing or not the one that was written.
     *
     * @param memoryBytes for RocksDB's unflushed facts and cached blocks. Filters and indexes take about 3 bytes a transfer more
     */
    public static FactFolder open(Path folder, long memoryBytes) {
        return open(folder, memoryBytes, Sizes.USUAL);
    }

    public static FactFolder open(Path folder, long memoryBytes, Sizes sizes) {
        var files = new SegmentFolder(folder);
        var rocks = RocksFactStore.open(folder, memoryBytes);
        var appending = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("append").daemon().factory());
        try {
            var facts = new FactFolder(rocks, files, sizes, appending);
            rocks.moveEarlierSequencesInto(facts, sizes.segmentBytes());
            return facts;
        } catch (RuntimeException e) {
            close(appending, rocks, files);
            throw e;
        }
    }

    public static boolean existsIn(Path folder) {
        return new FolderDisk(folder).read("CURRENT").isPresent();
    }

    /** Changes no file, whereas {@link #open} deletes every one that an old or torn manifest does not name. */
    public static Optional<byte[]> labelIn(Path folder) {
        return RocksFactStore.labelIn(folder);
    }

    /** About how much more room the facts that it has already taken will need, for their flush and their first compaction. */
    public long owedBytes() {
        return rocks.owedBytes();
    }

    /** How much is in use of the memory that it was opened with. */
    public long cachedBytes() {
        return rocks.cachedBytes();
    }

    /** The memory of RocksDB's filters and indexes, which grows with the facts and has no limit. */
    public long nativeIndexBytes() {
        return rocks.indexBytes();
    }

    /** Until it is closed, the indexes of blocks count in the account, as large as they were at the last flush. Call it once. */
    public synchronized void drawOn(HeapAccount heap) {
        memory = new HeapAccount.Holding(heap);
        charge();
    }

    @Override
    public void writeFetched(List<Fact> page) {
        for (int from = 0; from < page.size(); from += FETCHED_AT_ONCE) {
            super.writeFetched(page.subList(from, Math.min(page.size(), from + FETCHED_AT_ONCE)));
            DutyCycle.breathe();
        }
    }

    @Override
    public void flush() {
        super.flush();
        charge();
    }

    /** Waits for RocksDB's calls in progress. Later ones throw. */
    @Override
    public void close() {
        giveBack();
        close(appending, rocks, files);
    }

    private synchronized void charge() {
        if (memory != null) {
            memory.resize(indexBytes());
        }
    }

    private synchronized void giveBack() {
        if (memory != null) {
            memory.resize(0);
            memory = null;
        }
    }

    private static void close(ExecutorService appending, RocksFactStore rocks, SegmentFolder files) {
        appending.close();
        rocks.close();
        files.close();
    }
}
