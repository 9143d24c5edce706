package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.files.StoredFile;
import ringwatch.base.files.Unreadable;

/**
 * Checks a member's files before Ratis opens them, since Ratis refuses to start on some damage and believes the rest. What is
 * left is an old disk or an empty one, and the guard makes both safe.
 *
 * <p>One cause may strike all five members at once, and they must not all give up their logs for it. So the small files, which a
 * full disk empties, are made anew. The last segment, which a power cut tears, is cut back to its last good entry. A file that
 * cannot be opened is no damage: the node stops, and nothing is changed.
 */
final class Inspection {
    private static final Logger LOG = LoggerFactory.getLogger(Inspection.class);

    private final LogFolder folder;
    private final List<Seat> known;
    private final TrimPoint trimPoint;

    /** Those with no entry above the trim point. */
    private final List<Segment> spent = new ArrayList<>();

    /** A file's content is wrong, as opposed to out of reach. */
    static class Damage extends IOException {
        Damage(Path file, String what) {
            super(file + " " + what);
        }
    }

    private Inspection(LogFolder folder, List<Seat> known) {
        this.folder = folder;
        this.known = known;
        trimPoint = new TrimPoint(folder.trimPoints());
    }

    /** Throws {@link Damage} or {@link Unreadable} for what the files themselves cannot make good. */
    static void run(LogFolder folder, List<Seat> known) throws IOException {
        new Inspection(folder, known).inspect();
    }

    private void inspect() throws IOException {
        if (LogFolder.list(folder.group()).isEmpty()) {
            return;
        }
        var trimmed = trimPoint.newest();
        if (LogFolder.list(folder.segments()).isEmpty()) {
            if (!trimmed.equals(Place.NOWHERE)) {
                throw new Damage(folder.segments(), "is empty");
            }
            return;
        }
        var segments = Segment.allIn(folder);
        var last = checkSegments(segments, trimmed);
        mendSeats(segments, trimmed);
        mendVote(last.term());
        FileUtils.deleteFully(folder.incoming());
        for (var segment : spent) {
            Files.delete(segment.file());
        }
    }

    /** Returns where the log ends. */
    private Place checkSegments(List<Segment> segments, Place trimmed) throws IOException {
        var end = trimmed;
        boolean endsOpen = false;
        for (var segment : segments) {
            if (segment.first() > end.index() + 1 && !endsOpen) {
                throw new Segment.Rot(segment.sibling(end.index() + 1, segment.first() - 1), "is missing");
            } else if (segment.first() > end.index() + 1 || (!end.equals(trimmed) && segment.first() <= end.index())) {
                throw new Damage(segment.file(), "does not follow entry " + end.index());
            }
            var last = segment.last() <= trimmed.index() ? trimmed : check(segment);
            if (last.index() > end.index()) {
                end = last;
                endsOpen = segment.last() == Segment.OPEN;
            } else {
                spent.add(segment);
            }
        }
        return end;
    }

    private void mendSeats(List<Segment> segments, Place trimmed) throws IOException {
        var file = new SeatsFile(folder);
        if (trimmed.equals(Place.NOWHERE)) {
            file.delete();
            return;
        }
        var seats = trimPoint.storedSeats(trimmed);
        if (seats.isEmpty()) {
            var plausible = file.readIfPlausible(known);
            seats = seatsInEntries(segments, trimmed).or(() -> plausible);
            trimPoint.store(trimmed, seats.orElseThrow(() -> new Damage(folder.group(), "does not name the members")));
        }
        file.write(trimmed, seats.orElseThrow());
    }

    /**
     * The last seats up to the trim point, or else the first after it. Those repeat the seats before them, or take the next step
     * of a move, in which they include them or have been promised.
     */
    private static Optional<RaftConfigurationProto> seatsInEntries(List<Segment> segments, Place trimmed)
            throws IOException {
        Optional<RaftConfigurationProto> found = Optional.empty();
        for (var segment : segments) {
            for (var bytes :
                    SegmentContent.of(StoredFile.readAll(segment.file())).entries()) {
                var entry = LogEntryProto.parseFrom(bytes);
                if (entry.getIndex() > trimmed.index() && found.isPresent()) {
                    return found;
                } else if (entry.hasConfigurationEntry()) {
                    found = Optional.of(entry.getConfigurationEntry());
                }
            }
        }
        return found;
    }

    /** A vote that is lost, or a term that is too low, is no worse than an old disk. */
    private void mendVote(long lastTerm) throws IOException {
        var file = VoteFile.in(folder.segments());
        if (!VoteFile.isSound(file)) {
            LOG.warn("{} holds no term and vote. Writing it anew, and keeping the log", file);
            VoteFile.write(file, RaftStorageMetadata.valueOf(lastTerm, null));
        }
    }

    /** Reads a segment through its checksums, and returns its last good entry. */
    private Place check(Segment segment) throws IOException {
        var content = segment.read();
        long last = segment.first() + content.entries().size() - 1;
        if (content.torn()) {
            LOG.warn(
                    "{} is torn after entry {}. Cutting it there, with a copy in {}",
                    segment.file(),
                    last,
                    folder.damaged().copyFile(segment.file()));
            FileUtils.truncateFile(segment.file().toFile(), content.goodBytes());
        }
        if (content.entries().isEmpty()) {
            return Place.NOWHERE;
        }
        var entry = LogEntryProto.parseFrom(content.entries().getLast());
        if (entry.getIndex() != last) {
            throw new Damage(segment.file(), "holds other entries than its name says");
        }
        return new Place(entry.getTerm(), last);
    }
}
