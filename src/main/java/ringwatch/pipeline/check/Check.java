package ringwatch.pipeline.check;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Reads;

/** One of the tests that each live transfer gets. A node has one of each, shared by all its threads. */
public interface Check extends Judge {
    /** Says how this node answers the check's questions. Called once, first. */
    void serve(Answers answers);

    /**
     * Begins to judge a transfer that is not announced yet, or returns null if this check waits for the notice.
     *
     * @param atBase the transfer as if it were at an announced position, which the reads are as of
     */
    default @Nullable HeadStart headStart(Subject atBase, Reads reads) {
        return null;
    }

    /** On the front loop: these events are saved, and will be announced unless they are void. It may change nothing but speed. */
    default void onSaved(List<Saved> events) {}

    /**
     * Like {@link #onAnnounced}, but on the front loop, before the notice's checks begin. It is for what searches keep in
     * memory apart from the shards, so that a stalled writer holds up none of them. Its background reads begin on that loop too.
     */
    default void onNotice(long through, List<Saved> events, Consumer<Consumer<Reads>> background) {}

    /**
     * For a check that keeps something in memory. Called on the writer's thread for each notice, before any question
     * that needs the notice is answered here. Must be quick. The first call after a start has no events, and says
     * where the node starts from; checks still owed may lie below that.
     *
     * @param events all that the notice newly covers, on every shard, without the void ones
     * @param background gives reads as of this notice, in the lane for long work, that are never called off
     */
    default void onAnnounced(long through, List<Saved> events, Consumer<Consumer<Reads>> background) {}

    /** Called after {@link #onAnnounced} when the notice covered a new cutoff. Checks still owed may lie below it. */
    default void onForgot(Cutoff cutoff, Consumer<Consumer<Reads>> background) {}

    /** False while a node that has just started would be too slow at this check to be called ready. */
    default boolean isWarm() {
        return true;
    }
}
