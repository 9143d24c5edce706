package ringwatch.check.trail;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides which trails a ring search probes next. The search ends when either side runs out, or at the first join, so
 * a cheap side is finished off, and two dear sides are sampled evenly on a budget that doubles.
 */
final class Schedule {
    private static final int FIRST_BUDGET = 128;

    /** A side that is this many times dearer than the other gets that much less. */
    private static final int LOPSIDED = 4;

    /** A cheap side that lives longer than this no longer keeps the other side waiting for ever. */
    private static final int PATIENT_PLANS = 6;

    /** A busy trail gets at least this share of the budget, so that the oldest few get deep slices. */
    private static final int MOST_SLICES = 8;

    private record Grant(Trail trail, long edges) {}

    private final ArrayDeque<Grant> granted = new ArrayDeque<>();
    private long budget = FIRST_BUDGET;
    private int plans;

    long budget() {
        return budget;
    }

    /** Returns whether both sides are too dear to finish. */
    boolean plan(Side forward, Side backward) {
        long forwardWork = forward.workLeft();
        long backwardWork = backward.workLeft();
        long cheapest = Math.min(forwardWork, backwardWork);
        plan(forward.open, forwardWork, cheapest);
        plan(backward.open, backwardWork, cheapest);
        if (plans++ == 0) {
            // Nearly every transfer is the latest of its payee's, so the next plan mostly drops this twin unasked.
            granted.removeIf(grant -> grant.trail.heading == Heading.BACKWARD && grant.trail.stage == Trail.Stage.SEAM);
        }
        boolean tight = cheapest > budget;
        if (tight) {
            budget *= 2;
        } else if (plans > PATIENT_PLANS) {
            budget = Math.min(budget + budget / 4, Integer.MAX_VALUE);
        }
        return tight;
    }

    /** The next round of the plan, or nothing when the plan is carried out. */
    List<Probe> nextRound() {
        var round = new ArrayList<Probe>();
        var unfinished = new ArrayList<Grant>();
        for (long work = 0; work < Probe.MAX_ROUND_WORK && !granted.isEmpty(); ) {
            var grant = granted.remove();
            if (grant.trail.isOpen()) {
                var probe = Probe.of(grant.trail, grant.edges);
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

    private void plan(List<Trail> open, long work, long cheapest) {
        if (work <= budget) {
            open.forEach(trail -> granted.add(new Grant(trail, trail.isProbed() ? 2 * Probe.workLeft(trail) : 0)));
        } else if (cheapest > budget) {
            share(open, work > cheapest * LOPSIDED ? budget / LOPSIDED : budget);
        }
    }

    /** Spends half on first probes and half on further slices, oldest first. What one half leaves, the other gets. */
    private void share(List<Trail> open, long allowance) {
        var busy = open.stream().filter(Trail::isProbed).toList();
        long forFirsts = Math.max(
                allowance / 2,
                allowance - busy.stream().mapToLong(Probe::workLeft).sum());
        long left = allowance;
        for (int i = 0; i < open.size() && allowance - left < forFirsts; i++) {
            if (!open.get(i).isProbed()) {
                granted.add(new Grant(open.get(i), 0));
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
