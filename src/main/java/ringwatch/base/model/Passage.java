package ringwatch.base.model;

/**
 * The span on which {@code pass_through} judged. Its cited transfers do not tell it, since a relay's may touch the same account.
 *
 * @param incomeMinor in digits, like the outgo, since dozens of the largest amounts do not fit a long
 */
public record Passage(long startMicros, String incomeMinor, int payers, String outgoMinor, int payees, Shape shape) {
    /** What made it strong. The order is part of the stored format. */
    public enum Shape {
        /** It is weak, or the policy was strict. */
        NONE,
        ABROAD,
        FUNNEL,
        RELAY,
        GATHER
    }
}
