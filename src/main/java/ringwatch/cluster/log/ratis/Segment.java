package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.Folders;
import ringwatch.base.files.StoredFile;
import ringwatch.base.files.Uncached;
import ringwatch.base.files.Unreadable;

/** One of Ratis's files of entries, and the indexes that its name gives. */
record Segment(Path file, long first, long last) {
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
    static final long OPEN = Long.MAX_VALUE;

    /** Damage within one closed segment. */
    static final class Rot extends Inspection.Damage {
        final transient Segment segment;

        Rot(Segment segment, String what) {
            super(segment.file, what);
            this.segment = segment;
        }
    }

    static List<Segment> allIn(LogFolder folder) throws IOException {
        var segments = new ArrayList<Segment>();
        for (var file : LogFolder.list(folder.segments())) {
            var name = NAME.matcher(file.getFileName().toString());
            if (name.matches()) {
                segments.add(
                        name.group(1) != null
                                ? new Segment(file, Long.parseLong(name.group(1)), OPEN)
                                : new Segment(file, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
            }
        }
        segments.sort(Comparator.comparingLong(Segment::first).thenComparingLong(Segment::last));
        return segments;
    }

    static List<Segment> holding(LogFolder folder, long index) throws IOException {
        return allIn(folder).stream()
                .filter(segment -> segment.first <= index && index <= segment.last)
                .toList();
    }

    /** A closed one is read from the device, since a cached copy hides a rotten block, and must be whole. */
    SegmentContent read() throws IOException {
        if (last == OPEN) {
            return SegmentContent.of(StoredFile.readAll(file));
        }
        try {
            var content = SegmentContent.of(Uncached.readAll(file));
            long end = first + content.entries().size() - 1;
            if (content.torn() || end != last) {
                throw new Rot(this, "fails its checksum after entry " + end);
            }
            return content;
        } catch (Unreadable e) {
            throw new Rot(this, "cannot be read: " + e.getCause());
        }
    }

    /**
     * Another member's entry at one of these indexes is the same as the lost one if it has one of these terms. A segment has one term,
     * and the leader that made the entry after it had all these in its log (Raft, section 5.3).
     */
    Set<Long> provenTerms(LogFolder folder) throws IOException {
        var own = StoredFile.readAllOrNone(file);
        var sound = new ArrayList<@Nullable ByteBuffer>();
        sound.add(SegmentContent.firstEntry(own));
        sound.add(SegmentContent.lastEntry(own));
        for (var next : holding(folder, last + 1)) {
            sound.add(SegmentContent.firstEntry(StoredFile.readAllOrNone(next.file)));
        }
        var terms = new HashSet<Long>();
        for (var bytes : sound) {
            var entry = bytes == null ? null : LogEntryProto.parseFrom(bytes);
            if (entry != null && entry.getIndex() >= first && entry.getIndex() <= last + 1) {
                terms.add(entry.getTerm());
            }
        }
        return terms;
    }

    /** Writes a closed one anew, in one durable step. Ratis opens such a file for each read, and needs no offset in it. */
    void replace(List<LogEntryProto> entries, Path draft) throws IOException {
        try {
            Folders.force(Files.write(draft, SegmentContent.encode(entries)));
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            Folders.force(Objects.requireNonNull(file.getParent()));
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Where the first segments above an index end that have so many bytes together, or {@link #OPEN} if the closed ones have fewer. */
    static long endAfter(LogFolder folder, long index, long bytes) throws IOException {
        long sum = 0;
        for (var segment : allIn(folder)) {
            sum += segment.last > index ? segment.file.toFile().length() : 0;
            if (sum >= bytes) {
                return segment.last;
            }
        }
        return OPEN;
    }
}
