package ringwatch.pipeline.check.trail;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.memory.HeapAccount;
import ringwatch.pipeline.check.trail.HardSearches.Level;

/**
 * Deals out each level's leases among the senders, under the lock of {@link HardSearches}. A search keeps its lease for as long as
 * it can use it. But one that rests behind its sender's cheap searches yields to another sender's that would run, so that no flood
 * keeps others out. Floods end in refusals, and then it starts again. And the last level sets no limit of work, so there a search
 * yields to one that may be far smaller.
 *
 * <p>A lease draws on the heap's account. A level's first is given in any case, so that every search ends, and the others only if the
 * account can spare them beside all the first ones.
 */
final class Leases {
    private final HardSearches.Limits limits;
    private final HeapAccount.Holding memory;
    private final List<Level> levels;
    private final Collection<SenderShare> shares;

    /** {@code shares} is a view of those that there are. */
    Leases(HardSearches.Limits limits, Collection<SenderShare> shares, HeapAccount heap) {
        this.limits = limits;
        this.memory = new HeapAccount.Holding(heap);
        this.levels = limits.levels();
        this.shares = shares;
    }

    /** Whether the sender may have one that nobody waits for. */
    boolean isFreeFor(SenderShare share, int level) {
        return !isFull(level) && hasRoom(share, level) && nextAt(level) == null;
    }

    void grant(long nowNanos) {
        for (int level = 0; level < levels.size(); level++) {
            for (var share = nextAt(level); share != null && makeRoom(level, nowNanos); share = nextAt(level)) {
                share.leaseNext(level, nowNanos);
            }
        }
        if (!levels.isEmpty() && isFull(levels.size() - 1)) {
            letSmallerIn(levels.size() - 1, nowNanos);
        }
        memory.resize(leasedBytes(0));
    }

    /**
     * A search gives way once it has done twice as much as one that waits ever has, so each waits in proportion to its own size. The
     * oldest never does, so all end.
     */
    private void letSmallerIn(int level, long nowNanos) {
        shares.stream()
                .filter(share -> wouldRun(share, level))
                .map(share -> share.waiting.get(level).getFirst())
                .min(Comparator.comparingLong(waiter -> waiter.lostWork))
                .ifPresent(waiter -> shares.stream()
                        .flatMap(share -> share.leased.stream())
                        .filter(claim -> claim.level == level)
                        .sorted((one, other) -> Long.signum(one.hardSinceNanos - other.hardSinceNanos))
                        .skip(1)
                        .filter(claim -> claim.nextStep != null && claim.work > 2 * waiter.lostWork)
                        .findFirst()
                        .ifPresent(claim -> {
                            claim.share.takeBackLease(claim, nowNanos);
                            waiter.share.leaseNext(level, nowNanos);
                        }));
    }

    private boolean wouldRun(SenderShare share, int level) {
        return !share.waiting.get(level).isEmpty() && !share.restsAt(level) && hasRoom(share, level);
    }

    /** Of the senders with a search that would run at this level, the one that has had least. */
    private @Nullable SenderShare nextAt(int level) {
        SenderShare next = null;
        for (var share : shares) {
            if (wouldRun(share, level)) {
                next = share.orLessServed(next);
            }
        }
        return next;
    }

    /** Returns whether a lease is free now. Of the resting searches, the one that loses least gives way. */
    private boolean makeRoom(int level, long nowNanos) {
        if (isFull(level)) {
            shares.stream()
                    .filter(share -> share.restsAt(level))
                    .flatMap(share -> share.leased.stream())
                    .filter(claim -> claim.level == level && claim.isAtRest())
                    .min(Comparator.comparingLong(claim -> claim.work))
                    .ifPresent(claim -> claim.share.takeBackLease(claim, nowNanos));
        }
        return !isFull(level);
    }

    private boolean hasRoom(SenderShare share, int level) {
        return share.leasedAt(level) < levels.get(level).leases() / 2;
    }

    private boolean isFull(int level) {
        int taken = takenAt(level);
        return taken >= levels.get(level).leases()
                || (taken > 0 && !memory.canSpare(leasedBytes(1) + limits.leaseBytes(level)));
    }

    private long leasedBytes(int leastAtALevel) {
        long bytes = 0;
        for (int level = 0; level < levels.size(); level++) {
            bytes += Math.max(leastAtALevel, takenAt(level)) * limits.leaseBytes(level);
        }
        return bytes;
    }

    private int takenAt(int level) {
        int taken = 0;
        for (var share : shares) {
            taken += share.leasedAt(level);
        }
        return taken;
    }
}
