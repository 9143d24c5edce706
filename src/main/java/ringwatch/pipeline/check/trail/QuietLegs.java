package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import ringwatch.base.model.Since;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.check.grade.Activity;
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
 */
@WireId(422)
record QuietLegs(
        long amount,
        long time,
        List<Edges.Band> bands,
        int busyLimit,
        long forgottenThrough,
        long position,
        @Since(6) Calm calm)
        implements Question<QuietLegs.Found> {
    static final int OWN_LEGS = 2;

    /** @param mayBeBusyLink false only if no edge is left out by which it could be a ring's one account that is not calm */
    record Found(List<Edge> edges, boolean mayBeBusyLink) {
        static final Found NEVER_CALM = new Found(List.of(), true);
    }

    long account() {
        return bands.getFirst().account();
    }

    boolean weighsExemption() {
        return calm == Calm.NOT_CROWDED;
    }

    Found in(Edges edges, BooleanSupplier isExempt) {
        var found = by(selection -> edges.select(selection, position));
        return weighsExemption() && !found.edges.isEmpty() && isExempt.getAsBoolean() ? Found.NEVER_CALM : found;
    }

    /** {@code selector} fills a selection from the account's edges at this position. It takes the account not to be exempt. */
    Found by(Function<Selection, List<Edge>> selector) {
        var found = new ArrayList<Edge>();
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
                mayBeBusyLink |= addQuiet(selector, alike, band.minAmount(), found);
            }
        }
        return new Found(found, mayBeBusyLink);
    }

    private boolean hasManyParts(Edges.Band band) {
        return calm.leastAlike(amount, band.maxAmount()) > band.minAmount();
    }

    /** Returns whether it may have left out an edge that is near enough in time for an account that is not calm. */
    private boolean addQuiet(
            Function<Selection, List<Edge>> selector, Edges.Band alike, long minAmount, List<Edge> found) {
        var nearest = alike.minTime() > time ? Selection.Order.EARLIEST : Selection.Order.LATEST;
        var candidates = selector.apply(new Selection(alike, nearest, busyLimit + 1, forgottenThrough));
        boolean hasLeftOut = candidates.size() > busyLimit && isSoonEnough(candidates.getLast());
        // What counts against one edge counts against all further ones that count as wide a range of amounts.
        long failedLeast = -1;
        long failedMost = Long.MAX_VALUE;
        for (var edge : candidates) {
            long least = calm.leastCounted(amount, edge.amountMinor());
            long most = calm.mostCounted(amount, edge.amountMinor());
            if (edge.amountMinor() < minAmount || (least <= failedLeast && most >= failedMost)) {
                continue;
            }
            if (isCalmUpTo(selector, edge, least, most)) {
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

    private boolean isCalmUpTo(Function<Selection, List<Edge>> selector, Edge edge, long least, long most) {
        var between = new Activity(
                account(),
                least,
                Math.min(time, edge.timeMicros()),
                Math.max(time, edge.timeMicros()),
                Selection.Order.ANY,
                OWN_LEGS + busyLimit + 1,
                forgottenThrough,
                position);
        return between.by(selector, most).size() <= OWN_LEGS + busyLimit;
    }
}
