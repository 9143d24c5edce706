package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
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

    /** Where the entry starts that was read last. Its segment keeps its first index when it is closed. */
    private record Bookmark(long first, long offset, long index) {}

    private final LogFolder folder;
    private final Stopwatch sinceLook = new Stopwatch();
    private @Nullable Bookmark bookmark;
    private int misses;

    /** Where the closed segments end that were read to their ends, or that the start found. Only their names are looked at. */
    private long passedThrough = RaftLog.INVALID_LOG_INDEX;

    ReadBack(LogFolder folder) throws IOException {
        this.folder = folder;
        for (var segment : Segment.allIn(folder)) {
            if (segment.last() != Segment.OPEN) {
                passedThrough = segment.last();
            }
        }
    }

    /** Throws if the files lack entries that this member has synced. */
    void step(RaftLog log) throws IOException {
        if (!sinceLook.passed(BETWEEN_LOOKS)) {
            return;
        }
        sinceLook.reset();
        long synced = Math.min(log.getLastCommittedIndex(), log.getFlushIndex());
        long passedBefore = passedThrough;
        // A busy log may rename its newest file during every look, so one that gets further is no miss.
        misses = filesReach(log.getSnapshotIndex(), synced) || passedThrough > passedBefore ? 0 : misses + 1;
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
                if (end < index && segment.first() <= end + 1 && segment.last() > end) {
                    end = Math.max(end, reachOf(segment, index));
                }
            }
        } catch (IOException e) {
            // A file that is merely out of reach, as for lack of descriptors, shows nothing.
            return !(e instanceof NoSuchFileException || e instanceof Unreadable);
        }
        return end >= index;
    }

    private long reachOf(Segment segment, long committed) throws IOException {
        if (segment.last() <= passedThrough) {
            return segment.last();
        }
        long reach = readOn(segment, committed);
        passedThrough = reach == segment.last() ? reach : segment.first() - 1;
        return reach;
    }

    /**
     * Returns the last sound entry up to a committed one. Later ones may yet be cut. An old copy has zeros or nothing where entries are
     * missing. Anything else in a closed segment is rot, which {@link LogScrub} mends while the node runs.
     */
    private long readOn(Segment segment, long committed) throws IOException {
        var from = bookmark != null && bookmark.first == segment.first() && bookmark.index <= committed && misses == 0
                ? bookmark
                : new Bookmark(segment.first(), SegmentContent.HEADER_BYTES, segment.first());
        try (var file = new StoredFile(segment.file())) {
            var rest = new byte[(int) Math.max(0, file.size() - from.offset)];
            file.read(from.offset, rest.length, ByteBuffer.wrap(rest));
            var entries = SegmentContent.entriesFrom(rest, 0);
            int last = (int) Math.min(entries.size() - 1, committed - from.index);
            if (last >= 0) {
                long start = last == 0 ? 0 : SegmentContent.endOf(entries.get(last - 1));
                bookmark = new Bookmark(from.first, from.offset + start, from.index + last);
            }
            int stop = entries.isEmpty() ? 0 : SegmentContent.endOf(entries.getLast());
            boolean isRot = segment.last() <= committed && stop < rest.length && rest[stop] != 0;
            return isRot ? segment.last() : from.index + last;
        }
    }
}
