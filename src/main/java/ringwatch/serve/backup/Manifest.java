package ringwatch.serve.backup;

import java.util.List;
import ringwatch.base.wire.Sealed;
import ringwatch.pipeline.write.Checkpoint;

/**
 * Written last, so that a backup without it is known to be unfinished.
 *
 * @param digests the SHA-256 of each shard's file, or no bytes if that is encrypted, and then that of the lineage, if there is one
 */
record Manifest(String id, Snapshot snapshot, List<byte[]> digests) {
    /** Of the files, and of the calls that fetch them. */
    static final int FORMAT = Checkpoint.FORMAT;

    /** Of what a backup is read from first, since format 4. The earlier releases refuse it by this number. */
    static final int TAGGED = 7;

    static final String FILE = "manifest";
    static final Sealed<Manifest> SEALED = new Sealed<>(Manifest.class, TAGGED, FORMAT);
}
