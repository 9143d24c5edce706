package ringwatch.backup;

import java.util.List;
import ringwatch.wire.Sealed;

/**
 * Written last, so that a backup without it is known to be unfinished.
 *
 * @param digests the SHA-256 of each shard's file
 */
record Manifest(String id, Snapshot snapshot, List<byte[]> digests) {
    /** Of the files and of the calls that fetch them. It rises with any change to the ledger's or the stores' bytes. */
    static final int FORMAT = 1;

    static final String FILE = "manifest";
    static final Sealed<Manifest> SEALED = new Sealed<>(Manifest.class, FORMAT);
}
