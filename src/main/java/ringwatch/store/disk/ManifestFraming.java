package ringwatch.store.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import ringwatch.base.files.StoredFile;
import ringwatch.store.Damaged;

/** RocksDB 11.8 never returns from opening a manifest in which a record has the type of a recycled log's. So each open looks first. */
final class ManifestFraming {
    private static final int BLOCK_BYTES = 32 << 10;

    /** A checksum, the length in two bytes, and the type. */
    private static final int HEADER_BYTES = 7;

    private static final int LENGTH_AT = 4;
    private static final int TYPE_AT = 6;
    private static final int LAST_PLAIN_TYPE = 4;

    private ManifestFraming() {}

    /** RocksDB itself reports all other damage. */
    static void requirePlainRecords(Path folder) {
        try {
            var current = folder.resolve("CURRENT");
            var name = Files.exists(current)
                    ? new String(StoredFile.readAllOrNone(current), StandardCharsets.ISO_8859_1).strip()
                    : "";
            if (name.matches("MANIFEST-[0-9]+") && Files.exists(folder.resolve(name))) {
                requirePlainRecordsIn(folder.resolve(name));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void requirePlainRecordsIn(Path manifest) throws IOException {
        var bytes = ByteBuffer.wrap(StoredFile.readAllOrNone(manifest)).order(ByteOrder.LITTLE_ENDIAN);
        for (int block = 0; block < bytes.limit(); block += BLOCK_BYTES) {
            int end = Math.min(bytes.limit(), block + BLOCK_BYTES);
            for (int at = block; at + HEADER_BYTES <= end; at += HEADER_BYTES + bytes.getChar(at + LENGTH_AT)) {
                if (Byte.toUnsignedInt(bytes.get(at + TYPE_AT)) > LAST_PLAIN_TYPE) {
                    throw new Damaged(manifest + " has a record of no known type at byte " + at);
                }
            }
        }
    }
}
