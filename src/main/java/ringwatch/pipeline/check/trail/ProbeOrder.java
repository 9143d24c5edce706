package ringwatch.pipeline.check.trail;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import ringwatch.base.model.Rules;

/**
 * Decides which trails a ring search probes next. The search ends when either side runs out, or at the first join, so
 * a cheap side is finished off, and two dear sides are sampled evenly. A round takes as long as thousands of edges, and
 * a check has time for about eight, so the budget grows fast, and the older a search is, the less it waits to see
 * whether a read is needed.
 */
final class ProbeOrder {
    private static final int FIRST_BUDGET = 128;

    /** A side with no more work left is <em>thin</em>, and every plan probes all of it. */
    static final int THIN_WORK = FIRST_BUDGET;

    /** Most searches end within so many plans. */
    private static final int THRIFTY_PLANS = 2;

    /** The least budget of each plan. A search that needs more plans is late, and then only its work matters. */
    private static final int[] LEAST_BUDGETS = {128, 128, 1024, 4096, 12_288, 24_576, 32_768, 32_768};

    /** A side that is this many times dearer than the other gets that much less. */
    private static final int LOPSIDED = 4;

    /** A busy trail gets at least this share of the budget, so that the oldest few get deep slices. */
    private static final int MOST_SLICES = 8;

    /** Sides bound each other only between plans, so a larger plan would list what the next would have ruled out. */
    private static final int MAX_ALLOWANCE = 4 * Probe.MAX_ROUND_WORK;

    private static final int MAX_FIRST_LIMIT = 1024;

    /** A plan of fewer probes has too little to spare. */
    private static final int MIN_PROBES_TO_SPARE = 64;

    private record Grant(Trail trail, long edges) {
        boolean isFor(Side side, int legs) {
            return trail.heading == side.heading && trail.legs == legs;
        }

        boolean likelyFinishes() {
            return !trail.isProbed() || edges >= trail.remaining();
        }
    }

    private final ArrayDeque<Grant> granted = new ArrayDeque<>();
    private long budget = FIRST_BUDGET;
    private int plans;
    private boolean hasReadCache;

    /** About what the first probe of a thin side's trail is given, which goes down a leg a plan. */
    static int likelyLimit(Trail trail) {
        return trail.legs < THRIFTY_PLANS ? Probe.FIRST_LIMIT : LEAST_BUDGETS[THRIFTY_PLANS] / 4;
    }

    long budget() {
        return budget;
    }

    /** Returns whether the search is dear or old enough to try {@link Shortcuts} first. */
    boolean plan(Side forward, Side backward, KnownLegs known, Predicate<Trail> isCached) {
        long forwardWork = forward.workLeft();
        long backwardWork = backward.workLeft();
        long cheapest = Math.min(forwardWork, backwardWork);
        if (!isLate()) {
            budget = Math.max(budget, LEAST_BUDGETS[plans]);
        }
        plan(forward.open, forwardWork, Math.min(allowance(forwardWork, cheapest), MAX_ALLOWANCE));
        plan(backward.open, backwardWork, Math.min(allowance(backwardWork, cheapest), MAX_ALLOWANCE));
        boolean tight = cheapest > budget;
        boolean isWorthAHunt = tight || (plans >= THRIFTY_PLANS && Math.max(forwardWork, backwardWork) > FIRST_BUDGET);
        if (plans > 0 && grantsOnlyCached(isCached)) {
            return isWorthAHunt;
        } else if (plans++ == 0) {
            putOffTwins(known.isBusy(forward.open.getFirst()) && !known.isBusy(backward.open.getFirst()));
        }
        if (granted.size() >= MIN_PROBES_TO_SPARE) {
            spareLastLegs(forward, backward);
            spareLastLegs(backward, forward);
        }
        if (tight) {
            budget *= 2;
        } else if (isLate()) {
            // A cheap side that lives on must not keep the other waiting for ever.
            budget = Math.min(budget + budget / 4, Integer.MAX_VALUE);
        }
        return isWorthAHunt;
    }

    /** The next round of the plan, or nothing when the plan is carried out. */
    List<Probe> nextRound(int mostWork) {
        var round = new ArrayList<Probe>();
        var unfinished = new ArrayList<Grant>();
        for (long work = 0; work < mostWork && !granted.isEmpty(); ) {
            var grant = granted.remove();
            if (grant.trail.isOpen()) {
                var probe = new Probe(grant.trail, Math.clamp(grant.edges, 1, Probe.MAX_LIMIT));
                round.add(probe);
                work += probe.likelyWork();
                if (grant.edges > probe.limit()) {
                    unfinished.add(new Grant(grant.trail, grant.edges - probe.limit()));
                }
            }
        }
        granted.addAll(unfinished);
        return round;
    }

    /**
     * A plan that has cached lists is made twice. The first time only those are read, which takes no round trip, so that the trails
     * which they give are asked about in the same one as the rest. Returns whether this is that time.
     */
    private boolean grantsOnlyCached(Predicate<Trail> isCached) {
        // Other threads change what is cached, so each trail is asked about once.
        var cached = new ArrayList<Grant>(0);
        for (var grant : granted) {
            if (isCached.test(grant.trail)) {
                cached.add(grant);
            }
        }
        hasReadCache = !cached.isEmpty() && !hasReadCache;
        if (hasReadCache) {
            granted.clear();
            granted.addAll(cached);
        } else if (!cached.isEmpty() && cached.size() < granted.size()) {
            // The next plan's first time reads on in them just as soon, and within better bounds.
            cached.removeIf(grant -> !grant.trail.isProbed());
            granted.removeAll(new HashSet<>(cached));
        }
        return hasReadCache;
    }

    /**
     * Nearly every transfer is the latest of its payee's, so the second plan mostly drops the backward twin unasked. And most
     * quiet payers have received nothing that fits, which ends the search without a costly slice of the hub that they pay.
     */
    private void putOffTwins(boolean quietPaysBusy) {
        granted.removeIf(grant ->
                grant.trail.stage == Trail.Stage.SEAM && (quietPaysBusy || grant.trail.heading == Heading.BACKWARD));
    }

    /**
     * A side's longest open trails lack just one leg to the opposite's shortest. If the plan finishes those, it will list that
     * leg from their end.
     */
    private void spareLastLegs(Side side, Side opposite) {
        int shortest = Rules.MAX_LEGS;
        int unfinished = 0;
        for (var trail : opposite.open) {
            unfinished = trail.legs < shortest ? 1 : trail.legs == shortest ? unfinished + 1 : unfinished;
            shortest = Math.min(shortest, trail.legs);
        }
        for (var grant : granted) {
            unfinished -= grant.isFor(opposite, shortest) && grant.likelyFinishes() ? 1 : 0;
        }
        int longest = Rules.MAX_LEGS - 2 - shortest;
        if (unfinished == 0) {
            granted.removeIf(grant -> grant.isFor(side, longest));
        }
    }

    private boolean isLate() {
        return plans >= LEAST_BUDGETS.length;
    }

    /** How much of its work a side may do in this plan. */
    private long allowance(long work, long cheapest) {
        if (cheapest > budget) {
            return work > cheapest * LOPSIDED ? budget / LOPSIDED : budget;
        } else if (work == cheapest) {
            return budget;
        } else if (isLate()) {
            return work <= budget ? budget : 0;
        } else if (cheapest > FIRST_BUDGET) {
            return Math.max(cheapest, budget / LOPSIDED);
        }
        // A thin side goes down a leg a round whatever the other does, and its rounds are quicker alone.
        return work <= FIRST_BUDGET ? FIRST_BUDGET : 0;
    }

    private void plan(List<Trail> open, long work, long allowance) {
        if (work <= allowance) {
            long first = firstLimit(allowance, open.size());
            open.forEach(trail -> granted.add(new Grant(trail, trail.isProbed() ? 2 * Probe.workLeft(trail) : first)));
        } else if (allowance > 0) {
            share(open, allowance);
        }
    }

    /** Few of many first probes meet a busy account, and a second slice would cost each of those a round. */
    private long firstLimit(long allowance, long probes) {
        long limit = plans < 2 || isLate() ? 0 : allowance / 2 / (long) Math.sqrt((double) probes);
        return Math.clamp(limit, Probe.FIRST_LIMIT, MAX_FIRST_LIMIT);
    }

    /** Spends half on first probes and the rest on further slices, oldest first. What one part leaves, the other gets. */
    private void share(List<Trail> open, long allowance) {
        var busy = new ArrayList<Trail>();
        long busyWork = 0;
        for (var trail : open) {
            if (trail.isProbed()) {
                busy.add(trail);
                busyWork += Probe.workLeft(trail);
            }
        }
        long forFirsts = Math.max(allowance / 2, allowance - busyWork);
        long first = firstLimit(allowance, Math.min(open.size(), forFirsts / Probe.LOOKUP_WORK));
        long left = allowance;
        for (int i = 0; i < open.size() && allowance - left < forFirsts; i++) {
            if (!open.get(i).isProbed()) {
                granted.add(new Grant(open.get(i), first));
                left -= Probe.LOOKUP_WORK;
            }
        }
        for (int i = 0; i < busy.size() && left > 0; i++) {
            long edges = Math.max(left / Math.min(busy.size() - i, MOST_SLICES), 2 * Probe.FIRST_LIMIT);
            granted.add(new Grant(busy.get(i), edges));
            left -= Math.min(edges + Probe.LOOKUP_WORK, Probe.workLeft(busy.get(i)));
        }
    }
}
