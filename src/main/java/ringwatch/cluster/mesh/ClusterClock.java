package ringwatch.cluster.mesh;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * The time of day by the median of the seats' wall clocks, so that no one or two wrong clocks can move it. Stamps never go
 * back, so a single wrong reading would last for as long as it was ahead. Any thread may call.
 */
public final class ClusterClock {
    /** A member read its clock at some moment between these two of this node's. */
    private record Reading(int member, long wallMicros, long askedNanos, long answeredNanos) {}

    private final int self;
    private final LongSupplier wallMicros;
    private final Supplier<List<Integer>> seats;

    /** By seat. One that has moved keeps its last holder's reading until the new one is heard, or two wrong clocks could be most. */
    private final Map<Integer, Reading> readings = new ConcurrentHashMap<>();

    public ClusterClock(int self, LongSupplier wallMicros, Supplier<List<Integer>> seats) {
        this.self = self;
        this.wallMicros = wallMicros;
        this.seats = seats;
    }

    /** What this node tells the others. */
    public long ownMicros() {
        return wallMicros.getAsLong();
    }

    public void hear(int member, long itsWallMicros, long askedNanos, long answeredNanos) {
        int seat = seats.get().indexOf(member);
        if (seat >= 0) {
            readings.put(seat, new Reading(member, itsWallMicros, askedNanos, answeredNanos));
            readings.entrySet().removeIf(old -> old.getKey() != seat && old.getValue().member == member);
        }
    }

    /** The median is known only to within a round trip. This node's own clock stands wherever it could be the median. */
    public long nowMicros(long nowNanos) {
        long own = ownMicros();
        long earliest = median(own, read -> read.wallMicros + NANOSECONDS.toMicros(nowNanos - read.answeredNanos));
        long latest = median(own, read -> read.wallMicros + NANOSECONDS.toMicros(nowNanos - read.askedNanos));
        // A reading may be replaced between the two, so they can cross.
        return Math.min(Math.max(own, earliest), latest);
    }

    /** Of two in the middle it takes the earlier, since that mistake passes. */
    private long median(long own, ToLongFunction<Reading> time) {
        var others =
                readings.values().stream().filter(read -> read.member != self).mapToLong(time);
        long[] times = LongStream.concat(LongStream.of(own), others).toArray();
        Arrays.sort(times);
        return times[(times.length - 1) / 2];
    }
}
