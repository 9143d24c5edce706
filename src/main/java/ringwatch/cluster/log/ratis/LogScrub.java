package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * An archive or an absent node may hold the log for days, in which nothing reads it. This reads its old segments in turn, so that
 * damage is mended while the other members' copies are sound. A segment that a reader has failed on comes first. The log may need this
 * node's vote and newer entries, so it stops only if that reader cannot be helped. Owned by the keeper's thread.
 */
final class LogScrub {
    private static final Duration BETWEEN_SEGMENTS = Duration.ofSeconds(5);

    /** A log that nothing holds is trimmed sooner, and costs no reads. */
    private static final Duration LEAST_AGE = Duration.ofMinutes(15);

    private final Context context;
    private final MemberLinks peers;
    private final Stopwatch sinceLast = new Stopwatch();
    private long readThrough = -1;
    private OptionalLong verifiedFor = OptionalLong.empty();
    private @Nullable SegmentFetch fetch;

    LogScrub(Context context, MemberLinks peers) {
        this.context = context;
        this.peers = peers;
    }

    void step(Replica running) throws IOException {
        var wanted = context.reader().putOff();
        if (wanted.isPresent() && fetch == null && wanted.equals(verifiedFor)) {
            verifiedFor = OptionalLong.empty();
            context.reader().resume(running.log());
            return;
        }
        try {
            if (fetch != null) {
                mend(running, fetch);
            } else if (wanted.isPresent()) {
                verifiedFor = wanted;
                for (var segment : Segment.holding(context.folder(), wanted.getAsLong())) {
                    verify(running, segment);
                }
            } else if (sinceLast.passed(BETWEEN_SEGMENTS)) {
                sinceLast.reset();
                verifyNext(running);
            }
        } catch (IOException e) {
            fetch = null;
            context.logger().error("The scrub of the log failed, and tries again in its next pass: {}", e.toString());
        }
    }

    /** Ratis may cut what is not committed. */
    private void verifyNext(Replica running) throws IOException {
        long trimmed = running.log().getSnapshotIndex();
        long committed = running.log().getLastCommittedIndex();
        var next = Segment.allIn(context.folder()).stream()
                .filter(segment -> segment.last() > Math.max(readThrough, trimmed))
                .findFirst()
                .filter(segment -> segment.last() <= committed && isOld(segment));
        readThrough = next.map(Segment::last).orElse(-1L);
        if (next.isPresent()) {
            verify(running, next.get());
        }
    }

    private static boolean isOld(Segment segment) {
        long ageMillis = System.currentTimeMillis() - segment.file().toFile().lastModified();
        return Math.abs(ageMillis) >= LEAST_AGE.toMillis();
    }

    private void verify(Replica running, Segment segment) throws IOException {
        try {
            var _ = segment.read();
        } catch (NoSuchFileException _) {
            // It was trimmed meanwhile.
        } catch (Segment.Rot rot) {
            // Ratis has each entry's term in memory.
            fetch = new SegmentFetch(
                    context,
                    peers,
                    rot,
                    List.of(),
                    place -> place.equals(Place.of(running.log().getTermIndex(place.index()))));
        }
    }

    private void mend(Replica running, SegmentFetch begun) throws IOException {
        if (begun.segment.last() <= running.log().getSnapshotIndex()) {
            fetch = null;
            return;
        }
        begun.step(running.seating().current());
        if (begun.isWhole() || begun.isStuck()) {
            fetch = null;
            begun.store();
        }
    }
}
