package ringwatch.store;

import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The edges of a node's shards. One thread writes, one other does the slow work, and any may read. */
public interface EdgeStore extends Edges, LargeLists {
    /** A run comes back into memory only if that leaves this part free, so that the next seal does not push it out again. */
    int SLACK_DIVISOR = 32;

    /**
     * Part of a shard's edges, for rebuilding a copy.
     *
     * @param next where the next page starts, at any copy; empty after the last
     */
    record Page(byte[] edges, byte[] next) {}

    /** Takes a shard's pages in order, on the slow thread. One that is never finished leaves nothing behind. */
    interface Loader {
        void append(Page page);

        /** After the last page. What {@link #finish} would add to {@link #leastMemoryBytes}. */
        long memoryBytes();

        /** Makes the edges readable. The next manifest has them. Does nothing if the shard was dropped meanwhile. */
        void finish();

        void abandon();
    }

    @Override
    long degree(long account, Direction direction);

    /** Writer. Adds one list's entry for a transfer above the announced position. Positions never fall. */
    void add(long account, Direction direction, long other, long amountMinor, long timeMicros, long ref);

    /** Writer. The same for a large import. It costs less, but until the next freeze is sealed each read of the shard passes over all such edges. */
    void pile(long account, Direction direction, long other, long amountMinor, long timeMicros, long ref);

    /** Any thread. The part of {@link #recentBytes} that is piled. */
    long piledBytes();

    /** Writer. Makes everything through a position readable, but for the edges of the void positions, given in order. */
    void announce(long through, long[] voids);

    /** Writer. Forgets all of a shard, at once for readers and for later manifests. */
    void drop(int shard);

    /**
     * Writer. Sets aside exactly what is announced. The result is called once, on the slow thread and before the next
     * freeze: it forces those edges to disk and gives the manifest that opens the store as of this announced position.
     */
    Supplier<byte[]> freeze();

    /** Slow thread. The last manifest is durable, so files that only earlier ones name may go. */
    void onCheckpointed();

    /** Slow thread. From now on merges leave out the edges through a position, and a run that has any needs a merge. */
    void eraseThrough(long position);

    /** Slow thread. Merges runs of one shard if any need it, or else brings one back into memory. Returns whether it did. */
    default boolean compact() {
        return compact(1);
    }

    /** The same, for up to so many shards side by side. */
    boolean compact(int shardsAtOnce);

    /** Slow thread. */
    Scrub scrub();

    /** Any thread. A shard's edges at or below an announced position. {@code from} is empty for the first page. */
    Page page(int shard, long position, byte[] from, int maxEdges);

    /** Slow thread. Starts to load edges that all lie below any that {@link #add} was given for the shard. */
    Loader load(int shard);

    /** Any thread. How many list entries are held. */
    long size();

    /** Any thread. The size of the runs in use. */
    long runBytes();

    /** Any thread. With less memory than this, the runs in use cannot be read at a useful speed. */
    long leastMemoryBytes();

    /** Any thread. */
    EdgeMemory memory();

    /** Any thread. Whether the memory for edges has changed so much that {@link #fitMemory} cannot wait for a merge. */
    boolean needsFitting();

    /** Slow thread. Gives back the memory that it may no longer hold, and takes what it needs in order to be read at a useful speed. */
    void fitMemory();

    /** Before the start. The runs leave so much of the memory for edges to others. */
    void leaveMemory(LongSupplier bytes);

    /** Any thread. The memory taken by entries that are in no run yet. */
    long recentBytes();

    /** On the slow thread: of the files that merges have replaced, but which stay on disk until the next checkpoint. */
    long replacedBytes();

    /** Whether merges have fallen so far behind that reads suffer. */
    boolean hasTooManyRuns();
}
