package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.mesh.HardChecks;

/** What one sender has among the {@link HardSearches} of a node, whose lock guards it. */
final class SenderShare {
    /** Less than a queue must stand to put its sender over the quota. */
    private static final long BURST_NANOS = Nanos.millis(500);

    /** A sender is over its quota with this many hard searches, and until they have halved. */
    private static final int MOST_HARD = 1024;

    /** Or with this many that have been hard for so long that their alerts are at risk. */
    private static final int MOST_OLD = 64;

    /**
     * Or when its cheap level would take this long to empty, by what its last leases there took. A ring that is cheap to find waits
     * that long. The sender stays over until none is left, so that its larger searches get their turn.
     */
    private static final long MOST_CHEAP_NANOS = Nanos.millis(2500);

    /** The first leases of a burst share the cores with its other checks, and say too little about the rest. */
    private static final long JUDGED_AFTER_NANOS = Nanos.millis(600);

    private static final int TIMED_LEASES = 15;

    private static final int MOST_POSITIONS = 4 * MOST_HARD;
    private static final long OLD_NANOS = Nanos.seconds(2);

    /** One proof may end all of a sender's searches, so its prover gets as much as each of them, up to this many. */
    private static final int MOST_PROVER_WEIGHT = 16;

    /** At the cheap level alerts are due. There it gets as much as all the searches together, and once it has failed, so many times less. */
    private static final int CHEAP_STEPS_FOR_FAILED_PROVER = 8;

    private static final long MOST_PROVER_CREDIT_NANOS = Nanos.seconds(1);

    final String sender;
    final SequencedSet<HardSearch> claims = new LinkedHashSet<>();
    final List<HardSearch> leased = new ArrayList<>();

    /** For each level, those without a lease, oldest first. */
    final List<SequencedSet<HardSearch>> waiting;

    /** The cost of its steps so far. The sender that has had least goes next. */
    long servedNanos;

    /** What its prover may spend before its searches go on. Their steps earn it. */
    private long proverCreditNanos;

    @Nullable
    Prover prover;

    long lastHardNanos;
    private boolean overQuota;
    private int leasesWhileRefused;

    /** How long its last leases at the cheap level took, oldest first. */
    private final LongArrayList cheapLeaseNanos = new LongArrayList();

    private @Nullable HardSearch firstOfBurst;

    SenderShare(String sender, int levels) {
        this.sender = sender;
        this.waiting = Stream.<SequencedSet<HardSearch>>generate(LinkedHashSet::new)
                .limit(levels)
                .toList();
    }

    int leasedAt(int level) {
        int count = 0;
        for (var claim : leased) {
            count += claim.level == level ? 1 : 0;
        }
        return count;
    }

    /** Of the searches that can take a step, the one at the lowest level that has done least. */
    @Nullable
    HardSearch nextReady() {
        HardSearch least = null;
        for (var claim : leased) {
            if (claim.nextStep != null
                    && (least == null
                            || claim.level < least.level
                            || (claim.level == least.level && claim.work < least.work))) {
                least = claim;
            }
        }
        boolean largeMustWait = hasCheapQueue() || (prover != null && prover.isAsking() && isProversTurn());
        return least == null || (least.level != HardSearch.CHEAP && largeMustWait) ? null : least;
    }

    /** While it has, its larger searches rest and its prover gets only what it has earned, even between the steps of the others. */
    boolean hasCheapQueue() {
        return !waiting.get(HardSearch.CHEAP).isEmpty();
    }

    boolean isProversTurn() {
        return proverCreditNanos >= 0;
    }

    void onProverStepped(long costNanos) {
        proverCreditNanos -= costNanos;
    }

    void onSearchStepped(int level, long costNanos) {
        boolean hasFailed = prover != null && prover.hasFailed();
        long earned = level == HardSearch.CHEAP
                ? costNanos / (hasFailed ? CHEAP_STEPS_FOR_FAILED_PROVER : 1)
                : costNanos * (hasFailed ? 1 : Math.min(claims.size(), MOST_PROVER_WEIGHT));
        proverCreditNanos = Math.min(proverCreditNanos + earned, MOST_PROVER_CREDIT_NANOS);
    }

    /** The search has done much beside the ordinary checks, and has proved hard all the same. */
    void beginBurst(HardSearch claim) {
        firstOfBurst = claim;
    }

    /** Whether its other searches are likely to be hard too. If each used up an allowance first, they would fill the checks' loops. */
    boolean isInBurst(long nowNanos) {
        return firstOfBurst != null
                && nowNanos - firstOfBurst.hardSinceNanos < BURST_NANOS
                && claims.contains(firstOfBurst);
    }

    boolean hasHardSearches() {
        return !leased.isEmpty() || waiting.stream().anyMatch(level -> !level.isEmpty());
    }

    /** Whether its searches at this level must wait for its cheap ones. */
    boolean restsAt(int level) {
        return level != HardSearch.CHEAP && hasCheapQueue();
    }

    SenderShare orLessServed(@Nullable SenderShare other) {
        return other == null || servedNanos < other.servedNanos ? this : other;
    }

    /**
     * Starts the oldest search in a level's queue. But the cheap queue of a sender that is refused gets no longer, and may not
     * end in time for all. Then every other lease goes to the search that looks least likely to use it up. Looks can
     * deceive, so the oldest still get the rest.
     */
    void leaseNext(int level, long nowNanos) {
        var queue = waiting.get(level);
        var claim = level == HardSearch.CHEAP && overQuota && ++leasesWhileRefused % 2 == 0
                ? Collections.min(queue, likeliestToBeCheap())
                : queue.getFirst();
        queue.remove(claim);
        claim.leased = leased.add(claim);
        claim.nextStep = claim.startAfresh;
        claim.work = claim.chargedWork = 0;
        claim.leasedNanos = nowNanos;
    }

    /** By their looks. But an account counts against a search if another from there looked no larger, and has outgrown the cheap level. */
    private Comparator<HardSearch> likeliestToBeCheap() {
        var leastOutgrown = new HashMap<Long, Long>();
        for (var claim : claims) {
            if (claim.level > HardSearch.CHEAP) {
                claim.accounts().forEach(account -> leastOutgrown.merge(account, claim.looks(), Math::min));
            }
        }
        return Comparator.comparingLong((HardSearch waiter) -> waiter.accounts()
                        .filter(account -> leastOutgrown.getOrDefault(account, Long.MAX_VALUE) <= waiter.looks())
                        .count())
                .thenComparingLong(HardSearch::looks);
    }

    /** The search forgets its trails, and is the next at its level. */
    void takeBackLease(HardSearch claim, long nowNanos) {
        endLease(claim, nowNanos);
        waiting.get(claim.level).addFirst(claim);
    }

    /** Takes a hard search from its lease or its queue. */
    void endLease(HardSearch claim, long nowNanos) {
        if (claim.leased && claim.level == HardSearch.CHEAP) {
            cheapLeaseNanos.add(nowNanos - claim.leasedNanos);
            cheapLeaseNanos.removeElements(0, Math.max(0, cheapLeaseNanos.size() - TIMED_LEASES));
        }
        if (claim.leased) {
            leased.remove(claim);
        } else if (claim.isHard()) {
            waiting.get(claim.level).remove(claim);
        }
        claim.lostWork = Math.max(claim.lostWork, claim.work);
        claim.leased = false;
        claim.nextStep = null;
    }

    /** By the median, so that a stall under a few leases counts for nothing. Until one has ended, by the age of the oldest. */
    private long cheapQueueNanos(long nowNanos) {
        var queue = waiting.get(HardSearch.CHEAP);
        if (queue.isEmpty() || nowNanos - queue.getFirst().hardSinceNanos < JUDGED_AFTER_NANOS) {
            return 0;
        }
        long[] took = cheapLeaseNanos.longStream().sorted().toArray();
        long leaseNanos = took.length > 0
                ? took[took.length / 2]
                : leased.stream()
                        .filter(claim -> claim.level == HardSearch.CHEAP)
                        .mapToLong(claim -> nowNanos - claim.leasedNanos)
                        .max()
                        .orElse(0);
        return leaseNanos * queue.size() / Math.max(1, leasedAt(HardSearch.CHEAP));
    }

    boolean rulesOut(@Nullable Ends ends) {
        return prover != null && ends != null && prover.rulesOut(ends);
    }

    HardChecks review(long nowNanos) {
        var hard = claims.stream().filter(HardSearch::isHard).toList();
        long old = hard.stream()
                .filter(claim -> nowNanos - claim.hardSinceNanos >= OLD_NANOS)
                .count();
        int strictness = overQuota ? 2 : 1;
        overQuota = hard.size() * strictness >= MOST_HARD
                || old * strictness >= MOST_OLD
                || (overQuota ? hasCheapQueue() : cheapQueueNanos(nowNanos) >= MOST_CHEAP_NANOS);
        var positions = hard.stream()
                .limit(MOST_POSITIONS)
                .map(claim -> claim.reader.judged())
                .toList();
        return new HardChecks(sender, hard.size(), overQuota, positions);
    }
}
