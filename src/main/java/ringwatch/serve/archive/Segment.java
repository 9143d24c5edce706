package ringwatch.serve.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.serve.shelf.Shelf;
import ringwatch.serve.shelf.Vault;

/** Reads one file of an archive: blocks, each encrypted by itself and behind its length. It is named after the index that its first block follows. */
final class Segment {
    private static final Pattern NAME = Pattern.compile("log-\\d{18}");
    private static final Sealed<Block> SEALED = new Sealed<>(Block.class, 1);

    final String name;
    private final ByteBuffer bytes;
    private final Label.Found archive;
    private final String archiveName;

    Segment(Shelf shelf, String name, Label.Found archive) throws IOException {
        this.archive = archive;
        this.archiveName = Label.nameOf(shelf);
        this.name = name;
        this.bytes = ByteBuffer.wrap(shelf.read(name));
    }

    /** Oldest first. */
    static List<String> namesOn(Shelf shelf) throws IOException {
        return shelf.list().stream().filter(NAME.asMatchPredicate()).toList();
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
