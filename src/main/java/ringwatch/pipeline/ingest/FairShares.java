package ringwatch.pipeline.ingest;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import ringwatch.base.loop.Nanos;

/**
 * Divides the work that the whole cluster does among its senders, max-min fairly. One node sees too few of a bank's transfers to judge
 * that. Owned by the front loop, but for {@link #sender} and {@link #isWithin}.
 */
final class FairShares {
    private static final long MEMORY_NANOS = Nanos.millis(400);

    /** Prices are also remembered for so many times as long. */
    private static final int LONG_MEMORIES = 10;

    /** A stall must not shrink the shares at once, so the highest total fades slowly. */
    private static final long PEAK_MEMORY_NANOS = Nanos.seconds(2);

    /** A sender can count on its share less this part, which keeps the queues short. Spare room may give it as much above. */
    private static final double MARGIN = 0.1;

    /** Any cluster can carry the work of 500 transfers a second, so refusing those would not help. */
    static final double LEAST_PER_SECOND = 500;

    private static final double LEAST_TOTAL = LEAST_PER_SECOND * MEMORY_NANOS / Nanos.seconds(1);

    /** The total is not known until it has been reached, and may then prove so many times what it seemed. */
    private static final double MOST_GROWTH = 1.5;

    /** No report has told yet of the head of a flood, so that counts so many times. */
    private static final int UNREPORTED_WEIGHT = 4;

    /** So many more than its share allows can come together. */
    private static final int REQUESTS_BY_CHANCE = 3;

    private static final double LEAST_FITTING_PART = 1.0 / 64;

    /** In a flood the senders want over so many times the highest total, of so long that no stall or cut makes one. */
    private static final double FLOOD = 1.25;

    private static final long FLOOD_MEMORY_NANOS = Nanos.seconds(20);

    private final Map<String, Sender> senders = new ConcurrentHashMap<>();
    private double total;
    private double highestTotal;
    private boolean isFlooded;
    private volatile double sparedBelow = LEAST_TOTAL;

    private volatile double sparedIfBystander;

    /** While a costly sender is held back, the total says little of what the others could have. */
    private volatile double sparedIfCheap;

    Sender sender(String name) {
        var known = senders.get(name);
        return known != null ? known : senders.computeIfAbsent(name, Sender::new);
    }

    /** Whether all that it sends fits its share, with two more requests. Else chance would often say so of a sender of large ones. A bystander has the benefit of the doubt. */
    boolean isWithin(Sender sender) {
        int unreported = sender.offered.get();
        double butForChance = sender.recentlyOffered + unreported - REQUESTS_BY_CHANCE * sender.lastRequestSize;
        if (sender.isBystander && sender.price * butForChance < sparedIfBystander) {
            return true;
        }
        double offered = Math.max(sender.recentlyOffered + unreported, UNREPORTED_WEIGHT * unreported);
        return sender.price * (offered + 2 * sender.lastRequestSize)
                < (sender.isCheap ? Math.max(sparedBelow, sparedIfCheap) : sparedBelow);
    }

    /** Whether much must be refused however wide the limits are. */
    boolean isFlooded() {
        return isFlooded;
    }

    /** What each has done at this node since the last call. */
    List<Load.Demand> takeDemands() {
        return senders.values().stream()
                .map(sender -> sender.takeDemand((int) (MEMORY_NANOS / Admission.PERIOD_NANOS)))
                .filter(demand -> demand.offered() + demand.given() + demand.searched() > 0)
                .sorted(Comparator.comparing(Load.Demand::sender))
                .toList();
    }

    void hear(List<Load.Demand> demands) {
        demands.forEach(demand -> sender(demand.sender()).add(demand));
        demands.stream()
                .filter(demand -> demand.searched() > 0)
                .forEach(demand -> charge(demand.sender(), demand.searched()));
    }

    /** A search knows only its id's space, and an admin's token sends in any. So each token pays for its part of that space. */
    private void charge(String space, int work) {
        var payers = senders.values().stream()
                .filter(sender -> sender.sentIn(space) > 0)
                .toList();
        double all = payers.stream()
                .mapToDouble(sender -> sender.sentIn(space))
                .sorted()
                .sum();
        payers.forEach(sender -> sender.charge(work * (sender.sentIn(space) / all)));
    }

    void endPeriod(long elapsedNanos) {
        var all = senders.values();
        double kept = Math.exp(-(double) elapsedNanos / MEMORY_NANOS);
        all.forEach(sender -> sender.fade(kept, Math.pow(kept, 1.0 / LONG_MEMORIES)));
        all.removeIf(Sender::isIdle);
        if (all.isEmpty()) {
            return;
        }
        double[] given = all.stream().mapToDouble(Sender::workGiven).sorted().toArray();
        double[] wanted = all.stream().mapToDouble(Sender::workWanted).sorted().toArray();
        double sum = Arrays.stream(given).sum();
        double transfers = all.stream().mapToDouble(Sender::given).sorted().sum();
        total = Math.max(sum, total * Math.exp(-(double) elapsedNanos / PEAK_MEMORY_NANOS));
        highestTotal = Math.max(sum, highestTotal * Math.exp(-(double) elapsedNanos / FLOOD_MEMORY_NANOS));
        isFlooded = Arrays.stream(wanted).sum() > FLOOD * highestTotal;
        double share = waterLevel(wanted, Math.max(LEAST_TOTAL, total));
        double highestPrice = all.stream()
                .filter(sender -> sender.workWanted() > share)
                .mapToDouble(sender -> sender.price)
                .max()
                .orElse(1);
        sparedIfCheap = MOST_GROWTH * total;
        double assured = (1 - MARGIN) * share;
        // What a sender wants is estimated from a sample, in which one large request can pass for a flood.
        double surelyWanted = all.stream()
                .mapToDouble(sender -> Math.min(sender.workWanted(), sender.price * sender.recentlyOffered))
                .max()
                .orElseThrow();
        sparedIfBystander = (1 + 2 * MARGIN) * share;
        for (var sender : all) {
            double twoRequests = 2 * sender.price * sender.lastRequestSize;
            sender.isBystander = sender.workOfferedForLong() + twoRequests < LONG_MEMORIES * share
                    && Math.max(total / 2, 2 * sender.workWanted()) < surelyWanted;
            sender.fittingPart = Math.clamp(assured / sender.workWanted(), LEAST_FITTING_PART, 1);
            double others = transfers - sender.given();
            sender.weight = others < 1 ? 1 : sender.price * others / (sum - sender.workGiven());
            sender.isCheap =
                    Sender.COSTLY * sender.price <= highestPrice && sender.workWanted() < wanted[wanted.length - 1] / 2;
            sender.isAhead = sender.workGiven() > (1 + MARGIN) * share;
        }
        // Nor is a sender over its share that asks for far less than another is given.
        double largest = given[given.length - 1];
        sparedBelow = Math.max(assured, Math.min(largest / 2, waterLevel(wanted, MOST_GROWTH * total)));
        // The largest sender is not spared, since it is the first to be held back.
        sparedBelow = Math.min(sparedBelow, Math.max(LEAST_TOTAL, (1 - MARGIN) * wanted[wanted.length - 1]));
    }

    /** The most that any gets if a total is divided equally, and what the small ones leave is divided again. */
    private static double waterLevel(double[] risingDemands, double total) {
        double left = total;
        for (int i = 0; i < risingDemands.length - 1; i++) {
            double part = left / (risingDemands.length - i);
            if (risingDemands[i] > part) {
                return part;
            }
            left -= risingDemands[i];
        }
        return left;
    }
}
