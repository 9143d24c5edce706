package ringwatch.check.mule;

import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.graph.Disk;
import ringwatch.wire.Sealed;

/**
 * Keeps a filter on disk: a file for each full chunk of its tape, named after its bytes, and a head that lists them. A
 * node can do without them, so whatever is wrong with them only means that the filter is built anew. It is read once,
 * before the first save, and saved by one thread.
 */
public final class FilterFiles {
    public static final String HEAD = "mules";

    /** Rises with any change to the notes, to what they mean, or to the records here. */
    static final int FORMAT = 2;

    private static final String CHUNK_PREFIX = HEAD + "-";
    private static final Logger LOG = LoggerFactory.getLogger(FilterFiles.class);

    private record Head(String cluster, Filter.Mark mark, int chunkBits, List<String> chunks, byte[] tail) {}

    private record Chunk(byte[] notes) {}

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

    /** Empty unless the files hold a filter that lacks no event through this position. */
    Optional<Filter.Image> read(long through) {
        var image = open(SEALED_HEAD, HEAD)
                .filter(head -> head.cluster.equals(cluster) && head.mark.through() >= through)
                .flatMap(this::readChunks);
        if (image.isEmpty() && through > 0) {
            LOG.info("No sound mule filter is stored for position {}, so one is built from the shards", through);
        }
        return image;
    }

    /** A crash at any line leaves the last head, or this one, with all its chunks. */
    void save(Filter.Image image) {
        var tape = image.tape();
        var sound = new HashSet<>(files.values());
        var stored = new IdentityHashMap<byte[], String>();
        for (byte[] chunk : tape.chunks()) {
            var name = files.containsKey(chunk) ? files.get(chunk) : nameOf(chunk);
            if (sound.add(name)) {
                write(name, chunk);
            }
            stored.put(chunk, name);
        }
        var names = tape.chunks().stream().map(stored::get).toList();
        disk.replace(HEAD, SEALED_HEAD.seal(new Head(cluster, image.mark(), tape.chunkBits(), names, tape.tail())));
        files = stored;
        var needed = new HashSet<>(names);
        disk.list().stream()
                .filter(name -> name.startsWith(CHUNK_PREFIX) && !needed.contains(name))
                .forEach(disk::delete);
    }

    private void write(String name, byte[] chunk) {
        disk.delete(name);
        var file = disk.create(name);
        file.append(MemorySegment.ofArray(SEALED_CHUNK.seal(new Chunk(chunk))));
        file.finish();
    }

    private Optional<Filter.Image> readChunks(Head head) {
        var chunks = new ArrayList<byte[]>();
        var stored = new IdentityHashMap<byte[], String>();
        for (var name : head.chunks) {
            var chunk = open(SEALED_CHUNK, name)
                    .map(Chunk::notes)
                    .filter(notes -> nameOf(notes).equals(name));
            if (chunk.isEmpty()) {
                return Optional.empty();
            }
            chunks.add(chunk.get());
            stored.put(chunk.get(), name);
        }
        files = stored;
        return Optional.of(new Filter.Image(head.mark, new Tape.Image(head.chunkBits, chunks, head.tail)));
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
