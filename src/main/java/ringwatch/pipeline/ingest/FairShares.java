package ringwatch.pipeline.ingest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import ringwatch.base.loop.Nanos;

/**
 * Finds the senders that are within their max-min fair share of the whole cluster: those that offer less than the largest
 * sender is given. Refusing begins with that one, and as what it is given falls, reaches the next. So nobody has to know the
 * capacity. Owned by the front loop, but for {@link #sender} and {@link #isWithin}.
 */
final class FairShares {
    /**
     * So many transfers a second are shared out whatever is decided. Any cluster can carry them, so a queue beside them has another
     * cause, such as hard searches or a flood, and refusing them would not shorten it.
     */
    private static final double LEAST_PER_SECOND = 500;

    private static final long MEMORY_NANOS = Nanos.millis(400);
    private static final long USUAL_MEMORY_NANOS = Nanos.seconds(2);
    private static final long BYSTANDER_NANOS = Nanos.seconds(3);

    /** The largest of several equal senders is ahead by chance, so the share is this part of what it is given. */
    private static final double OF_LARGEST = 0.9;

    /** Going from one sender to the next is too slow when many grow at once. So the rest share no more than this many times what is decided in time. */
    private static final double MOST_GROWTH = 1.5;

    /** Those who are over their share get this much more or less of the window, if they have had nothing or twice the mean. */
    private static final double PART_SPREAD = 0.3;

    /** A sender is dear with so many unfinished hard searches, if they are also this share of what it has lately been given. */
    private static final int DEAR_CHECKS = 16;

    private static final double DEAR_SHARE = 0.1;
    private static final long DEAR_MEMORY_NANOS = Nanos.seconds(1);

    private static final double PEAK_FADING = 0.04;
    private static final double FORGOTTEN = 0.1;

    private final Map<String, Sender> senders = new ConcurrentHashMap<>();
    private volatile double share;
    private long bystandersUntilNanos;
    private double recentlyInTime;
    private int newlyOffered;

    /** The demands are averages, which lag by this factor while the offers rise. */
    private double rise = 1;

    /** The timeouts with which an overload begins must not shrink the shares, so the highest figure fades slowly. */
    private double mostInTime;

    Sender sender(String name) {
        var known = senders.get(name);
        return known != null ? known : senders.computeIfAbsent(name, Sender::new);
    }

    /** As of the last {@link #divide}. */
    boolean isWithin(Sender sender) {
        return !sender.isDear && (sender.isBystander || sender.demand() < share);
    }

    /** Whether some sender that is within its share has lately been let in. */
    boolean isSparingSome() {
        return senders.values().stream().anyMatch(sender -> sender.recentlyGiven > 0 && isWithin(sender));
    }

    int senders() {
        return senders.size();
    }

    /** How many were offered to this node since it last reported. */
    int unreported() {
        return senders.values().stream()
                .mapToInt(sender -> sender.offered.get())
                .sum();
    }

    /** What each has offered to this node since the last call. */
    List<Load.Demand> takeDemands() {
        var demands = new ArrayList<Load.Demand>();
        for (var sender : senders.values()) {
            var demand = new Load.Demand(sender.name, sender.offered.getAndSet(0), sender.given);
            sender.given = 0;
            if (demand.offered() + demand.given() > 0) {
                demands.add(demand);
            }
        }
        demands.sort(Comparator.comparing(Load.Demand::sender));
        return demands;
    }

    void hear(Load load) {
        recentlyInTime += load.inTime();
        newlyOffered += load.offered();
        for (var demand : load.demands()) {
            sender(demand.sender()).add(demand);
        }
    }

    void fade(long elapsedNanos, boolean isRationing) {
        double kept = Math.exp(-(double) elapsedNanos / (double) MEMORY_NANOS);
        double keptOfUsual = isRationing ? 1 : Math.exp(-(double) elapsedNanos / (double) USUAL_MEMORY_NANOS);
        double recentlyOffered = senders.values().stream()
                .mapToDouble(sender -> sender.recentlyOffered)
                .sum();
        rise = Math.max(1, newlyOffered / (1 + (1 - kept) * recentlyOffered));
        newlyOffered = 0;
        recentlyInTime *= kept;
        mostInTime = Math.max(recentlyInTime, mostInTime * Math.pow(kept, PEAK_FADING));
        senders.values().forEach(sender -> sender.fade(kept, keptOfUsual));
        senders.values().removeIf(sender -> sender.demand() < FORGOTTEN && sender.underWay.get() == 0);
    }

    /** Rationing leaves a dear sender few unfinished searches, so it stays dear for as long as that lasts and it has any. */
    void findDear(Map<String, Integer> hardChecks, boolean isRationing, long nowNanos) {
        for (var sender : senders.values()) {
            int hard = hardChecks.getOrDefault(sender.name, 0);
            sender.hardNanos = hard > 0 ? nowNanos : sender.hardNanos;
            sender.isDear = hard >= Math.max(DEAR_CHECKS, DEAR_SHARE * sender.recentlyGiven)
                    || (sender.isDear && isRationing && nowNanos - sender.hardNanos < DEAR_MEMORY_NANOS);
        }
    }

    /** Whether transfers of a dear sender have lately been let in. */
    boolean isGivingDear() {
        return senders.values().stream().anyMatch(sender -> sender.isDear && sender.recentlyGiven >= 1);
    }

    /** When rationing begins. The estimates take a moment, so if most of the growth is that of some senders, the others are spared at first. */
    void findBystanders(long nowNanos) {
        double lead = senders.values().stream()
                .mapToDouble(sender -> sender.hasGrown() ? sender.growth() : -sender.growth())
                .sum();
        if (lead > 0) {
            spareAll(nowNanos);
        }
    }

    /** For some seconds, and only until they grow. */
    private void spareAll(long nowNanos) {
        senders.values().forEach(sender -> sender.isBystander = true);
        bystandersUntilNanos = nowNanos + BYSTANDER_NANOS;
    }

    void divide(long nowNanos) {
        var all = senders.values();
        double[] demands = all.stream().mapToDouble(Sender::demand).sorted().toArray();
        double largest =
                all.stream().mapToDouble(sender -> sender.recentlyGiven).max().orElse(0);
        double least = Math.max(mostInTime / 2, LEAST_PER_SECOND * MEMORY_NANOS / Nanos.seconds(1));
        share = Math.max(
                Math.min(OF_LARGEST * largest, waterLevel(demands, demands.length - 1, MOST_GROWTH * mostInTime))
                        / rise,
                Math.min(least, waterLevel(demands, demands.length, least)));
        if (isGivingDear()) {
            spareAll(nowNanos);
        }
        all.forEach(sender -> sender.isBystander &= bystandersUntilNanos - nowNanos > 0 && !sender.hasGrown());
        double mean = all.stream()
                .filter(sender -> !isWithin(sender))
                .mapToDouble(sender -> sender.recentlyGiven)
                .average()
                .orElse(0);
        all.forEach(sender ->
                sender.windowPart = 1 + PART_SPREAD * Math.max(-1, 1 - sender.recentlyGiven / (mean + 1)));
    }

    /** The most that any of the first so many gets if a total is divided equally, and what the small ones leave is divided again. */
    private static double waterLevel(double[] risingDemands, int count, double total) {
        double left = total;
        for (int i = 0; i < count; i++) {
            double part = left / (count - i);
            if (risingDemands[i] > part) {
                return part;
            }
            left -= risingDemands[i];
        }
        return Double.POSITIVE_INFINITY;
    }
}
