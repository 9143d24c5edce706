package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.ratis.protocol.exceptions.RaftException;
import ringwatch.base.files.Folders;
import ringwatch.base.files.StoredFile;
import ringwatch.base.wire.Sealed;

/**
 * Keeps a node's newest {@link Landmark} across its starts. A former member's log is never refilled, so after a bad disk only
 * this tells that the seats have moved on. Any thread may call, and one stores.
 */
final class Witness {
    private static final Sealed<Landmark> SEALED = new Sealed<>(Landmark.class, 1);

    private final Path file;
    private volatile Landmark stored;
    private volatile Landmark newest;
    private volatile boolean isTold;

    /** A damaged file is a bad disk like any other, and is good again once its node has caught up. */
    Witness(Path file) throws IOException {
        this.file = file;
        stored = Files.notExists(file)
                ? Landmark.NONE
                : SEALED.open(StoredFile.readAllOrNone(file)).orElse(Landmark.NONE);
        newest = stored;
    }

    synchronized void see(Landmark seen) {
        if (!seen.place().isBelow(newest.place())) {
            newest = seen;
        }
        isTold = true;
    }

    /** Whether the node has said how far its own data reaches. That may be further than all in the log's folder. */
    boolean isTold() {
        return isTold;
    }

    Landmark newest() {
        return newest;
    }

    Landmark testify() throws RaftException {
        if (!isTold) {
            throw new RaftException("This node has not read its checkpoint yet");
        }
        return newest;
    }

    boolean isStored() {
        return stored.equals(newest);
    }

    void store() throws IOException {
        var next = newest;
        if (!next.equals(stored)) {
            LogFolder.replace(file, SEALED.seal(next));
            Folders.force(Objects.requireNonNull(file.getParent()));
            stored = next;
        }
    }
}
