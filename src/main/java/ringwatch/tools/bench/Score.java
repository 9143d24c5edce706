package ringwatch.tools.bench;

/**
 * What became of some plants.
 *
 * @param right those that raised their alert or, for near misses, did not
 * @param stopped those whose own finding was strong. A timeout or an accidental finding earns nothing
 */
record Score(long cases, long right, long stopped) {
    static final Score NONE = new Score(0, 0, 0);

    Score plus(Score other) {
        return new Score(cases + other.cases, right + other.right, stopped + other.stopped);
    }
}
