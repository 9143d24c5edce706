package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import ringwatch.base.model.Since;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.check.grade.Activity;
import ringwatch.pipeline.check.grade.Twins;
import ringwatch.store.Edge;
import ringwatch.store.Edges;
import ringwatch.store.Selection;

/**
 * Asks which edges could be an account's other leg in a ring, with the account calm between the two. However large the account,
 * they are few: each such edge counts against all alike that lie further off in time.
 *
 * @param amount that of the known leg, as is {@code time}
 * @param bands of the account, each wholly before or after that time
 * @param busyLimit the most transfers that may count against it
 * @param twins those known among the edges that an earlier answer had as doubtful
 */
@WireId(422)
record QuietLegs(
        long amount,
        long time,
        List<Edges.Band> bands,
        int busyLimit,
        long forgottenThrough,
        long position,
        @Since(6) Calm calm,
        @Since(7) List<Twins.Pair> twins)
        implements Question<QuietLegs.Found> {
    static final int OWN_LEGS = 2;

    /**
     * @param mayBeBusyLink false only if no edge is left out by which it could be a ring's one account that is not calm
     * @param doubtful the refs of edges that, if they are further twins, may make it calm up to more edges
     */
    record Found(
            List<Edge> edges,
            boolean mayBeBusyLink,
            @Since(7) List<Long> doubtful) {
        static final Found NEVER_CALM = new Found(List.of(), true, List.of());
    }

    QuietLegs with(Twins known) {
        return new QuietLegs(amount, time, bands, busyLimit, forgottenThrough, position, calm, known.pairs());
    }

    long account() {
        return bands.getFirst().account();
    }

    boolean weighsExemption() {
        return calm == Calm.NOT_CROWDED;
    }

    Found in(Edges edges, BooleanSupplier isExempt) {
        var found = by(selection -> edges.select(selection, position));
        return weighsExemption() && !(found.edges.isEmpty() && found.doubtful.isEmpty()) && isExempt.getAsBoolean()
                ? Found.NEVER_CALM
                : found;
    }

    /** {@code selector} fills a selection from the account's edges at this position. It takes the account not to be exempt. */
    Found by(Function<Selection, List<Edge>> selector) {
        var found = new ArrayList<Edge>();
        var doubtful = new ArrayList<Long>(0);
        boolean mayBeBusyLink = false;
        for (var band : bands) {
            if (hasManyParts(band)
                    && selector.apply(new Selection(band, Selection.Order.ANY, 1, forgottenThrough))
                            .isEmpty()) {
                continue;
            }
            for (long most = band.maxAmount(); most >= band.minAmount(); most = calm.leastAlike(amount, most) - 1) {
                var alike = new Edges.Band(
                        band.account(),
                        band.direction(),
                        calm.leastAlike(amount, most),
                        most,
                        band.minTime(),
                        band.maxTime());
                mayBeBusyLink |= addQuiet(selector, alike, band.minAmount(), found, doubtful);
            }
        }
        return new Found(found, mayBeBusyLink, doubtful);
    }

    private boolean hasManyParts(Edges.Band band) {
        return calm.leastAlike(amount, band.maxAmount()) > band.minAmount();
    }

    /** Returns whether it may have left out an edge that is near enough in time for an account that is not calm. */
    private boolean addQuiet(
            Function<Selection, List<Edge>> selector,
            Edges.Band alike,
            long minAmount,
            List<Edge> found,
            List<Long> doubtful) {
        var nearest = alike.minTime() > time ? Selection.Order.EARLIEST : Selection.Order.LATEST;
        // The last calm one may have a twin that lies further off.
        var candidates = Twins.enoughFor(
                busyLimit + 2, most -> selector.apply(new Selection(alike, nearest, most, forgottenThrough)));
        boolean hasLeftOut = candidates.size() > busyLimit + 1 && isSoonEnough(candidates.getLast());
        // What counts against one edge counts against all further ones that count as wide a range of amounts.
        long failedLeast = -1;
        long failedMost = Long.MAX_VALUE;
        for (var edge : candidates) {
            long least = calm.leastCounted(amount, edge.amountMinor());
            long most = calm.mostCounted(amount, edge.amountMinor());
            if (edge.amountMinor() < minAmount || (least <= failedLeast && most >= failedMost)) {
                continue;
            }
            if (isCalmUpTo(selector, edge, least, most, doubtful)) {
                found.add(edge);
                continue;
            }
            hasLeftOut |= isSoonEnough(edge);
            failedLeast = least;
            failedMost = most;
        }
        return hasLeftOut;
    }

    private boolean isSoonEnough(Edge edge) {
        return Math.abs(edge.timeMicros() - time) <= calm.longestRestMicros();
    }

    private boolean isCalmUpTo(
            Function<Selection, List<Edge>> selector, Edge edge, long least, long most, List<Long> doubtful) {
        var between = new Activity(
                        account(),
                        least,
                        Math.min(time, edge.timeMicros()),
                        Math.max(time, edge.timeMicros()),
                        Selection.Order.ANY,
                        OWN_LEGS + busyLimit + 1,
                        forgottenThrough,
                        position,
                        most)
                .by(selector);
        boolean isCalm = new Twins(twins).once(between).size() <= OWN_LEGS + busyLimit;
        if (!isCalm && Twins.leastPayments(between) <= OWN_LEGS + busyLimit) {
            doubtful.addAll(Twins.alike(between));
        }
        return isCalm;
    }
}
