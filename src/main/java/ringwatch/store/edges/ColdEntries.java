package ringwatch.store.edges;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.store.Fetch;

/**
 * The entries of a run that stay in its file, and come in small blocks through the cache. The file's own checksums cover far more
 * than a list needs. So each small block gets one in memory, made like the {@link Summary} from bytes that the file's have
 * vouched for. For any thread.
 */
final class ColdEntries {
    final Summary summary;

    private final CheckedBytes.Origin origin;
    private final EntryLayout layout;
    private final int edges;
    private final int blockEdges;
    private final MemorySegment checksums;
    private final BlockCache cache;
    private final long firstKey;

    /** Reads all entries. The room has the size that {@link #memoryBytes} gives, and the times are a sample of the run's. */
    ColdEntries(
            CheckedBytes stream, EntryLayout layout, int edges, long[] times, MemorySegment room, BlockCache cache) {
        this.layout = layout;
        this.edges = edges;
        this.cache = cache;
        origin = stream.origin();
        blockEdges = blockEdges(layout);
        firstKey = cache.newKeys();
        summary = new Summary(room.asSlice(0, (long) Summary.ENTRY_BYTES * edges), times);
        checksums = room.asSlice((long) Summary.ENTRY_BYTES * edges);
        for (int block = 0; firstOf(block) < edges; block++) {
            summarise(stream, block);
        }
    }

    static long memoryBytes(EntryLayout layout, int edges) {
        return (long) Summary.ENTRY_BYTES * edges + (long) Integer.BYTES * Math.ceilDiv(edges, blockEdges(layout));
    }

    int blockOf(int index) {
        return index / blockEdges;
    }

    /** The number of a block's first entry. */
    int firstOf(int block) {
        return Math.min(edges, block * blockEdges);
    }

    /** Only a hint. Here as below, both blocks are included. */
    boolean areCached(int first, int last) {
        int block = first;
        while (block <= last && cache.has(firstKey + block)) {
            block++;
        }
        return block > last;
    }

    @Nullable
    Window fromCache(int first, int last) {
        var window = windowFor(first, last);
        for (int block = first; block <= last; block++) {
            if (!cache.get(firstKey + block, window.bytes(), placeIn(window, block), bytesOf(block))) {
                return null;
            }
        }
        return window;
    }

    Fetch fromDisk(int first, int last, boolean isWorthCaching, Consumer<Window> then) {
        return () -> begin(first, last, isWorthCaching, then);
    }

    private Runnable begin(int first, int last, boolean isWorthCaching, Consumer<Window> then) {
        var window = windowFor(first, last);
        var begun = origin.file().begin(window.start(), placeIn(window, last + 1), cache::onDiskRead);
        return () -> {
            window.entries().copyFrom(begun.get());
            for (int block = first; block <= last; block++) {
                if (checksum(window, block) != checksums.getAtIndex(JAVA_INT_UNALIGNED, block)) {
                    throw origin.wrongChecksum(layout.offset(firstOf(block)));
                } else if (isWorthCaching) {
                    cache.put(firstKey + block, window.bytes(), placeIn(window, block), bytesOf(block));
                }
            }
            then.accept(window);
        };
    }

    void leaveCache() {
        cache.forget(firstKey);
    }

    private void summarise(CheckedBytes stream, int block) {
        var window = windowFor(block, block);
        stream.copy(window.start(), window.entries());
        checksums.setAtIndex(JAVA_INT_UNALIGNED, block, checksum(window, block));
        for (int index = firstOf(block), end = firstOf(block + 1); index < end; index++) {
            summary.put(index, layout.amount(window, index), layout.time(window, index));
        }
    }

    private Window windowFor(int first, int last) {
        return Window.between(layout.offset(firstOf(first)), layout.offset(firstOf(last + 1)));
    }

    private int checksum(Window window, int block) {
        return Checksummed.checksum(ByteBuffer.wrap(window.bytes(), placeIn(window, block), bytesOf(block)));
    }

    private int placeIn(Window window, int block) {
        return (int) (layout.offset(firstOf(block)) - window.start());
    }

    private int bytesOf(int block) {
        return (int) layout.offset(firstOf(block + 1) - firstOf(block));
    }

    private static int blockEdges(EntryLayout layout) {
        return (int) (BlockCache.BLOCK_BYTES / layout.offset(1));
    }
}
