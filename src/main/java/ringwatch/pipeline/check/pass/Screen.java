package ringwatch.pipeline.check.pass;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Since;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.check.grade.Activity;
import ringwatch.pipeline.check.grade.Twins;
import ringwatch.store.Direction;
import ringwatch.store.Edge;
import ringwatch.store.Edges;
import ringwatch.store.Selection;

/**
 * Asks the payer's shard for a transfer's other parts, if any choice among them could pass money on. It is the only question that
 * an ordinary transfer costs, and mostly ends at the payer's out-list.
 *
 * @param through a position below the transfer's own
 * @param mayExceed the asker counts the parts once it knows their twins, so an answer may have more edges than there may be parts
 */
@WireId(450)
record Screen(
        long payer,
        long payee,
        long amount,
        long minTime,
        long time,
        long leastIncome,
        long forgottenThrough,
        long through,
        @Since(7) boolean mayExceed)
        implements Question<Screen.Result> {
    /** The sums are doubles, which cannot overflow. This keeps their rounding from ruling a span out. */
    private static final double SLACK = 1 + 1e-9;

    /**
     * @param parts empty if the finding cannot hold
     * @param isFinal further parts could not make it hold either
     */
    record Result(List<Edge> parts, boolean isFinal) {
        static final Result NOTHING = new Result(List.of(), false);
        static final Result TOO_MANY = new Result(List.of(), true);
    }

    static Screen of(Keys keys, Subject subject, long through) {
        var transfer = subject.transfer();
        var rules = subject.policy().rules();
        return new Screen(
                keys.key(transfer.payer()),
                keys.key(transfer.payee()),
                transfer.amountMinor(),
                Parts.windowStart(transfer, rules),
                transfer.timeMicros(),
                rules.passMinMinor(),
                subject.forgottenThrough(),
                through,
                true);
    }

    Edges.Band band(Direction direction) {
        return new Edges.Band(payer, direction, Parts.leastAmount(amount), Transfer.MAX_AMOUNT_MINOR, minTime, time);
    }

    /** Asks for the parts themselves, or for enough of them to be too many. */
    Activity allParts() {
        return new Activity(
                payer,
                Parts.leastAmount(amount),
                minTime,
                time,
                Selection.Order.ANY,
                Parts.MOST + 1,
                forgottenThrough,
                through,
                0);
    }

    /** Takes what {@link #allParts} gives, with any later parts. */
    Result among(List<Edge> parts) {
        return by(selection -> {
            for (var part : parts) {
                if (part.direction() == selection.band().direction()) {
                    selection.offer(part.other(), part.amountMinor(), part.timeMicros(), part.ref());
                }
            }
            return selection.edges();
        });
    }

    /** {@code selector} fills a selection from the payer's edges. */
    Result by(Function<Selection, List<Edge>> selector) {
        var paid = select(selector, Direction.OUT, Parts.MOST + 1);
        if (areTooMany(paid, List.of())) {
            return Result.TOO_MANY;
        }
        double least = leastFor((double) amount);
        if (mostIncome(paid, -1) < least) {
            return Result.NOTHING;
        }
        var received = select(selector, Direction.IN, Parts.MOST + 1 - Twins.leastPayments(paid));
        if (areTooMany(paid, received)) {
            return Result.TOO_MANY;
        }
        for (var start : received) {
            if (mayPassOn(start, received, mostIncome(paid, start.timeMicros()), least)) {
                var parts = new ArrayList<>(received);
                parts.addAll(paid);
                return new Result(parts, false);
            }
        }
        return Result.NOTHING;
    }

    /** Whether the finding may hold if every one of these parts counts. */
    boolean mayHoldWithAll(List<Edge> parts) {
        var paid =
                parts.stream().filter(part -> part.direction() == Direction.OUT).toList();
        for (var start : parts) {
            if (start.direction() == Direction.IN && start.timeMicros() < time) {
                double income = 0;
                double outgo = amount;
                for (var part : parts) {
                    long at = part.timeMicros();
                    income += part.direction() == Direction.IN && at >= start.timeMicros() && at < time
                            ? part.amountMinor()
                            : 0;
                    outgo += part.direction() == Direction.OUT && at > start.timeMicros() ? part.amountMinor() : 0;
                }
                if (income >= leastFor(outgo) && income <= mostIncome(paid, start.timeMicros())) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether two of these parts, or one and the transfer, have the same accounts and amount. */
    boolean mayHaveTwins(List<Edge> parts) {
        return Twins.leastPayments(withOwn(parts)) <= parts.size();
    }

    private boolean areTooMany(List<Edge> paid, List<Edge> received) {
        return paid.size() + received.size() >= Parts.MOST
                && (!mayExceed || Twins.leastPayments(withOwn(paid)) + Twins.leastPayments(received) > Parts.MOST);
    }

    private List<Edge> withOwn(List<Edge> parts) {
        var all = new ArrayList<>(parts);
        all.add(new Edge(Direction.OUT, payee, amount, time, 0));
        return all;
    }

    /** The least income that so much outgo could pass on. */
    private double leastFor(double outgo) {
        return Math.max((double) leastIncome, outgo * 100 / Span.MOST_PERCENT) / SLACK;
    }

    private List<Edge> select(Function<Selection, List<Edge>> selector, Direction direction, int payments) {
        return Twins.enoughFor(
                payments,
                most -> selector.apply(new Selection(band(direction), Selection.Order.ANY, most, forgottenThrough)));
    }

    /** The most that the payments after a time could pass on. */
    private double mostIncome(List<Edge> paid, long after) {
        double outgo = amount;
        double toPayee = amount;
        for (var edge : paid) {
            if (edge.timeMicros() > after) {
                outgo += edge.amountMinor();
                toPayee += edge.other() == payee ? edge.amountMinor() : 0;
            }
        }
        return SLACK * Math.min(outgo * 100 / Span.LEAST_PERCENT, toPayee * Span.PAYEES_SHARE);
    }

    /** Any part but the transfer itself may be undone or a twin, which only its id's shard knows. */
    private boolean mayPassOn(Edge start, List<Edge> received, double most, double least) {
        double income = 0;
        for (var edge : received) {
            boolean counts = edge.timeMicros() >= start.timeMicros() && edge.timeMicros() < time;
            income += counts && edge.amountMinor() <= most ? edge.amountMinor() : 0;
        }
        return start.amountMinor() <= most && Math.min(income, most) >= least;
    }
}
