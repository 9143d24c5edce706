package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Retires trails when others at the same account can finish whatever they could.
 *
 * <p>A plain visited set would miss rings: the trail that came first may have used an account that the rest of the ring
 * needs. So a trail is <em>covered</em> only by a set of trails that no choice of further accounts can block all at once
 * (a representative set). Within an amount class, a leg that can follow some trail can also follow every trail of a
 * higher amount or else every trail of a lower one. So a trail is needed only while it is uncovered among the higher
 * amounts or among the lower.
 */
final class Dominance {
    private static final Comparator<Trail> BY_LEGS = Comparator.comparingInt(trail -> trail.legs);

    private final int lastNewAccountLeg;
    private final boolean shorterCovers;
    private final long[] blockers;
    private final List<Member> highest = new ArrayList<>();
    private final List<Member> lowest = new ArrayList<>();

    /** A trail in a sweep, and how many of the two families hold it. */
    private static final class Member {
        final Trail trail;
        int families;

        Member(Trail trail) {
            this.trail = trail;
        }
    }

    /**
     * @param lastNewAccountLeg the last leg of a trail that can lead to an account which is not known beforehand
     * @param shorterCovers whether a shorter trail serves as well as a longer one
     */
    Dominance(int lastNewAccountLeg, boolean shorterCovers) {
        this.lastNewAccountLeg = lastNewAccountLeg;
        this.shorterCovers = shorterCovers;
        this.blockers = new long[lastNewAccountLeg];
    }

    /** Cuts each trail's {@code until} back to the moment when it is covered. The trails end at one account, oldest first. */
    void sweep(List<Trail> rivals) {
        rivals.sort(this::compareInSweep);
        for (int i = 0; i < rivals.size(); i++) {
            var member = new Member(rivals.get(i));
            if (i == 0 || kind(rivals.get(i - 1)) != kind(member.trail)) {
                highest.clear();
                lowest.clear();
            }
            offer(highest, member, -1);
            offer(lowest, member, 1);
            retireIfUnneeded(member, member.trail.time);
        }
    }

    /** Whether trails that end in the same leg as this one can finish whatever it could. */
    boolean covers(List<Trail> sameLeg, Trail trail) {
        var family = new ArrayList<Member>(sameLeg.size());
        for (var rival : sameLeg) {
            if (shorterCovers || rival.legs == trail.legs) {
                family.add(new Member(rival));
            }
        }
        return covers(family, family.size(), trail);
    }

    private int compareInSweep(Trail a, Trail b) {
        int byKind = Integer.compare(kind(a), kind(b));
        return byKind != 0 ? byKind : a.time != b.time ? Long.compare(a.time, b.time) : BY_LEGS.compare(a, b);
    }

    /** There are four classes to a doubling, so the amounts of one lie within a factor of 1.25. It rises with the amount. */
    static int amountClass(long amount) {
        int zeros = Long.numberOfLeadingZeros(amount);
        return (Long.SIZE - zeros) << 2 | (int) (amount << (zeros + 1) >>> (Long.SIZE - 2));
    }

    /** Only trails of one kind are compared. */
    private int kind(Trail trail) {
        return amountClass(trail.amount) << 5 | trail.stage.ordinal() << 3 | (shorterCovers ? 0 : trail.legs);
    }

    /** Adds the newcomer to a family unless those ranked above cover it, and drops those that are covered then. */
    private void offer(List<Member> family, Member newcomer, int amountOrder) {
        int rank = 0;
        while (rank < family.size() && ranksAbove(family.get(rank).trail, newcomer.trail, amountOrder)) {
            rank++;
        }
        if (covers(family, rank, newcomer.trail)) {
            return;
        }
        family.add(rank, newcomer);
        newcomer.families++;
        for (int i = rank + 1; i < family.size(); i++) {
            var member = family.get(i);
            if (member.trail.legs >= newcomer.trail.legs && covers(family, i, member.trail)) {
                family.remove(i--);
                member.families--;
                retireIfUnneeded(member, newcomer.trail.time);
            }
        }
    }

    private static boolean ranksAbove(Trail member, Trail newcomer, int amountOrder) {
        int byAmount = amountOrder * Long.signum(member.amount - newcomer.amount);
        return byAmount != 0 ? byAmount < 0 : member.legs <= newcomer.legs;
    }

    private static void retireIfUnneeded(Member member, long time) {
        if (member.families == 0) {
            member.trail.until = Math.min(member.trail.until, time);
            member.trail.replacedAt = Math.min(member.trail.replacedAt, time);
        }
    }

    private boolean covers(List<Member> family, int size, Trail trail) {
        return !canBlock(family, 0, size, trail, 0);
    }

    /** Whether the accounts that the trail may still pass can be chosen to lie on every member from {@code from} on. */
    private boolean canBlock(List<Member> family, int from, int size, Trail trail, int chosen) {
        int next = from;
        while (next < size && isRuledOut(family.get(next).trail, trail, chosen)) {
            next++;
        }
        if (next == size) {
            return true;
        } else if (trail.legs + chosen >= lastNewAccountLeg) {
            return false;
        }
        for (var step = family.get(next).trail; step.legs > 0; step = step.shorter()) {
            blockers[chosen] = step.account;
            if (!trail.visits(step.account) && canBlock(family, next + 1, size, trail, chosen + 1)) {
                return true;
            }
        }
        return false;
    }

    private boolean isRuledOut(Trail member, Trail trail, int chosen) {
        boolean ruledOut = member.legs > trail.legs;
        for (int i = 0; i < chosen && !ruledOut; i++) {
            ruledOut = member.visits(blockers[i]);
        }
        return ruledOut;
    }
}
