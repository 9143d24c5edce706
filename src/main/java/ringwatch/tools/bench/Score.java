package ringwatch.tools.bench;

/** How many of some cases came out as they must. */
public record Score(long cases, long right) {
    static final Score NONE = new Score(0, 0);

    Score plus(Score other) {
        return new Score(cases + other.cases, right + other.right);
    }
}
