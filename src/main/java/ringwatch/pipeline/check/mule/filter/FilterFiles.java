package ringwatch.pipeline.check.mule.filter;

import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.files.Volume;
import ringwatch.base.wire.Sealed;
import ringwatch.store.Disk;

/**
 * Keeps the account table and a filter on disk: a file for each full chunk, named after its bytes, and a head that lists
 * them. A node can do without them, so whatever is wrong with them only means that all is loaded anew. They are read once,
 * before the first save, and saved by one thread.
 */
public final class FilterFiles {
    public static final String HEAD = "mules";

    /** Rises with any change to the entries, to what they mean, or to the records here. */
    static final int FORMAT = 7;

    private static final String CHUNK_PREFIX = HEAD + "-";
    private static final Logger LOG = LoggerFactory.getLogger(FilterFiles.class);

    private record Head(String cluster, long through, int maxBytes, Listing table, Filter.State state, Listing filter) {
        Footprint size() {
            return new Footprint(maxBytes, table.bytes(), filter.bytes());
        }
    }

    private record Listing(int chunkBits, List<String> chunks, byte[] tail) {
        long bytes() {
            return ((long) chunks.size() << chunkBits) + tail.length;
        }
    }

    private record Chunk(byte[] entries) {}

    private static final Sealed<Head> SEALED_HEAD = new Sealed<>(Head.class, FORMAT);
    private static final Sealed<Chunk> SEALED_CHUNK = new Sealed<>(Chunk.class, FORMAT);

    private final Disk disk;
    private final String cluster;
    /** The chunks that are known to be sound on disk. */
    private volatile IdentityHashMap<byte[], String> files = new IdentityHashMap<>();

    public FilterFiles(Disk disk, String cluster) {
        this.disk = disk;
        this.cluster = cluster;
    }

    static void reportNone(long position) {
        if (position > 0) {
            LOG.info(
                    "No sound mule filter is stored for position {}, so one is copied from a peer or built from the shards",
                    position);
        }
    }

    Optional<Filters.Image> read(Thresholds limits) {
        return open(SEALED_HEAD, HEAD)
                .filter(head -> head.cluster.equals(cluster) && head.size().suits(limits))
                .flatMap(head -> read(head.table)
                        .flatMap(table -> read(head.filter)
                                .map(filter -> new Filters.Image(head.through, table, head.state, filter))));
    }

    /**
     * A crash at any line leaves the last head or this one with all its chunks, or none. Where room is short the old files go first, since
     * the coming checkpoint outdates them, and the new ones are left out if that is not enough.
     */
    void save(Filters.Image image, int maxBytes) {
        if (!hasRoomFor(image)) {
            disk.delete(HEAD);
            keepOnly(new IdentityHashMap<>());
            if (!hasRoomFor(image)) {
                LOG.warn("The disk has no room for the mule filter, so the next start will copy or build one");
                return;
            }
        }
        var stored = new IdentityHashMap<byte[], String>();
        var sound = new HashSet<>(files.values());
        var table = write(image.table(), sound, stored);
        var filter = write(image.filter(), sound, stored);
        disk.replace(
                HEAD, SEALED_HEAD.seal(new Head(cluster, image.through(), maxBytes, table, image.state(), filter)));
        keepOnly(stored);
    }

    private boolean hasRoomFor(Filters.Image image) {
        long unwritten = Stream.of(image.table(), image.filter())
                .flatMap(log -> Stream.concat(log.chunks().stream(), Stream.of(log.tail())))
                .filter(piece -> !files.containsKey(piece))
                .mapToLong(piece -> piece.length)
                .sum();
        return disk.freeBytes() - unwritten >= Volume.RESERVE_BYTES;
    }

    private void keepOnly(IdentityHashMap<byte[], String> stored) {
        files = stored;
        var needed = new HashSet<>(stored.values());
        disk.list().stream()
                .filter(name -> name.startsWith(CHUNK_PREFIX) && !needed.contains(name))
                .forEach(disk::delete);
    }

    private Listing write(EntryLog.Image log, Set<String> sound, IdentityHashMap<byte[], String> stored) {
        for (byte[] chunk : log.chunks()) {
            var name = files.containsKey(chunk) ? files.get(chunk) : nameOf(chunk);
            if (sound.add(name)) {
                disk.delete(name);
                var file = disk.create(name);
                file.append(MemorySegment.ofArray(SEALED_CHUNK.seal(new Chunk(chunk))));
                file.finish();
            }
            stored.put(chunk, name);
        }
        return new Listing(
                log.chunkBits(), log.chunks().stream().map(stored::get).toList(), log.tail());
    }

    private Optional<EntryLog.Image> read(Listing listing) {
        var chunks = new ArrayList<byte[]>();
        for (var name : listing.chunks) {
            var chunk = open(SEALED_CHUNK, name)
                    .map(Chunk::entries)
                    .filter(entries -> nameOf(entries).equals(name));
            if (chunk.isEmpty()) {
                return Optional.empty();
            }
            chunks.add(chunk.get());
            files.put(chunk.get(), name);
        }
        return Optional.of(new EntryLog.Image(listing.chunkBits, chunks, listing.tail));
    }

    private <T> Optional<T> open(Sealed<T> sealed, String name) {
        try {
            return disk.read(name).flatMap(sealed::open);
        } catch (IllegalArgumentException otherFormat) {
            LOG.info("The file {} is passed over: {}", name, otherFormat.getMessage());
            return Optional.empty();
        }
    }

    private static String nameOf(byte[] chunk) {
        return CHUNK_PREFIX + HexFormat.of().toHexDigits(Hashing.komihash5_0().hashBytesToLong(chunk));
    }
}
