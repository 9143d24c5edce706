package ringwatch.serve.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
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

    /** The oldest files may be deleted at any time. In a bucket, it looks for that once in so many blocks. */
    private static final int BLOCKS_PER_LOOK = 100;

    private static final String OWN_FOLDER = ". Each cluster needs a folder of its own, and so does a restored one";

    private final Shelf shelf;
    private final int segmentBytes;
    private final String idIfNew;
    private Label.Found found;
    private ReplicatedLog.@Nullable Entry last;
    private String segment = "";
    private long length;
    private long afterIndex;
    private long begun;

    /** It then begins a file, so that a later backup needs no block under the old key, which may be lost. */
    private boolean hasNewKey;

    private boolean isCopy;
    private boolean isRemounted;

    /** Begins an archive on an empty shelf, and else goes on after the last sound block, under the key that it had. */
    public ArchiveWriter(Shelf shelf, Vault vault, String cluster, String idIfNew, int segmentBytes)
            throws IOException {
        this.shelf = shelf;
        this.segmentBytes = shelf.canAppend() ? segmentBytes : 0;
        this.idIfNew = idIfNew;
        if (shelf.isEmpty()) {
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
        findEnd();
    }

    /** Creates the shelf if need be, and keeps other archivers out. */
    public static Closeable lock(Shelf shelf, Consumer<IOException> onLost) throws IOException {
        if (!shelf.prepare() && !Label.isOn(shelf)) {
            throw new IOException(
                    shelf.where() + " is neither empty nor an archive. Give each archive a folder of its own");
        }
        return shelf.lock(onLost);
    }

    /** Goes on under this vault's key, and tells whether that is news. What it has stays as it is, and it never goes back to plain. */
    public boolean encryptUnder(Vault vault) throws IOException {
        if (!vault.encrypts() || Objects.equals(vault.key(), found.vault().key())) {
            return false;
        }
        if (last != null && shelf.canAppend()) {
            // A block whose write failed may be whole, and the next file would repeat it.
            shelf.append(segment, length, new byte[0]);
        }
        long plainThrough = isEncrypted() || last == null ? found.label().plainThrough() : last.index();
        found = new Label(cluster(), id(), found.label().lastIndex(), plainThrough).writeTo(shelf, vault);
        hasNewKey = true;
        return true;
    }

    public boolean isEncrypted() {
        return found.vault().encrypts();
    }

    /** Whether each block is a file of its own. */
    boolean paysForEachBlock() {
        return !shelf.canAppend();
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
        if (last == null || length >= segmentBytes || hasNewKey) {
            begin(Segment.nameAfter(block.afterIndex()));
        }
        var bytes = Segment.encode(block, segment, found.vault());
        try {
            shelf.append(segment, length, bytes);
        } catch (FileAlreadyExistsException e) {
            // A write that was given up has arrived after all, or an archiver that has yet to learn that it was
            // replaced came first.
            findEnd();
            throw e;
        }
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
        if (last == null && shelf.canAppend()) {
            for (var torn : Segment.namesFrom(shelf, 0)) {
                shelf.delete(torn);
            }
        }
        if (last == null || shelf.canAppend() || ++begun % BLOCKS_PER_LOOK == 0) {
            afterIndex = Segment.afterIndexOf(Segment.oldestOn(shelf).orElse(name));
        }
        segment = name;
        length = 0;
        hasNewKey = false;
    }

    private void findEnd() throws IOException {
        var names = Segment.namesFrom(shelf, found.label().lastIndex());
        if (!names.isEmpty()) {
            var newest = new Segment(shelf, names.getLast(), found);
            long newestAfter = Segment.afterIndexOf(newest.name);
            var end = newest.lastEntry();
            var oldest = Segment.oldestOn(shelf).orElse(newest.name);
            if (end == null && !oldest.equals(newest.name)) {
                var before =
                        new Segment(shelf, Segment.namesFrom(shelf, newestAfter).getFirst(), found).lastEntry();
                if (before == null || before.index() != newestAfter) {
                    throw lacksItsEnd();
                }
                end = before;
            }
            if (end != null && newest.soundBytes() == 0 && !shelf.canAppend()) {
                shelf.delete(newest.name);
            }
            last = end;
            segment = newest.name;
            length = newest.soundBytes();
            afterIndex = Segment.afterIndexOf(oldest);
        }
        if (last == null && (found.label().lastIndex() > 0 || (!names.isEmpty() && !shelf.canAppend()))) {
            throw lacksItsEnd();
        } else if (last != null && last.index() >= found.label().lastIndex() && shelf.canAppend()) {
            // An archiver that was killed may have written the last block and not forced it.
            shelf.append(segment, length, new byte[0]);
        }
    }

    private IOException lacksItsEnd() {
        return Label.damaged(shelf, "its last entries are missing. Start a new archive, and then take a backup");
    }
}
