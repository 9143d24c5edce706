package ringwatch.cluster.log.ratis;

import java.util.List;

/**
 * What a member knows of its own incarnations and of the others'. Each start of a process is one, named by a random number.
 *
 * @param stopped the incarnation that left this disk at a planned stop, with all that it had acknowledged, or {@link #NOBODY}
 */
record Acquaintance(long present, long stopped, List<Sighting> sightings) {
    static final long NOBODY = 0;
    static final Acquaintance UNKNOWN = new Acquaintance(NOBODY, NOBODY, List.of());

    /**
     * The last two incarnations of a node, with none between them that asked this member for a report.
     *
     * @param isSure no later one had asked when {@code last} was heard. A message that was held up may come from one that has ended
     */
    record Sighting(int node, long before, long last, boolean isSure) {
        Sighting then(long next, boolean isNextSure) {
            return next == last
                    ? new Sighting(node, before, last, isSure || isNextSure)
                    : new Sighting(node, isSure ? last : NOBODY, next, isNextSure);
        }
    }

    /** Whether this member has known a node's stopped incarnation, and since then none but its present one. */
    boolean confirms(int node, Acquaintance claim) {
        return claim.stopped != NOBODY
                && sightings.stream()
                        .filter(seen -> seen.node == node)
                        .anyMatch(seen -> seen.last == claim.stopped
                                ? seen.isSure
                                : seen.last == claim.present && seen.before == claim.stopped);
    }
}
