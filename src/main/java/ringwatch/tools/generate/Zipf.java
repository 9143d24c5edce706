package ringwatch.tools.generate;

/** Draws accounts from a range, the first ones most often, by inverting a continuous power law. */
final class Zipf {
    private final long first;
    private final long count;
    private final double offset;
    private final int power;
    private final double low;
    private final double span;

    /**
     * @param exponent one of 1 - 1/k for a whole k, so that a draw needs only multiplications
     * @param offset flattens the head: about this many ranks are equally busy
     */
    Zipf(long first, long count, double exponent, double offset) {
        this.first = first;
        this.count = count;
        this.offset = offset;
        this.power = (int) Math.round(1 / (1 - exponent));
        this.low = StrictMath.pow(offset, 1 - exponent);
        this.span = StrictMath.pow(count + offset, 1 - exponent) - low;
    }

    long draw(Dice dice) {
        double root = low + span * dice.fraction();
        double rank = root;
        for (int i = 1; i < power; i++) {
            rank *= root;
        }
        return first + Math.clamp((long) (rank - offset), 0, count - 1);
    }
}
