package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.Folders;
import ringwatch.base.files.Unreadable;

/**
 * An archive or an absent node may hold the log for days, in which nothing reads it. This reads its old segments in turn, so that
 * damage is mended while the other members' copies are sound. It never stops the node, whose vote and newer entries the log may
 * need. Owned by the keeper's thread.
 */
final class LogScrub {
    private static final Duration BETWEEN_SEGMENTS = Duration.ofSeconds(5);

    /** A log that nothing holds is trimmed sooner, and costs no reads. */
    private static final Duration LEAST_AGE = Duration.ofMinutes(15);

    private final Context context;
    private final MemberLinks peers;
    private final Stopwatch sinceLast = new Stopwatch();
    private volatile IntSupplier formatInForce = () -> 0;
    private long readThrough = -1;
    private @Nullable SegmentFetch fetch;

    LogScrub(Context context, MemberLinks peers) {
        this.context = context;
        this.peers = peers;
    }

    /** From any thread. */
    void useFormat(IntSupplier inForce) {
        formatInForce = inForce;
    }

    void step(Replica running) {
        try {
            if (fetch != null) {
                mend(running, fetch);
            } else if (sinceLast.passed(BETWEEN_SEGMENTS)) {
                sinceLast.reset();
                verifyNext(running.log().getSnapshotIndex(), running.log().getLastCommittedIndex());
            }
        } catch (IOException e) {
            fetch = null;
            context.logger().error("The scrub of the log failed, and tries again in its next pass: {}", e.toString());
        }
    }

    /** Ratis may cut what is not committed. */
    private void verifyNext(long trimmed, long committed) throws IOException {
        var next = Segment.allIn(context.folder()).stream()
                .filter(segment -> segment.last() > Math.max(readThrough, trimmed))
                .findFirst()
                .filter(segment -> segment.last() <= committed && isOld(segment));
        readThrough = next.map(Segment::last).orElse(-1L);
        if (next.isPresent()) {
            verify(next.get());
        }
    }

    private static boolean isOld(Segment segment) {
        long ageMillis = System.currentTimeMillis() - segment.file().toFile().lastModified();
        return Math.abs(ageMillis) >= LEAST_AGE.toMillis();
    }

    private void verify(Segment segment) throws IOException {
        try {
            var _ = segment.read();
        } catch (NoSuchFileException _) {
            // It was trimmed meanwhile.
        } catch (Inspection.Damage | Unreadable damage) {
            fetch = formatInForce.getAsInt() >= 5 ? new SegmentFetch(segment, peers) : null;
            context.logger()
                    .error(
                            "The log is damaged: {}. {}",
                            damage.getMessage(),
                            fetch != null
                                    ? "Fetching that segment from the other members"
                                    : "Restart this node while all other members run, or finish the upgrade");
        }
    }

    private void mend(Replica running, SegmentFetch begun) throws IOException {
        var others = running.seating().current().stream()
                .filter(seat -> seat.node() != context.node())
                .toList();
        if (!begun.step(running, others)) {
            return;
        }
        fetch = null;
        var segment = begun.segment;
        if (segment.last() <= running.log().getSnapshotIndex()) {
            return;
        } else if (!begun.isWhole()) {
            throw new IOException("No member in reach has the entries of " + segment.file());
        }
        segment.replace(
                begun.entries(), Folders.create(context.folder().incoming()).resolve("segment"));
        context.logger().warn("Mended {} with the other members' entries", segment.file());
    }
}
