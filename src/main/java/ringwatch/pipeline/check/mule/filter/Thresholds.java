package ringwatch.pipeline.check.mule.filter;

import ringwatch.base.memory.HeapBudget;

/**
 * The sizes at which the check changes its method. None affects a verdict.
 *
 * @param scanEdges an account with more edges is a hub: they are kept in memory, and not scanned for each check
 * @param keptEdges of all hubs together. One that finds no room is scanned for each check
 * @param muleEdges the neighbours of a mule with more edges are known only by a sketch of their keys. Fewer do in a full filter
 * @param pageNames the most names that a quick question lists. An identifier with more holders is wide
 * @param sliceEdges the most edges in one quick slice of long work
 * @param waveReads the most reads that one level has under way
 * @param lateness how many positions a filter reaches back before the first that it is needed for
 * @param slackBytes so much that is stale is never worth building a new filter
 * @param maxBytes past this size, the account table and a filter take only what a verdict cannot do without
 * @param idleNotices what no check has needed for this many notices may go
 * @param chunkBits a chunk of entries is full at 2 to this power of bytes
 * @param sharedBytes for the account table and the filters together
 */
public record Thresholds(
        int scanEdges,
        long keptEdges,
        int muleEdges,
        int pageNames,
        int sliceEdges,
        int waveReads,
        long lateness,
        long slackBytes,
        int maxBytes,
        int idleNotices,
        int chunkBits,
        long sharedBytes) {
    public static final Thresholds DEFAULT = keeping(HeapBudget.MOST_KEPT_EDGES);

    /** For a backtest's check, which shares the heap with the live one. */
    public static final Thresholds BESIDE_LIVE = keeping(HeapBudget.edgesBesideLive(HeapBudget.HEAP_BYTES));

    /** Outside the quick lane, a page or a slice is this many times larger. */
    public static final int LONG_STEP = 8;

    /** All flagged hubs whose {@linkplain HubSurroundings surroundings} are read have so many edges at most. Each takes about 150 bytes. */
    int namedEdges() {
        return (int) Math.min(25L * muleEdges, sharedBytes / 2_048);
    }

    Thresholds withMaxBytes(int bytes) {
        return new Thresholds(
                scanEdges,
                keptEdges,
                muleEdges,
                pageNames,
                sliceEdges,
                waveReads,
                lateness,
                slackBytes,
                bytes,
                idleNotices,
                chunkBits,
                sharedBytes);
    }

    private static Thresholds keeping(long edges) {
        long heap = HeapBudget.HEAP_BYTES;
        return new Thresholds(
                2_048,
                edges,
                20_000,
                512,
                4_096,
                2_048,
                1_000_000,
                1 << 20,
                HeapBudget.muleBytes(heap),
                2_000,
                HeapBudget.chunkBits(heap),
                HeapBudget.muleCheckBytes(heap));
    }
}
