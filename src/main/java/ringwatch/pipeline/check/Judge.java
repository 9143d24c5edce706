package ringwatch.pipeline.check;

import java.util.Optional;
import java.util.function.Consumer;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Reads;

/** Tells whether one reason holds for an announced transfer. A {@link HeadStart} gives the answer that its {@link Check} would. */
public interface Judge {
    /**
     * Runs to the end however long that takes, unless the reads are called off: the deadline is the log's business.
     * {@code done} is called once, from any thread, with the evidence or with nothing if the reason does not hold.
     */
    void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> done);

    /**
     * The same. If its searches have ended with a weak finding, it may tell {@code onWeak} so while it still reads the evidence, once
     * and from any thread. The row then need not wait for that.
     */
    default void judge(Subject subject, Reads reads, Consumer<Reason> onWeak, Consumer<Optional<Evidence>> done) {
        judge(subject, reads, done);
    }
}
