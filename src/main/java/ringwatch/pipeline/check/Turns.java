package ringwatch.pipeline.check;

import java.util.function.Consumer;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Reads;

/** How a search goes on once it has done all that it may beside the checks that have a deadline. It keeps what it holds. */
public interface Turns {
    /** For searches that count against nobody. */
    Giver UNCOUNTED = (_, reads) -> (_, step) -> reads.slowly(step);

    interface Giver {
        Turns open(Subject subject, Reads reads);

        /** From any thread: whether the sender has so many searches taking turns on this node that its others get less beside the checks. */
        default boolean isCrowded(Subject subject) {
            return false;
        }
    }

    /**
     * Runs the next step in the lane for long work, when its turn comes. No answer may be outstanding.
     *
     * @param work what the step before it cost, in edges listed or their like
     */
    void next(long work, Consumer<Reads> step);

    /** The search has ended. */
    default void close() {}
}
