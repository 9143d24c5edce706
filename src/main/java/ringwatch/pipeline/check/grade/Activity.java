package ringwatch.pipeline.check.grade;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import ringwatch.base.model.Since;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.store.Direction;
import ringwatch.store.Edge;
import ringwatch.store.Edges;
import ringwatch.store.Selection;

/**
 * Asks for the transfers, in or out, that count towards an account being busy in a span of time. If there are more than {@code most},
 * the answer has at least the first so many in the order, and {@linkplain Twins#enoughFor more} if some may be twins.
 *
 * @param maxAmount 0 for any
 */
@WireId(420)
public record Activity(
        long account,
        long minAmount,
        long minTime,
        long maxTime,
        Selection.Order order,
        int most,
        long forgottenThrough,
        long position,
        @Since(7) long maxAmount)
        implements Question<Activity.Found> {
    /** Some of one account's edges. */
    public record Found(List<Edge> edges) {}

    public static void serve(Answers answers, Edges edges) {
        answers.serve(Activity.class, Found.class, (_, question) -> new Found(question.in(edges)));
    }

    /** The smallest transfer that makes an account busier at an amount: half of it, which is not rounded down. */
    public static long leastCountedAt(long amount) {
        return Math.ceilDiv(amount, 2);
    }

    public List<Edge> in(Edges edges) {
        return by(selection -> edges.select(selection, position));
    }

    /** {@code selector} fills a selection from the account's edges at this position. */
    public List<Edge> by(Function<Selection, List<Edge>> selector) {
        return Twins.enoughFor(most, edges -> select(selector, edges));
    }

    private List<Edge> select(Function<Selection, List<Edge>> selector, int edges) {
        long largest = maxAmount == 0 ? Transfer.MAX_AMOUNT_MINOR : maxAmount;
        var found = new ArrayList<Edge>();
        for (var direction : Direction.values()) {
            int wanted = order == Selection.Order.ANY ? edges - found.size() : edges;
            if (wanted > 0) {
                var band = new Edges.Band(account, direction, minAmount, largest, minTime, maxTime);
                found.addAll(selector.apply(new Selection(band, order, wanted, forgottenThrough)));
            }
        }
        return found;
    }
}
