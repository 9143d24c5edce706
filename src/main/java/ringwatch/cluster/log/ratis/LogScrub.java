package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;

/**
 * An archive or an absent node may hold the log for days, in which nothing reads it. This reads its old segments in turn, so that
 * damage is found while the other members' copies are sound. Owned by the keeper's thread.
 */
final class LogScrub {
    private static final Duration BETWEEN_SEGMENTS = Duration.ofSeconds(5);

    /** A log that nothing holds is trimmed sooner, and costs no reads. */
    private static final Duration LEAST_AGE = Duration.ofMinutes(15);

    private final LogFolder folder;
    private final Stopwatch sinceLast = new Stopwatch();
    private long readThrough = -1;

    LogScrub(LogFolder folder) {
        this.folder = folder;
    }

    /** Throws at damage, which stops the node and leaves the repair to {@link Inspection}. Ratis may cut what is not committed. */
    void step(long trimmed, long committed) throws IOException {
        if (!sinceLast.passed(BETWEEN_SEGMENTS)) {
            return;
        }
        sinceLast.reset();
        var next = Segment.allIn(folder).stream()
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

    private static void verify(Segment segment) throws IOException {
        try {
            var _ = segment.read();
        } catch (NoSuchFileException _) {
            // It was trimmed meanwhile.
        }
    }
}
