package ringwatch.serve.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import ringwatch.cluster.ledger.Archives;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.serve.shelf.Shelf;
import ringwatch.serve.shelf.Shelf.Mark;
import ringwatch.serve.shelf.Vault;

/** Adds blocks to an archive. A crash or a failed write at any line loses at most the block under way, and the next one takes its place. */
public final class ArchiveWriter {
    /** A reader has a whole file in memory. */
    public static final int SEGMENT_BYTES = 32 << 20;

    private static final String OWN_FOLDER = ". Each cluster needs a folder of its own, and so does a restored one";

    private final Shelf shelf;
    private final int segmentBytes;
    private final String idIfNew;
    private Label.Found found;
    private ReplicatedLog.@Nullable Entry last;
    private String segment = "";
    private long length;
    private long afterIndex;
    private boolean isCopy;
    private boolean isRemounted;

    /** Begins an archive on an empty shelf, and else goes on after the last sound block, under the key that it had. */
    public ArchiveWriter(Shelf shelf, Vault vault, String cluster, String idIfNew, int segmentBytes)
            throws IOException {
        this.shelf = shelf;
        this.segmentBytes = segmentBytes;
        this.idIfNew = idIfNew;
        if (shelf.list().isEmpty()) {
            shelf.claim(Mark.PLACE);
            shelf.claim(Mark.MOUNT);
            var _ = new Label(cluster, idIfNew, 0, 0).writeTo(shelf, vault);
        }
        try {
            found = Label.readFrom(shelf, vault);
        } catch (Vault.MissingKey e) {
            throw new IOException(
                    e.getMessage() + ". Either that file is out of date, or this is the archive of another cluster"
                            + OWN_FOLDER,
                    e);
        }
        if (!found.label().cluster().equals(cluster)) {
            throw new IOException(shelf.where() + " is the archive of another cluster, "
                    + found.label().cluster() + OWN_FOLDER);
        }
        isCopy = !shelf.isClaimed(Mark.PLACE);
        isRemounted = !shelf.isClaimed(Mark.MOUNT);
        findEnd(Segment.namesOn(shelf));
    }

    /** Creates the shelf if need be, and keeps other archivers out. */
    public static Closeable lock(Shelf shelf) throws IOException {
        if (!shelf.prepare() && !shelf.list().contains(Label.FILE)) {
            throw new IOException(
                    shelf.where() + " is neither empty nor an archive. Give each archive a folder of its own");
        }
        return shelf.lock();
    }

    /** Goes on under this vault's key, and tells whether that is news. What it has stays as it is, and it never goes back to plain. */
    public boolean encryptUnder(Vault vault) throws IOException {
        if (!vault.encrypts() || Objects.equals(vault.key(), found.vault().key())) {
            return false;
        }
        long plainThrough = isEncrypted() || last == null ? found.label().plainThrough() : last.index();
        found = new Label(cluster(), id(), found.label().lastIndex(), plainThrough).writeTo(shelf, vault);
        return true;
    }

    public boolean isEncrypted() {
        return found.vault().encrypts();
    }

    String cluster() {
        return found.label().cluster();
    }

    String id() {
        return found.label().id();
    }

    /** Whether its id may still be that of an archive which it was copied from. It takes one of its own when it next vouches. */
    boolean isCopy() {
        return isCopy;
    }

    /** Whether nothing tells if it is the original or a clone of its volume. It forgets that when it next vouches. */
    boolean mayBeClone() {
        return isRemounted && !isCopy;
    }

    /** The cluster has heard this of the id. If that is more than this label vouches for, another folder has the id too. */
    void compareWith(Archives.Archive reported) {
        isCopy |= reported.throughIndex()
                > Math.max(reported.afterIndex(), found.label().lastIndex() - 1);
    }

    /** Null until it has one. */
    ReplicatedLog.@Nullable Entry last() {
        return last;
    }

    /** {@code startIndex} counts only for the archive's first block. */
    void append(long startIndex, List<ReplicatedLog.Entry> entries, List<Block.Cited> chunks) throws IOException {
        var block = last == null
                ? new Block(startIndex, 0, entries, chunks)
                : new Block(last.index(), Block.fingerprintOf(last), entries, chunks);
        if (last == null || length >= segmentBytes) {
            begin(Segment.nameAfter(block.afterIndex()));
        }
        var bytes = Segment.encode(block, segment, found.vault());
        shelf.append(segment, length, bytes);
        length += bytes.length;
        last = entries.getLast();
    }

    /** What to tell the cluster. The label says it first, so that a later loss of those entries does not pass for a torn end. */
    Archives.Note vouch() throws IOException {
        if (isCopy) {
            var id = UUID.nameUUIDFromBytes((idIfNew + id()).getBytes(UTF_8)).toString();
            relabel(id, last == null ? 0 : last.index());
            shelf.claim(Mark.PLACE);
            isCopy = false;
        }
        if (isRemounted) {
            shelf.claim(Mark.MOUNT);
            isRemounted = false;
        }
        if (last == null) {
            return new Archives.Note.Began(id());
        } else if (last.index() > found.label().lastIndex()) {
            relabel(id(), last.index());
        }
        // The last entry stays in the log, since the next page is known by it.
        return new Archives.Note.Reached(new Archives.Archive(
                id(), afterIndex, last.index() - 1, Envelope.open(last).wallMicros()));
    }

    private void relabel(String id, long lastIndex) throws IOException {
        found = new Label(
                        cluster(),
                        id,
                        Math.max(lastIndex, found.label().lastIndex()),
                        found.label().plainThrough())
                .writeTo(shelf, found.vault());
    }

    private void begin(String name) throws IOException {
        var names = Segment.namesOn(shelf);
        if (last == null) {
            for (var torn : names) {
                shelf.delete(torn);
            }
        }
        afterIndex = Segment.afterIndexOf(last == null || names.isEmpty() ? name : names.getFirst());
        segment = name;
        length = 0;
    }

    private void findEnd(List<String> names) throws IOException {
        if (!names.isEmpty()) {
            var newest = new Segment(shelf, names.getLast(), found);
            last = newest.lastEntry();
            segment = newest.name;
            length = newest.soundBytes();
            afterIndex = Segment.afterIndexOf(names.getFirst());
            if (last == null && names.size() > 1) {
                var before = new Segment(shelf, names.get(names.size() - 2), found).lastEntry();
                last = before != null && before.index() == Segment.afterIndexOf(segment) ? before : null;
            }
        }
        if (last == null && (found.label().lastIndex() > 0 || names.size() > 1)) {
            throw Label.damaged(shelf, "its last entries are missing. Start a new archive, and then take a backup");
        } else if (last != null && last.index() >= found.label().lastIndex()) {
            // An archiver that was killed may have written the last block and not forced it.
            shelf.append(segment, length, new byte[0]);
        }
    }
}
