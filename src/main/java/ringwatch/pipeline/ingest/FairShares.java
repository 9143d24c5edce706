package ringwatch.pipeline.ingest;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

    /** When a flood begins the total is not known, and may prove twice what it seems. That doubt falls to the second in so long. */
    private static final double FIRST_DOUBT = 2;

    private static final double LAST_DOUBT = 1.25;
    private static final long DOUBT_NANOS = Nanos.seconds(4);

    /** A sender wants far less than another below this part. */
    private static final double FAR_LESS = 0.7;

    private static final double LEAST_FITTING_PART = 1.0 / 64;

    private final Map<String, Sender> senders = new ConcurrentHashMap<>();

    /** The work in each space of ids in this period. Charged report by report, it would cost a large cluster's front loops 6 percent. */
    private final Map<String, Long> searched = new TreeMap<>();

    private double total;
    private long floodNanos;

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
        for (var demand : demands) {
            sender(demand.sender()).add(demand);
            if (demand.searched() > 0) {
                searched.merge(demand.sender(), (long) demand.searched(), Long::sum);
            }
        }
    }

    /** A search knows only its id's space, so the tokens that send in that space pay for it. */
    private void charge(String space, long work) {
        var payers = senders.values().stream()
                .filter(sender -> sender.sendsIn(space))
                .toList();
        double all = payers.stream()
                .mapToDouble(sender -> 1 + sender.given())
                .sorted()
                .sum();
        payers.forEach(sender -> sender.charge((double) work * (1 + sender.given()) / all));
    }

    /** @param slack the multiple of the present total that there is room for */
    void endPeriod(long elapsedNanos, double slack) {
        searched.forEach(this::charge);
        searched.clear();
        var all = senders.values();
        double kept = Math.exp(-(double) elapsedNanos / ClusterLoad.MEMORY_NANOS);
        all.forEach(sender -> sender.fade(kept));
        all.removeIf(Sender::isIdle);
        if (all.isEmpty()) {
            return;
        }
        double[] wanted =
                all.stream().mapToDouble(it -> it.price * it.wanted()).sorted().toArray();
        double work =
                all.stream().mapToDouble(it -> it.price * it.given()).sorted().sum();
        double transfers = all.stream().mapToDouble(Sender::given).sorted().sum();
        total = Math.max(work, total * Math.exp(-(double) elapsedNanos / PEAK_MEMORY_NANOS));
        double leastTotal = LEAST_RATE * ClusterLoad.MEMORY_NANOS;
        // The largest sender is the first to be held back, so no share is more than it wants.
        double share = Math.min(
                waterLevel(wanted, Math.max(leastTotal, total)), Math.max(leastTotal, wanted[wanted.length - 1]));
        // Beside a sender that plainly causes the overload, those that want far less have the benefit of the doubt.
        var largest = all.stream()
                .max(Comparator.comparingDouble(Sender::surelyWantedWork).thenComparing(it -> it.name))
                .orElseThrow();
        // Resends can make any of many equal senders seem to want much, but not send a third of all.
        double sent = all.stream().mapToDouble(Sender::sentWork).sorted().sum();
        boolean isFlood = largest.surelyWantedWork() > total / 2 && largest.sentWork() > sent / 3;
        double farLess = isFlood ? FAR_LESS * largest.surelyWantedWork() : 0;
        floodNanos = Math.clamp(
                floodNanos + (isFlood && largest.surelyWantedWork() > total ? elapsedNanos : -elapsedNanos),
                0,
                DOUBT_NANOS);
        double shareAtMost = waterLevel(
                wanted, (FIRST_DOUBT + (LAST_DOUBT - FIRST_DOUBT) * (double) floodNanos / DOUBT_NANOS) * total);
        for (var sender : all) {
            // While a costly sender is held back, the total says little of what the others could have.
            boolean isCheap = Sender.COSTLY * sender.price <= largest.price;
            double besideFlood = Math.min(farLess, isCheap ? FIRST_DOUBT * total : shareAtMost);
            double assured = ASSURED * share / sender.price;
            // With requests to spare, or chance would often put a sender of large ones within its share.
            sender.spare = Math.max(
                    assured - sender.wanted() - 2 * sender.lastRequestSize,
                    besideFlood / sender.price - sender.steadilyWanted());
            sender.fittingPart =
                    sender.spare > 0 ? 1 : Math.clamp(slack * assured / sender.steadilyWanted(), LEAST_FITTING_PART, 1);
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
