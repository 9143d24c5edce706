package ringwatch.serve.archive;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.serve.shelf.Shelf;
import ringwatch.serve.shelf.Vault;

/** Reads an archive's blocks in order, from the file that has a backup's last entry. The archive may still be growing. */
public final class ArchiveReader {
    private final Shelf shelf;
    private final Label.Found found;
    private final Label label;
    private final ReadAhead unread;
    private @Nullable Segment segment;
    private ReplicatedLog.@Nullable Entry last;

    public ArchiveReader(Shelf shelf, Vault keys, String cluster, long backupIndex) throws IOException {
        this.shelf = shelf;
        found = Label.readFrom(shelf, keys);
        label = found.label();
        if (!label.cluster().equals(cluster)) {
            throw otherHistory("it is of cluster " + label.cluster() + ", and the backup of cluster " + cluster);
        }
        var names = Segment.namesFrom(shelf, backupIndex);
        if (!names.isEmpty() && Segment.afterIndexOf(names.getFirst()) >= backupIndex) {
            throw gap("it begins after entry " + Segment.afterIndexOf(names.getFirst())
                    + " of the log, and the backup ends at entry " + backupIndex + ". It needs a later backup");
        }
        unread = new ReadAhead(shelf, names);
    }

    /** Reads only the label, and fails unless these keys open it. */
    public static boolean isEncrypted(Shelf shelf, Vault keys) throws IOException {
        return Label.readFrom(shelf, keys).vault().encrypts();
    }

    /** Null after the last. Throws if the next is missing, damaged or of another history. */
    public @Nullable Block next() throws IOException {
        var before = segment;
        var block = before == null ? null : before.next();
        if (block == null && unread.hasNext()) {
            var file = unread.next();
            var name = file.name();
            if (before != null && readThrough() != Segment.afterIndexOf(name)) {
                throw lacks(Segment.afterIndexOf(name));
            }
            segment = new Segment(shelf, name, file.content(), found);
            return next();
        } else if (block == null) {
            if (label.lastIndex() > readThrough()) {
                throw lacks(label.lastIndex());
            }
            return null;
        } else if (last != null && block.previous() != Block.fingerprintOf(last)) {
            throw otherHistory("what follows entry " + last.index() + " does not continue it");
        }
        last = block.entries().getLast();
        return block;
    }

    public IOException otherHistory(String how) {
        return new IOException("The archive " + shelf.where() + " is of another history: " + how);
    }

    public IOException gap(String how) {
        return new IOException("The archive " + shelf.where() + " has a gap: " + how);
    }

    private long readThrough() {
        if (last != null) {
            return last.index();
        }
        return segment == null ? 0 : Segment.afterIndexOf(segment.name);
    }

    private IOException lacks(long throughIndex) {
        if (segment != null && !segment.isAtEnd()) {
            return Label.damaged(shelf, segment.name + " fails its checksum after byte " + segment.soundBytes());
        }
        return gap("no file has the entries after " + readThrough() + " and through " + throughIndex);
    }
}
