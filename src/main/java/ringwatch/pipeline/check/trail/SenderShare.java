package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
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

    /** Of the searches that can take a step, the one that has done least. */
    @Nullable
    HardSearch nextReady() {
        if (prover != null && prover.isAsking() && isProversTurn()) {
            return null;
        }
        HardSearch least = null;
        for (var claim : leased) {
            if (claim.nextStep != null && (least == null || claim.work < least.work)) {
                least = claim;
            }
        }
        return least;
    }

    boolean isProversTurn() {
        return proverCreditNanos >= 0;
    }

    void onProverStepped(long costNanos) {
        proverCreditNanos -= costNanos;
    }

    void onSearchStepped(long costNanos) {
        long earned = costNanos * Math.min(claims.size(), MOST_PROVER_WEIGHT);
        proverCreditNanos = Math.min(proverCreditNanos + earned, MOST_PROVER_CREDIT_NANOS);
    }

    boolean hasHardSearches() {
        return !leased.isEmpty() || waiting.stream().anyMatch(level -> !level.isEmpty());
    }

    /** Takes a hard search from its lease or its queue. */
    void endLease(HardSearch claim) {
        if (claim.leased) {
            leased.remove(claim);
        } else if (claim.isHard()) {
            waiting.get(claim.level).remove(claim);
        }
        claim.leased = false;
        claim.nextStep = null;
    }

    boolean rulesOut(@Nullable Ends ends) {
        return prover != null && ends != null && prover.rulesOut(ends);
    }

    HardChecks review(long nowNanos) {
        int hard = 0;
        int old = 0;
        for (var claim : claims) {
            hard += claim.isHard() ? 1 : 0;
            old += claim.isHard() && nowNanos - claim.hardSinceNanos >= OLD_NANOS ? 1 : 0;
        }
        int strictness = overQuota ? 2 : 1;
        overQuota = hard * strictness >= MOST_HARD || old * strictness >= MOST_OLD;
        return new HardChecks(sender, hard, overQuota);
    }
}
