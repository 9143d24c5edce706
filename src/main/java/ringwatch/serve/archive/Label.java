package ringwatch.serve.archive;

import java.io.IOException;
import ringwatch.base.wire.Sealed;

/**
 * Says whose an archive is.
 *
 * @param lastIndex the files reach at least this far. What lies beyond may be torn, and the cluster still has it
 */
record Label(String cluster, String id, long lastIndex) {
    /** It sorts before the segments, so a copy of a growing archive has all that its label promises. */
    static final String FILE = "archive";

    private static final Sealed<Label> SEALED = new Sealed<>(Label.class, 1);

    static Label readFrom(Shelf shelf) throws IOException {
        if (!shelf.list().contains(FILE)) {
            throw new IOException(shelf.where() + " holds no archive: it has no file named " + FILE);
        }
        return SEALED.open(shelf.read(FILE)).orElseThrow(() -> damaged(shelf, FILE + " fails its checksum"));
    }

    static IOException damaged(Shelf shelf, String how) {
        return new IOException("The archive " + shelf.where() + " is damaged: " + how);
    }

    void writeTo(Shelf shelf) throws IOException {
        shelf.replace(FILE, SEALED.seal(this));
    }
}
