package ringwatch.serve.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.serve.shelf.Shelf;
import ringwatch.serve.shelf.Vault;

/** Reads one file of an archive: blocks, each encrypted by itself and behind its length. It is named after the index that its first block follows. */
final class Segment {
    private static final String PREFIX = "log-";
    private static final long FIRST_LOOK_BACK = 1024;
    private static final Pattern NAME = Pattern.compile("log-\\d{18}");
    private static final Sealed<Block> SEALED = new Sealed<>(Block.class, 1);

    final String name;
    private final ByteBuffer bytes;
    private final Label.Found archive;
    private final String archiveName;

    Segment(Shelf shelf, String name, Label.Found archive) throws IOException {
        this(shelf, name, shelf.read(name), archive);
    }

    Segment(Shelf shelf, String name, byte[] content, Label.Found archive) {
        this.archive = archive;
        this.archiveName = Label.nameOf(shelf);
        this.name = name;
        this.bytes = ByteBuffer.wrap(content);
    }

    /** The last file that begins before this entry, if there is one, and all later ones. Oldest first. */
    static List<String> namesFrom(Shelf shelf, long index) throws IOException {
        // An archive in a bucket has millions of files, so it looks back only as far as it must.
        long from = index;
        for (long back = FIRST_LOOK_BACK; from >= 0; back *= 4) {
            from = index - back;
            var next = namesAbove(shelf, from, 1);
            if (!next.isEmpty() && afterIndexOf(next.getFirst()) < index) {
                break;
            }
        }
        var names = namesAbove(shelf, from, Integer.MAX_VALUE);
        int earlier =
                (int) names.stream().filter(name -> afterIndexOf(name) < index).count();
        return names.subList(Math.max(0, earlier - 1), names.size());
    }

    static Optional<String> oldestOn(Shelf shelf) throws IOException {
        return namesAbove(shelf, -1, 1).stream().findFirst();
    }

    /** At least so many, if there are. Other files may lie among them. */
    private static List<String> namesAbove(Shelf shelf, long index, int least) throws IOException {
        var listed = shelf.list(index < 0 ? PREFIX : nameAfter(index), least);
        var names = listed.stream().filter(NAME.asMatchPredicate()).toList();
        return names.size() < least && listed.size() == least && least < Integer.MAX_VALUE
                ? namesAbove(shelf, index, Integer.MAX_VALUE)
                : names;
    }

    static String nameAfter(long index) {
        return String.format(Locale.ROOT, "log-%018d", index);
    }

    static long afterIndexOf(String name) {
        return Long.parseLong(name.substring(name.indexOf('-') + 1));
    }

    static byte[] encode(Block block, String name, Vault vault) throws IOException {
        var sealed = vault.lock(SEALED.seal(block), name);
        return ByteBuffer.allocate(Integer.BYTES + sealed.length)
                .putInt(sealed.length)
                .put(sealed)
                .array();
    }

    /** Null at the file's end, and at a block that is torn or damaged. It throws if it lacks a block's key. */
    @Nullable
    Block next() throws IOException {
        int from = bytes.position() + Integer.BYTES;
        int length = from > bytes.limit() ? 0 : bytes.getInt(bytes.position());
        if (length <= 0 || length > bytes.limit() - from) {
            return null;
        }
        var stored = Arrays.copyOfRange(bytes.array(), from, from + length);
        var block = archive.vault()
                .unlock(stored, name, archiveName)
                .flatMap(SEALED::open)
                .filter(opened -> Vault.isLocked(stored) || archive.mayBePlain(opened));
        block.ifPresent(_ -> bytes.position(from + length));
        return block.orElse(null);
    }

    /** Reads all that is sound. Null if nothing is. */
    ReplicatedLog.@Nullable Entry lastEntry() throws IOException {
        ReplicatedLog.Entry last = null;
        for (var block = next(); block != null; block = next()) {
            last = block.entries().getLast();
        }
        return last;
    }

    /** Of the blocks that were read. */
    int soundBytes() {
        return bytes.position();
    }

    boolean isAtEnd() {
        return !bytes.hasRemaining();
    }
}
