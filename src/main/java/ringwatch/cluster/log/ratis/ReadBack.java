package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.StoredFile;
import ringwatch.base.files.Unreadable;

/**
 * Notices that a segment was deleted, or that the newest was replaced by a copy. Ratis would go on writing to the file that it has open,
 * and acknowledge what no start could find. So the newest entries are read back by name. Owned by the keeper's thread.
 */
final class ReadBack {
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

    /** One look may come just as Ratis renames or cuts a file. */
    private static final int MOST_MISSES = 3;

    /** Where the entry starts that was read last. */
    private record Bookmark(Path file, long offset, long index) {}

    private final LogFolder folder;
    private final Stopwatch sinceLook = new Stopwatch();
    private @Nullable Bookmark bookmark;
    private int misses;

    ReadBack(LogFolder folder) {
        this.folder = folder;
    }

    /** Throws if the files lack entries that this member has synced. */
    void step(RaftLog log) throws IOException {
        if (!sinceLook.passed(BETWEEN_LOOKS)) {
            return;
        }
        sinceLook.reset();
        long synced = Math.min(log.getLastCommittedIndex(), log.getFlushIndex());
        misses = filesReach(log.getSnapshotIndex(), synced) ? 0 : misses + 1;
        if (misses > MOST_MISSES) {
            throw new IOException(
                    "A file in " + folder.segments()
                            + " was deleted, overwritten or damaged while this node ran. Its next start catches up from the other nodes");
        }
    }

    private boolean filesReach(long trimmed, long index) {
        long end = trimmed;
        try {
            for (var segment : Segment.allIn(folder)) {
                if (end < index && segment.first() <= end + 1) {
                    end = Math.max(end, segment.last() < index ? segment.last() : readOn(segment, index));
                }
            }
        } catch (IOException e) {
            // A file that is merely out of reach, as for lack of descriptors, shows nothing.
            return !(e instanceof NoSuchFileException || e instanceof Unreadable);
        }
        return end >= index;
    }

    /** Returns the last sound entry up to a committed one. Later ones may yet be cut. */
    private long readOn(Segment segment, long committed) throws IOException {
        var from =
                bookmark != null && bookmark.file.equals(segment.file()) && bookmark.index <= committed && misses == 0
                        ? bookmark
                        : new Bookmark(segment.file(), SegmentContent.HEADER_BYTES, segment.first());
        try (var file = new StoredFile(from.file)) {
            var rest = new byte[(int) Math.max(0, file.size() - from.offset)];
            file.read(from.offset, rest.length, ByteBuffer.wrap(rest));
            var entries = SegmentContent.entriesFrom(rest, 0);
            int last = (int) Math.min(entries.size() - 1, committed - from.index);
            if (last >= 0) {
                long start = last == 0 ? 0 : SegmentContent.endOf(entries.get(last - 1));
                bookmark = new Bookmark(from.file, from.offset + start, from.index + last);
            }
            return from.index + last;
        }
    }
}
