package ringwatch.pipeline.check;

import java.util.function.Consumer;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Reads;

/** How a search goes on once it has done all that it may beside the checks that have a deadline. */
public interface Turns {
    /** For searches that count against nobody. */
    Giver UNCOUNTED = (_, reads) -> (_, step, _) -> reads.slowly(step);

    long FREE_WORK = 2048;

    interface Giver {
        Turns open(Subject subject, Reads reads);

        /** How much any search may do beside the checks, in edges listed or their like. */
        default long freeWork() {
            return FREE_WORK;
        }

        /** From any thread: whether the sender has so many searches taking turns on this node that its others get less beside the checks. */
        default boolean isCrowded(Subject subject) {
            return false;
        }
    }

    /**
     * Runs the next step in the lane for long work, when its turn comes. No answer may be outstanding.
     *
     * @param work what the step before it cost, in edges listed or their like
     * @param afterWaiting runs instead if the search must first wait for room. Only what this refers to is kept meanwhile
     */
    void next(long work, Consumer<Reads> step, Consumer<Reads> afterWaiting);

    /** The search has ended. */
    default void close() {}
}
