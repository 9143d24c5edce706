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
 * capacity. Owned by the front loop, but for {@link #sender}.
 */
final class FairShares {
    private static final long MEMORY_NANOS = Nanos.seconds(1);

    /** The largest of several equal senders is ahead by chance, so the share is this part of what it is given. */
    private static final double OF_LARGEST = 0.9;

    /** The same while there is no time to go from one sender to the next. */
    private static final double OF_LARGEST_IN_HASTE = 0.5;

    /** Many small senders could grow at once. So the shares add up to no more than this many times what is decided in time. */
    private static final double MOST_GROWTH = 1.5;

    /**
     * So many transfers a second are shared out whatever is decided. Any cluster can carry them, so a queue beside them has another
     * cause, such as hard searches or a flood, and refusing them would not shorten it.
     */
    private static final double LEAST_TOTAL = 500;

    private static final double PEAK_FADING = 0.2;
    private static final double AHEAD_FACTOR = 1.1;
    private static final double FORGOTTEN = 0.1;

    private final Map<String, Sender> senders = new ConcurrentHashMap<>();
    private double recentlyInTime;

    /** The timeouts with which an overload begins must not shrink the shares, so the highest figure fades slowly. */
    private double mostInTime;

    /** From any thread. */
    Sender sender(String name) {
        var known = senders.get(name);
        return known != null ? known : senders.computeIfAbsent(name, Sender::new);
    }

    int senders() {
        return senders.size();
    }

    /** How many this node has admitted since it last reported. */
    int unreported() {
        return senders.values().stream()
                .mapToInt(sender -> sender.admitted.get())
                .sum();
    }

    /** What each has offered to this node since the last call. */
    List<Load.Demand> takeDemands() {
        var demands = new ArrayList<Load.Demand>();
        for (var sender : senders.values()) {
            var demand = new Load.Demand(sender.name, sender.offered.getAndSet(0), sender.admitted.getAndSet(0));
            if (demand.offered() + demand.admitted() > 0) {
                demands.add(demand);
            }
        }
        demands.sort(Comparator.comparing(Load.Demand::sender));
        return demands;
    }

    void hear(Load load) {
        recentlyInTime += load.inTime();
        for (var demand : load.demands()) {
            var sender = sender(demand.sender());
            sender.recentlyOffered += demand.offered();
            sender.recentlyAdmitted += demand.admitted();
        }
    }

    void fade(long elapsedNanos) {
        double kept = Math.exp(-(double) elapsedNanos / (double) MEMORY_NANOS);
        mostInTime = Math.max(recentlyInTime, mostInTime * Math.pow(kept, PEAK_FADING));
        recentlyInTime *= kept;
        for (var sender : senders.values()) {
            sender.recentlyOffered *= kept;
            sender.recentlyAdmitted *= kept;
        }
        senders.values()
                .removeIf(sender -> sender.recentlyOffered < FORGOTTEN
                        && sender.offered.get() == 0
                        && sender.unfinished.get() == 0);
    }

    void divide(boolean inHaste) {
        var all = senders.values();
        double largest = all.stream()
                .mapToDouble(sender -> sender.recentlyAdmitted)
                .max()
                .orElse(0);
        double share =
                Math.min((inHaste ? OF_LARGEST_IN_HASTE : OF_LARGEST) * largest, waterLevel(MOST_GROWTH * mostInTime));
        double least = Math.min(LEAST_TOTAL, waterLevel(LEAST_TOTAL));
        double mean = all.stream()
                .filter(sender -> sender.recentlyOffered >= share)
                .mapToDouble(sender -> sender.recentlyAdmitted)
                .average()
                .orElse(0);
        for (var sender : all) {
            // The head of a flood is under way before any report tells of it.
            sender.share = sender.recentlyOffered < share || sender.recentlyOffered + sender.underWay.get() < least
                    ? Sender.Share.WITHIN
                    : sender.recentlyAdmitted > AHEAD_FACTOR * mean ? Sender.Share.AHEAD : Sender.Share.OVER;
        }
    }

    /** The most that any sender gets if so much is divided equally, and what the small ones leave is divided again. */
    private double waterLevel(double total) {
        double[] offers = senders.values().stream()
                .mapToDouble(sender -> sender.recentlyOffered)
                .sorted()
                .toArray();
        double left = total;
        for (int i = 0; i < offers.length; i++) {
            double part = left / (offers.length - i);
            if (offers[i] > part) {
                return part;
            }
            left -= offers[i];
        }
        return Double.POSITIVE_INFINITY;
    }
}
