package ringwatch.serve.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import ringwatch.base.model.Since;
import ringwatch.base.wire.Sealed;
import ringwatch.serve.shelf.Shelf;
import ringwatch.serve.shelf.Vault;

/**
 * Says whose an archive is.
 *
 * @param lastIndex the files reach at least this far. What lies beyond may be torn, and the cluster still has it
 * @param plainThrough once the label is encrypted, no plain block may have a later entry
 */
record Label(
        String cluster, String id, long lastIndex, @Since(6) long plainThrough) {
    /** It sorts before the segments, so a copy of a growing archive has all that its label promises. */
    static final String FILE = "archive";

    private static final String PURPOSE = "the label of an archive";
    private static final Sealed<Label> SEALED = new Sealed<>(Label.class, 1);

    /** A label, and the vault that writes as it was written. */
    record Found(Label label, Vault vault) {
        boolean mayBePlain(Block block) {
            return !vault.encrypts() || block.entries().getLast().index() <= label.plainThrough;
        }
    }

    static Found readFrom(Shelf shelf, Vault keys) throws IOException {
        byte[] stored;
        try {
            stored = shelf.read(FILE);
        } catch (NoSuchFileException _) {
            // A missing folder has a message of its own.
            var _ = shelf.isEmpty();
            throw new IOException(shelf.where() + " holds no archive: it has no file named " + FILE);
        }
        var label = keys.unlock(stored, PURPOSE, nameOf(shelf))
                .flatMap(SEALED::open)
                .orElseThrow(() -> damaged(shelf, FILE + " fails its checksum"));
        return new Found(label, keys.thatOf(stored, nameOf(shelf)));
    }

    static boolean isOn(Shelf shelf) throws IOException {
        try {
            var _ = shelf.read(FILE);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    static String nameOf(Shelf shelf) {
        return "The archive " + shelf.where();
    }

    static IOException damaged(Shelf shelf, String how) {
        return new IOException(nameOf(shelf) + " is damaged: " + how);
    }

    Found writeTo(Shelf shelf, Vault vault) throws IOException {
        shelf.replace(FILE, vault.lock(SEALED.seal(this), PURPOSE));
        return new Found(this, vault);
    }
}
