package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.mesh.HardChecks;

/** What one sender has among the {@link HardSearches} of a node, whose lock guards it. */
final class SenderShare {
    /** A sender is over its quota with this many hard searches, and until they have halved. */
    private static final int MOST_HARD = 1024;

    /** Or with this many that have been hard for so long that their alerts are at risk. */
    private static final int MOST_OLD = 64;

    /**
     * Or with about this much work queued at the last cheap level, which takes 2.5 s beside a prover. A ring that is cheap to find waits
     * for it. The sender stays over until none is left, so that its larger searches get their turn.
     */
    private static final long MOST_CHEAP_WORK = 2_500_000;

    private static final int MOST_POSITIONS = 4 * MOST_HARD;
    private static final long OLD_NANOS = Nanos.seconds(2);

    /** One proof may end all of a sender's searches, so its prover gets as much as each of them, up to this many. */
    private static final int MOST_PROVER_WEIGHT = 16;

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

    /** What its latest searches have taken at the last cheap level, or 0 before the first. */
    private long usualCheapWork;

    private final HardSearches.Limits limits;

    SenderShare(String sender, HardSearches.Limits limits) {
        this.limits = limits;
        this.sender = sender;
        this.waiting = Stream.<SequencedSet<HardSearch>>generate(LinkedHashSet::new)
                .limit(limits.levels().size())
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
        if (prover != null && prover.isAsking() && isProversTurn()) {
            return null;
        }
        HardSearch least = null;
        for (var claim : leased) {
            if (claim.nextStep != null
                    && (least == null
                            || claim.level < least.level
                            || (claim.level == least.level && claim.work < least.work))) {
                least = claim;
            }
        }
        return least == null || (!limits.isCheap(least.level) && hasCheapQueue()) ? null : least;
    }

    /** While it has, its larger searches rest and its prover gets only what it has earned, even between the steps of the others. */
    boolean hasCheapQueue() {
        return IntStream.range(0, waiting.size())
                .anyMatch(level -> limits.isCheap(level) && !waiting.get(level).isEmpty());
    }

    boolean isProversTurn() {
        return proverCreditNanos >= 0;
    }

    void onProverStepped(long costNanos) {
        proverCreditNanos -= costNanos;
    }

    /** The prover takes at most half of the time from the cheap levels, where alerts are due, and from all once it has failed. */
    void onSearchStepped(int level, long costNanos) {
        boolean getsHalf = limits.isCheap(level) || (prover != null && prover.hasFailed());
        long earned = costNanos * (getsHalf ? 1 : Math.min(claims.size(), MOST_PROVER_WEIGHT));
        proverCreditNanos = Math.min(proverCreditNanos + earned, MOST_PROVER_CREDIT_NANOS);
    }

    boolean hasHardSearches() {
        return !leased.isEmpty() || waiting.stream().anyMatch(level -> !level.isEmpty());
    }

    /** Takes a hard search from its lease or its queue. */
    void endLease(HardSearch claim) {
        if (claim.leased && claim.work > 0 && isAtLastCheapLevel(claim)) {
            long work = Math.min(claim.work, limits.quickWork());
            usualCheapWork = usualCheapWork == 0 ? work : (3 * usualCheapWork + work) / 4;
        }
        if (claim.leased) {
            leased.remove(claim);
        } else if (claim.isHard()) {
            waiting.get(claim.level).remove(claim);
        }
        claim.leased = false;
        claim.nextStep = null;
    }

    private boolean isAtLastCheapLevel(HardSearch claim) {
        return limits.levels().get(claim.level).mostWork() == limits.quickWork();
    }

    boolean rulesOut(@Nullable Ends ends) {
        return prover != null && ends != null && prover.rulesOut(ends);
    }

    HardChecks review(long nowNanos) {
        var hard = claims.stream().filter(HardSearch::isHard).toList();
        long old = hard.stream()
                .filter(claim -> nowNanos - claim.hardSinceNanos >= OLD_NANOS)
                .count();
        long cheap = hard.stream().filter(this::isAtLastCheapLevel).count();
        int strictness = overQuota ? 2 : 1;
        overQuota = hard.size() * strictness >= MOST_HARD
                || old * strictness >= MOST_OLD
                || (overQuota ? cheap > 0 : cheap * usualCheapWork >= MOST_CHEAP_WORK);
        var positions = hard.stream()
                .limit(MOST_POSITIONS)
                .map(claim -> claim.reader.judged())
                .toList();
        return new HardChecks(sender, hard.size(), overQuota, positions);
    }
}
