package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import ringwatch.base.files.Folders;
import ringwatch.base.files.StoredFile;
import ringwatch.base.files.Uncached;
import ringwatch.base.files.Unreadable;

/** One of Ratis's files of entries, and the indexes that its name gives. */
record Segment(Path file, long first, long last) {
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
    static final long OPEN = Long.MAX_VALUE;

    /** Damage within one closed segment, or the lack of some, which then count as one. */
    static final class Rot extends Inspection.Damage {
        final transient Segment segment;

        Rot(Segment segment, String what) {
            super(segment.file, what);
            this.segment = segment;
        }
    }

    /** A closed one in the same folder. */
    Segment sibling(long from, long through) {
        return new Segment(file.resolveSibling("log_" + from + "-" + through), from, through);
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
        return allIn(folder).stream().filter(segment -> segment.covers(index)).toList();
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

    /** By index, the sound entries before the first damage and after the last. */
    NavigableMap<Long, LogEntryProto> salvage() throws IOException {
        var bytes = Files.notExists(file) ? new byte[0] : StoredFile.readAllOrNone(file);
        var head = SegmentContent.of(bytes);
        var sound = new ArrayList<>(head.entries());
        if (head.torn()) {
            sound.addAll(SegmentContent.tail(bytes, head.goodBytes(), this::covers));
        }
        var entries = new TreeMap<Long, LogEntryProto>();
        for (var each : sound) {
            var entry = LogEntryProto.parseFrom(each);
            entries.put(entry.getIndex(), entry);
        }
        return entries.subMap(first, true, last, true);
    }

    private boolean covers(long index) {
        return first <= index && index <= last;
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
