package ringwatch.store.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import ringwatch.base.files.StoredFile;
import ringwatch.base.files.Unreadable;
import ringwatch.store.Damaged;

/**
 * Notices that RocksDB's list of files was deleted or replaced by a copy. RocksDB only appends to it, so the store would seem sound until
 * its next start. Any thread may call.
 */
final class ManifestWatch {
    private static final int TAIL_BYTES = 64;
    private static final Comparator<String> BY_NUMBER =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    /** How far RocksDB has written. */
    private record End(Path file, long bytes) {
        Optional<ByteBuffer> tail() {
            var tail = ByteBuffer.allocate((int) Math.min(bytes, TAIL_BYTES));
            try (var stored = new StoredFile(file)) {
                stored.read(bytes - tail.capacity(), tail.capacity(), tail);
                return Optional.of(tail.flip());
            } catch (NoSuchFileException | Unreadable _) {
                return Optional.empty();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private @Nullable End seen;
    private Optional<ByteBuffer> seenTail = Optional.empty();

    /** Throws {@link Damaged} unless the file has what it had at the last look, and all that was written since. */
    synchronized void look(RocksDB db, Path folder) throws RocksDBException {
        var end = endOf(db, folder);
        var tail = end.tail();
        boolean hasChanged =
                seen != null && seen.file.equals(end.file) && !seen.tail().equals(seenTail);
        // RocksDB may just have begun another.
        if ((tail.isEmpty() || hasChanged) && endOf(db, folder).file.equals(end.file)) {
            throw new Damaged(end.file + " was deleted, overwritten or damaged while this node ran");
        }
        requireNamed(end.file, folder.resolve("CURRENT"));
        seen = end;
        seenTail = tail;
    }

    /** A start opens the manifest that this file names. RocksDB may just have begun a later one, whose number is higher. */
    private static void requireNamed(Path manifest, Path current) {
        var own = manifest.getFileName().toString();
        try {
            var named =
                    Files.notExists(current) ? "" : new String(StoredFile.readAllOrNone(current), ISO_8859_1).strip();
            if (!named.matches("MANIFEST-[0-9]+") || BY_NUMBER.compare(named, own) < 0) {
                throw new Damaged(current + " was deleted, overwritten or damaged while this node ran");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static End endOf(RocksDB db, Path folder) throws RocksDBException {
        var live = db.getLiveFiles(false);
        var name = live.files.stream()
                .filter(file -> file.startsWith("/MANIFEST-"))
                .findAny()
                .orElseThrow();
        return new End(folder.resolve(name.substring(1)), live.manifestFileSize);
    }
}
