package ringwatch.cluster.mesh;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Agreement;

/**
 * The time of day by the wall clocks of the log's members. It is the median of their fresh readings, and is <i>agreed</i> if three
 * of them lie close to it, which no two wrong clocks can bring about, and no other three agree on another time. While none is agreed, the last agreed time runs on by the
 * monotonic clock: that is good enough for dates, but nothing is stamped by it. One thread tells it, and any may ask.
 */
public final class ClusterClock {
    private static final int QUORUM = ClusterConfig.LOG_SEATS / 2 + 1;

    /** Longer than the gap between two pings, in the largest cluster too. */
    private static final long FRESH_NANOS = Nanos.seconds(2);

    public record Time(long micros, Agreement agreement) {}

    /** A member read its clock at some moment between these two of this node's. */
    private record Reading(long wallMicros, long askedNanos, long answeredNanos) {
        /** One that was asked for in the future answers an earlier start of this node. */
        boolean isFresh(long nowNanos) {
            return answeredNanos - askedNanos >= 0 && nowNanos - askedNanos <= FRESH_NANOS;
        }

        long earliestMicros(long nowNanos) {
            return wallMicros + NANOSECONDS.toMicros(nowNanos - answeredNanos);
        }

        long latestMicros(long nowNanos) {
            return wallMicros + NANOSECONDS.toMicros(nowNanos - askedNanos);
        }

        /** How far the clock is certainly ahead of a time, or behind it if that is negative. */
        long aheadOf(long micros, long nowNanos) {
            return Math.clamp(micros, earliestMicros(nowNanos), latestMicros(nowNanos)) - micros;
        }
    }

    private final LongSupplier wallMicros;
    private final Supplier<List<Integer>> seats;

    /** By member. A node that has a seat pings itself like the others. */
    private final Map<Integer, Reading> readings = new ConcurrentHashMap<>();

    private volatile @Nullable Reading lastAgreed;

    public ClusterClock(LongSupplier wallMicros, Supplier<List<Integer>> seats) {
        this.wallMicros = wallMicros;
        this.seats = seats;
    }

    /** What this node tells the others. */
    public long ownMicros() {
        return wallMicros.getAsLong();
    }

    public void hear(int member, long itsWallMicros, long askedNanos, long answeredNanos) {
        var reading = new Reading(itsWallMicros, askedNanos, answeredNanos);
        var members = seats.get();
        if (reading.isFresh(answeredNanos) && members.contains(member)) {
            var earlier = readings.get(member);
            if (earlier == null || !earlier.isFresh(answeredNanos)) {
                // It may be a successor, and one seat must never count twice: both its holders may share a site's wrong
                // time.
                readings.keySet().retainAll(members);
            }
            readings.put(member, reading);
            var time = read(answeredNanos);
            if (time.agreement == Agreement.AGREED) {
                lastAgreed = new Reading(time.micros, answeredNanos, answeredNanos);
            }
        }
    }

    /** The median is known only to within a round trip. This node's own clock stands wherever it could be the median. */
    public Time read(long nowNanos) {
        // A member that has just lost its seat stands in until its successor has been heard.
        var fresh = Stream.concat(seats.get().stream(), readings.keySet().stream())
                .distinct()
                .map(readings::get)
                .filter(Objects::nonNull)
                .filter(reading -> reading.isFresh(nowNanos))
                .limit(Math.max(ClusterConfig.LOG_SEATS, seats.get().size()))
                .toList();
        // Any three that agree include one of the two in the middle.
        long median = ranked(fresh, (fresh.size() - 1) / 2, nowNanos);
        long upper = ranked(fresh, fresh.size() / 2, nowNanos);
        boolean isAgreed = isAgreed(fresh, median, nowNanos);
        boolean isUpperAgreed = isAgreed(fresh, upper, nowNanos);
        boolean isSplit = isAgreed && isUpperAgreed && upper - median > 2 * Agreement.TOLERANCE_MICROS;
        if ((isAgreed || isUpperAgreed) && !isSplit) {
            return new Time(isAgreed ? median : upper, Agreement.AGREED);
        }
        var last = lastAgreed;
        return new Time(
                last == null ? median : last.earliestMicros(nowNanos),
                fresh.size() < QUORUM ? Agreement.UNHEARD : Agreement.DISPUTED);
    }

    /** How far each member's clock is ahead of the cluster's, for those with a fresh reading. */
    public Map<Integer, Long> offsetsMicros(long nowNanos) {
        long micros = read(nowNanos).micros;
        var offsets = new TreeMap<Integer, Long>();
        readings.forEach((member, reading) -> {
            if (reading.isFresh(nowNanos)) {
                offsets.put(member, reading.aheadOf(micros, nowNanos));
            }
        });
        return offsets;
    }

    private static boolean isAgreed(List<Reading> readings, long micros, long nowNanos) {
        return readings.stream()
                        .filter(reading -> Math.abs(reading.aheadOf(micros, nowNanos)) <= Agreement.TOLERANCE_MICROS)
                        .count()
                >= QUORUM;
    }

    /** The time of the clock that so many others are behind. */
    private long ranked(List<Reading> readings, int rank, long nowNanos) {
        return readings.isEmpty()
                ? ownMicros()
                : Math.clamp(
                        ownMicros(),
                        ranked(readings, rank, reading -> reading.earliestMicros(nowNanos)),
                        ranked(readings, rank, reading -> reading.latestMicros(nowNanos)));
    }

    private static long ranked(List<Reading> readings, int rank, ToLongFunction<Reading> time) {
        return readings.stream().mapToLong(time).sorted().toArray()[rank];
    }
}
