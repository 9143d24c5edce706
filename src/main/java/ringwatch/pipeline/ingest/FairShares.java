package ringwatch.pipeline.ingest;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import ringwatch.base.loop.Nanos;

/**
 * Divides the work that the whole cluster does among its senders, max-min fairly. One node sees too few of a bank's transfers to judge
 * that. Owned by the front loop, but for {@link #sender}.
 */
final class FairShares {
    /** A stall must not shrink the shares at once, so the highest total fades slowly. */
    private static final long PEAK_MEMORY_NANOS = Nanos.seconds(2);

    /** Any cluster can carry the work of 500 transfers a second, so refusing those would not help. */
    static final double LEAST_RATE = 500.0 / Nanos.seconds(1);

    /** A sender can count on this part of its share, which keeps the queues short. Spare room may give it more. */
    private static final double ASSURED = 0.9;

    /** The total is not known until it has been reached, and may then prove so many times what it seemed. */
    private static final double MOST_GROWTH = 1.5;

    private static final double LEAST_FITTING_PART = 1.0 / 64;

    private final Map<String, Sender> senders = new ConcurrentHashMap<>();
    private double total;

    Sender sender(String name) {
        var known = senders.get(name);
        return known != null ? known : senders.computeIfAbsent(name, Sender::new);
    }

    /** What each has done at this node since the last call. */
    List<Load.Demand> takeDemands() {
        return senders.values().stream()
                .map(Sender::takeDemand)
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

    /** A search knows only its id's space, so the tokens that send in that space pay for it. */
    private void charge(String space, int work) {
        var payers = senders.values().stream().filter(sender -> sender.sendsIn(space)).toList();
        double all = payers.stream().mapToDouble(sender -> 1 + sender.given()).sorted().sum();
        payers.forEach(sender -> sender.charge(work * (1 + sender.given()) / all));
    }

    void endPeriod(long elapsedNanos) {
        var all = senders.values();
        double kept = Math.exp(-(double) elapsedNanos / ClusterLoad.MEMORY_NANOS);
        all.forEach(sender -> sender.fade(kept));
        all.removeIf(Sender::isIdle);
        if (all.isEmpty()) {
            return;
        }
        double[] wanted = all.stream().mapToDouble(it -> it.price * it.wanted()).sorted().toArray();
        double work = all.stream().mapToDouble(it -> it.price * it.given()).sorted().sum();
        double transfers = all.stream().mapToDouble(Sender::given).sorted().sum();
        total = Math.max(work, total * Math.exp(-(double) elapsedNanos / PEAK_MEMORY_NANOS));
        double leastTotal = LEAST_RATE * ClusterLoad.MEMORY_NANOS;
        // The largest sender is the first to be held back, so no share is more than it wants.
        double share = Math.min(waterLevel(wanted, Math.max(leastTotal, total)), Math.max(leastTotal, wanted[wanted.length - 1]));
        // Beside a sender that plainly causes the overload, those that want far less have the benefit of the doubt.
        double largest = all.stream().mapToDouble(it -> it.price * it.surelyWanted()).max().orElseThrow();
        double besideFlood = largest < total / 2 ? 0 : Math.min(largest / 2, waterLevel(wanted, MOST_GROWTH * total));
        for (var sender : all) {
            double assured = ASSURED * share / sender.price;
            // With requests to spare, or chance would often put a sender of large ones within its share.
            sender.spare = Math.max(
                    assured - sender.wanted() - 2 * sender.lastRequestSize,
                    besideFlood / sender.price - sender.steadilyWanted() - sender.lastRequestSize);
            sender.fittingPart = sender.spare > 0 ? 1 : Math.clamp(assured / sender.wanted(), LEAST_FITTING_PART, 1);
            sender.isBesideFlood = besideFlood > 0;
            sender.isAhead = sender.price * sender.given() > share;
            double others = transfers - sender.given();
            sender.weight = others < 1 ? 1 : sender.price * others / (work - sender.price * sender.given());
        }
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
