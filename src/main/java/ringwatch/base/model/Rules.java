package ringwatch.base.model;

import java.util.function.Function;

/**
 * The settings of the checks. A window is the most time from a first leg to a last, ends included.
 *
 * @param version the position of the event that made these rules, or 0 for the defaults
 */
public record Rules(
        long version, long ringWindowMicros, long flowWindowMicros, int flowMinLegs, boolean ringSkipsExempt) {
    public static final long NO_WINDOW = Long.MAX_VALUE;
    public static final int MIN_RING_LEGS = 3;
    public static final int MAX_LEGS = 8;
    public static final Rules DEFAULT = new Rules(0, NO_WINDOW, NO_WINDOW, 2, false);

    /** One setting, so that a change can name those it sets. */
    public enum Field {
        RING_WINDOW,
        FLOW_WINDOW,
        FLOW_MIN_LEGS,
        RING_SKIPS_EXEMPT
    }

    public Rules after(Event.RulesChanged change, long position) {
        Function<Field, Rules> source = field -> change.fields().contains(field) ? change.values() : this;
        return new Rules(
                position,
                source.apply(Field.RING_WINDOW).ringWindowMicros,
                source.apply(Field.FLOW_WINDOW).flowWindowMicros,
                source.apply(Field.FLOW_MIN_LEGS).flowMinLegs,
                source.apply(Field.RING_SKIPS_EXEMPT).ringSkipsExempt);
    }
}
