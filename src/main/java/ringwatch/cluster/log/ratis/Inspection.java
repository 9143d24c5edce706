package ringwatch.cluster.log.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.config.ClusterConfig;

/**
 * Checks a member's files before Ratis opens them, since Ratis refuses to start on damage. What is left is an old disk or
 * an empty one, and the guard makes both safe.
 *
 * <p>The last segment is only cut back to its last good entry. A power cut may tear it on all five members at once, and
 * they must not all give up their logs for that.
 */
final class Inspection {
    private static final Logger LOG = LoggerFactory.getLogger(Inspection.class);
    private static final Pattern SEGMENT = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
    private static final long OPEN = Long.MAX_VALUE;

    private final LogFolder folder;

    /** A file's content is wrong, as opposed to out of reach. */
    static final class Damage extends IOException {
        Damage(Path file, String what) {
            super(file + " " + what);
        }
    }

    private record Segment(Path file, long first, long last) {}

    private Inspection(LogFolder folder) {
        this.folder = folder;
    }

    static void repair(LogFolder folder) throws IOException {
        try {
            new Inspection(folder).inspect();
        } catch (Damage damage) {
            LOG.error(
                    "The log is damaged: {}. Moving it to {}, and catching up from the other members",
                    damage.getMessage(),
                    folder.damaged());
            FileUtils.deleteFully(folder.damaged());
            Files.move(folder.group(), folder.damaged());
        }
    }

    private void inspect() throws IOException {
        FileUtils.deleteFully(folder.incoming());
        if (LogFolder.list(folder.segments()).isEmpty()) {
            FileUtils.deleteFully(folder.group());
            return;
        }
        checkTerm(folder.segments().resolve("raft-meta"));
        checkSeats(folder.segments().resolve("raft-meta.conf"));
        long trimmed = TrimPoint.newest(folder.trimPoints()).index();
        long needed = trimmed + 1;
        for (var segment : segments()) {
            if (segment.first() > needed) {
                throw new Damage(segment.file(), "does not follow entry " + (needed - 1));
            }
            long last = segment.last() <= trimmed ? segment.last() : check(segment);
            if (last <= trimmed) {
                Files.delete(segment.file());
            } else {
                needed = last + 1;
            }
        }
    }

    private static void checkTerm(Path file) throws IOException {
        var text = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
        var values = text.lines().filter(line -> !line.startsWith("#")).sorted().collect(Collectors.joining(" "));
        if (!values.matches("term=\\d{1,18} votedFor=\\d*")) {
            throw new Damage(file, "holds no term and vote");
        }
    }

    private static void checkSeats(Path file) throws IOException {
        if (!Files.exists(file)) {
            return;
        }
        try {
            var seats = LogEntryProto.parseFrom(Files.readAllBytes(file)).getConfigurationEntry();
            if (seats.getPeersCount() != ClusterConfig.LOG_SEATS) {
                throw new Damage(file, "does not name the members");
            }
        } catch (InvalidProtocolBufferException e) {
            throw new Damage(file, "is unreadable: " + e.getMessage());
        }
    }

    private List<Segment> segments() throws IOException {
        var segments = new ArrayList<Segment>();
        for (var file : LogFolder.list(folder.segments())) {
            var name = SEGMENT.matcher(file.getFileName().toString());
            if (name.matches()) {
                segments.add(
                        name.group(1) != null
                                ? new Segment(file, Long.parseLong(name.group(1)), OPEN)
                                : new Segment(file, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
            }
        }
        segments.sort(Comparator.comparingLong(Segment::first));
        return segments;
    }

    /** Reads a segment through its checksums, and returns the index of its last good entry. */
    private long check(Segment segment) throws IOException {
        var content = SegmentContent.of(Files.readAllBytes(segment.file()));
        long last = segment.first() + content.entries() - 1;
        if (segment.last() != OPEN && (content.torn() || last != segment.last())) {
            throw new Damage(segment.file(), "fails its checksum after entry " + last);
        }
        if (content.torn()) {
            LOG.warn(
                    "{} is torn after entry {}. Cutting it there, with a copy in {}",
                    segment.file(),
                    last,
                    folder.damaged());
            FileUtils.deleteFully(folder.damaged());
            Files.copy(
                    segment.file(),
                    Files.createDirectory(folder.damaged())
                            .resolve(segment.file().getFileName()));
            FileUtils.truncateFile(segment.file().toFile(), content.goodBytes());
        }
        return last;
    }
}
