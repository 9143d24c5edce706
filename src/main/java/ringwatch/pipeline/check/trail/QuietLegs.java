package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import ringwatch.base.model.Rules;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.check.grade.Activity;
import ringwatch.store.Edge;
import ringwatch.store.Edges;
import ringwatch.store.Selection;

/**
 * Asks which edges could be an account's other leg in a ring, with the account not busy between the two. However large the account,
 * they are few: each such edge makes it busier for all that lie further off in time.
 *
 * @param amount that of the known leg, as is {@code time}
 * @param bands of the account, each wholly before or after that time
 */
@WireId(422)
record QuietLegs(long amount, long time, List<Edges.Band> bands, int busyLimit, long forgottenThrough, long position)
        implements Question<QuietLegs.Found> {
    static final int OWN_LEGS = 2;

    /** @param mayBeBusyLink false only if these are all of the bands' edges within an hour, so that it is no ring's one busy account */
    record Found(List<Edge> edges, boolean mayBeBusyLink) {}

    Found in(Edges edges) {
        return by(selection -> edges.select(selection, position));
    }

    /** {@code selector} fills a selection from the account's edges at this position. */
    Found by(Function<Selection, List<Edge>> selector) {
        var found = new ArrayList<Edge>();
        boolean mayBeBusyLink = false;
        for (var band : bands) {
            // It takes a doubling of amounts at a time, within which every edge counts against every other.
            for (long most = band.maxAmount(); most >= band.minAmount(); most = leastCountedWith(most) - 1) {
                var alike = new Edges.Band(
                        band.account(), band.direction(), leastCountedWith(most), most, band.minTime(), band.maxTime());
                mayBeBusyLink |= addQuiet(selector, alike, band.minAmount(), found);
            }
        }
        return new Found(found, mayBeBusyLink);
    }

    /** Returns whether it may have left out an edge within the hour. */
    private boolean addQuiet(
            Function<Selection, List<Edge>> selector, Edges.Band alike, long minAmount, List<Edge> found) {
        var nearest = alike.minTime() > time ? Selection.Order.EARLIEST : Selection.Order.LATEST;
        var candidates = selector.apply(new Selection(alike, nearest, busyLimit + 1, forgottenThrough));
        boolean hasLeftOut = candidates.size() > busyLimit && isWithinTheHour(candidates.getLast());
        // What counts against one edge counts against all further ones that count from no higher an amount.
        long busyCountingFrom = -1;
        for (var edge : candidates) {
            if (edge.amountMinor() < minAmount || leastCountedWith(edge.amountMinor()) <= busyCountingFrom) {
                continue;
            }
            if (!isBusyUpTo(selector, alike.account(), edge)) {
                found.add(edge);
                continue;
            }
            hasLeftOut |= isWithinTheHour(edge);
            busyCountingFrom = leastCountedWith(edge.amountMinor());
        }
        return hasLeftOut;
    }

    private boolean isWithinTheHour(Edge edge) {
        return Math.abs(edge.timeMicros() - time) <= Rules.BUSY_SPAN_MICROS;
    }

    private boolean isBusyUpTo(Function<Selection, List<Edge>> selector, long account, Edge edge) {
        var between = new Activity(
                account,
                leastCountedWith(edge.amountMinor()),
                Math.min(time, edge.timeMicros()),
                Math.max(time, edge.timeMicros()),
                Selection.Order.ANY,
                OWN_LEGS + busyLimit + 1,
                forgottenThrough,
                position);
        return between.by(selector).size() > OWN_LEGS + busyLimit;
    }

    private long leastCountedWith(long otherAmount) {
        return Activity.leastCountedAt(Math.min(amount, otherAmount));
    }
}
