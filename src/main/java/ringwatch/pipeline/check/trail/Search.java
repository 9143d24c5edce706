package ringwatch.pipeline.check.trail;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import ringwatch.store.Edges;

/** A search as a series of rounds. It reads nothing itself, and is owned by one thread at a time. */
interface Search {
    record Answer(Trail trail, Edges.Slice slice) {}

    /**
     * The probes of the next round, of about this much likely work at most, or none if it cannot go on. That alone proves nothing.
     *
     * @param isCached as {@link Graph#isCached}
     */
    List<Probe> nextRound(int mostWork, Predicate<Trail> isCached);

    /** Takes the answers to the last round's probes, in their order. */
    void absorb(List<Probe> probes, List<Edges.Slice> slices);

    /** Probes that it is likely to make, given all the answers to its first round, or some to earlier guesses. It changes nothing. */
    default List<Probe> likelyAfter(List<Answer> answers) {
        return List.of();
    }

    /** The likely work of the legs that it knows it must still list, if it is to find nothing. Those may lead to more. */
    long workLeft();

    /** Whether no open trail is left that could lead to a finding. Only this shows that a search without a witness has nothing to find. */
    boolean isExhausted();

    /**
     * What an ended search has found: the other legs, in an order that makes a path when the judged transfer
     * is put last.
     */
    Optional<List<Leg>> witness();
}
