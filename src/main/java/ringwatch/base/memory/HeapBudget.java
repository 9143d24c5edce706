package ringwatch.base.memory;

import java.util.stream.Stream;

/**
 * The bounds of what a node keeps only to save work. Each gets a share of the heap beyond {@link #FIXED_BYTES}, and has its full
 * size from 3 GiB on. The {@link HeapAccount} has {@linkplain #accountBytes what they and the stores leave}. None affects a verdict.
 */
public enum HeapBudget {
    /** Payments of hubs that are tracked for dead ends. */
    DEAD_ENDS(10, 70, 4_000_000),
    /** Slots in each of the 1,024 tables of known legs. */
    LEG_SLOTS(7, 1024 * 43, 4096),
    /** Slots for the transfers that rings cite. The mule check has a quarter as many besides, and an eighth as many for confirmed links. */
    CACHED_TRANSFERS(2, 170, 1 << 18),
    /** Transfers that are known to be rejected or returned. */
    UNDOINGS(1, 3, 8_000_000),
    /** Names in each of the two sets of answers that nodes share while they load a mule filter. */
    SHARED_NAMES(4, 2 * 100, 500_000),
    /** Segments of the log. */
    LOG_SEGMENTS(10, HeapBudget.SEGMENT_BYTES, 8);

    public static final long SEGMENT_BYTES = 8 << 20;

    public static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** Set aside for what a node holds whatever its heap, and for the work under way. */
    public static final long FIXED_BYTES = 320 << 20;

    /** The most edges of hubs that a mule check reads into any heap. */
    public static final int MOST_KEPT_EDGES = 6_000_000;

    /** Measured on a node that has taken an import and keeps nothing else. Beyond the least heap, its stores take more. */
    private static final long IDLE_BYTES = 125 << 20;

    /** The launcher's least. An operator's smaller heap gets the same bounds. */
    private static final long LEAST_HEAP_BYTES = 384 << 20;

    /** With one segment or slot, what is read back would push out what is being written. */
    private static final int LEAST_ITEMS = 2;

    private static final long MOST_RECENT_BYTES = 96 << 20;

    /** Addresses of entries end at 2 GiB. */
    private static final int MOST_MULE_BYTES = 1 << 30;

    private final int percent;
    private final long bytesEach;
    private final int most;

    HeapBudget(int percent, long bytesEach, int most) {
        this.percent = percent;
        this.bytesEach = bytesEach;
        this.most = most;
    }

    /** How many this process may keep. */
    public int bound() {
        return bound(HEAP_BYTES);
    }

    int bound(long heapBytes) {
        return Math.clamp(spareBytes(heapBytes) / 100 * percent / bytesEach, LEAST_ITEMS, most);
    }

    long bytes(long heapBytes) {
        return bound(heapBytes) * bytesEach;
    }

    /** How much of the log may wait for the writer. During an import, it carries the cluster through one writer's stall. */
    public static long backlogBytes(long heapBytes) {
        return Math.max(1 << 20, Math.min(heapBytes / 32, (heapBytes - FIXED_BYTES) / 22));
    }

    /** How much the newest edges may take before a checkpoint is due. */
    public static long recentBytes(long heapBytes) {
        return Math.min(MOST_RECENT_BYTES, 3 * backlogBytes(heapBytes));
    }

    /** All bounds together come to this, and a node refuses transfers only if more is live. The rest is the collector's. */
    public static long liveBytes(long heapBytes) {
        return heapBytes / 10 * 9;
    }

    /** The size of the {@link HeapAccount}. */
    public static long accountBytes(long heapBytes) {
        long heap = Math.max(LEAST_HEAP_BYTES, heapBytes);
        long caches = Stream.of(values()).mapToLong(cache -> cache.bytes(heap)).sum();
        long idle = IDLE_BYTES + storeBytes(heap) - storeBytes(LEAST_HEAP_BYTES);
        return liveBytes(heap) - idle - caches;
    }

    /** Of the account, for the account table and the mule filters. The rest lets requests and hard searches go on beside them. */
    public static long muleCheckBytes(long heapBytes) {
        return accountBytes(heapBytes) - Math.max(LEAST_HEAP_BYTES / 4, heapBytes / 8);
    }

    /**
     * For the entries of the account table, and as much for those of a mule filter. Their indexes add about half, and there must be
     * room for a filter that is being built too.
     */
    public static int muleBytes(long heapBytes) {
        long share = Math.min(heapBytes / 6, spareBytes(heapBytes) / 4);
        long thirdLessIndexes = muleCheckBytes(heapBytes) / 3 * 2 / 3;
        return (int) Math.min(MOST_MULE_BYTES, Math.min(share, thirdLessIndexes));
    }

    /** Edges of hubs for a mule check that runs beside the live one. One takes up to 50 bytes, and new ones may double the bound. */
    public static long edgesBesideLive(long heapBytes) {
        return Math.min(MOST_KEPT_EDGES, spareBytes(heapBytes) / 100 * 30 / (2 * 50));
    }

    /**
     * Arrays that are kept in numbers should have about 2 to this power of bytes. G1 gives a whole region to one that is over half
     * of it, and a region is only 1 MiB on heaps up to 2 GiB.
     */
    public static int chunkBits(long heapBytes) {
        return heapBytes < 3L << 30 ? 17 : 19;
    }

    /** The first part is the filter of ids. */
    private static long storeBytes(long heapBytes) {
        return heapBytes / 16 + backlogBytes(heapBytes) + recentBytes(heapBytes);
    }

    private static long spareBytes(long heapBytes) {
        return Math.max(LEAST_HEAP_BYTES, heapBytes) - FIXED_BYTES;
    }
}
