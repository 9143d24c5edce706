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

/** Reads one file of an archive: sealed blocks, each behind its length. It is named after the index that its first block follows. */
final class Segment {
    private static final Pattern NAME = Pattern.compile("log-\\d{18}");
    private static final Sealed<Block> SEALED = new Sealed<>(Block.class, 1);

    final String name;
    private final ByteBuffer bytes;

    Segment(Shelf shelf, String name) throws IOException {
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

    static byte[] encode(Block block) {
        var sealed = SEALED.seal(block);
        return ByteBuffer.allocate(Integer.BYTES + sealed.length)
                .putInt(sealed.length)
                .put(sealed)
                .array();
    }

    /** Null at the file's end, and at a block that is torn or damaged. */
    @Nullable
    Block next() {
        int from = bytes.position() + Integer.BYTES;
        int length = from > bytes.limit() ? 0 : bytes.getInt(bytes.position());
        if (length <= 0 || length > bytes.limit() - from) {
            return null;
        }
        var block = SEALED.open(Arrays.copyOfRange(bytes.array(), from, from + length));
        block.ifPresent(_ -> bytes.position(from + length));
        return block.orElse(null);
    }

    /** Reads all that is sound. Null if nothing is. */
    ReplicatedLog.@Nullable Entry lastEntry() {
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
