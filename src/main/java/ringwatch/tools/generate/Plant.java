package ringwatch.tools.generate;

import java.util.List;
import java.util.function.LongUnaryOperator;
import ringwatch.base.model.Reason;

/**
 * Something put into the live traffic on purpose, with the answer that it must get.
 *
 * @param variety the few words under which it is counted among those of its kind
 * @param shape says in words what is special about it
 * @param liveIndexes of its legs, in the order of the money's way, which need not be the order of sending
 */
public record Plant(Kind kind, String variety, String shape, List<Long> liveIndexes) {
    /** What was planted, and the reason that it must give or, for a near miss, must not. */
    public enum Kind {
        RING(Reason.RING),
        NEAR_MISS(Reason.RING),
        MULE(Reason.MULE),
        NEAR_MULE(Reason.NEAR_MULE),
        CHAIN(Reason.HIGH_RISK_FLOW),
        EVASIVE_RING(Reason.RING),
        SPLIT_MONEY(Reason.PASS_THROUGH),
        LOOK_ALIKE(Reason.PASS_THROUGH);

        private final Reason reason;

        Kind(Reason reason) {
            this.reason = reason;
        }

        public Reason reason() {
            return reason;
        }

        /** Otherwise its sums are drawn freely and mix with its accounts' other payments, so no answer is certain. */
        public boolean hasDemands() {
            return this != SPLIT_MONEY && this != LOOK_ALIKE;
        }
    }

    /** The reason must, or must not, hold for this live transfer. Other reasons may hold by accident. */
    public record Demand(long liveIndex, Reason reason, boolean holds) {}

    /** What must come out when the legs are saved in the order of their indexes. */
    public List<Demand> demands() {
        return demands(LongUnaryOperator.identity());
    }

    /** What must come out, given the position at which each leg was saved. */
    public List<Demand> demands(LongUnaryOperator positionOf) {
        long last = liveIndexes.getLast();
        return switch (kind) {
            case NEAR_MISS ->
                liveIndexes.stream()
                        .map(leg -> new Demand(leg, kind.reason, false))
                        .toList();
            case RING, EVASIVE_RING ->
                List.of(new Demand(
                        liveIndexes.stream()
                                .reduce(last, (a, b) -> positionOf.applyAsLong(a) > positionOf.applyAsLong(b) ? a : b),
                        kind.reason,
                        true));
            // A chain's last leg that overtook the one before it saw no chain.
            case CHAIN ->
                positionOf.applyAsLong(liveIndexes.get(liveIndexes.size() - 2)) < positionOf.applyAsLong(last)
                        ? List.of(new Demand(last, kind.reason, true))
                        : List.of();
            case MULE, NEAR_MULE -> List.of(new Demand(last, kind.reason, true));
            case SPLIT_MONEY, LOOK_ALIKE -> List.of();
        };
    }
}
