package ringwatch.pipeline.check.mule.filter;

import java.util.function.Consumer;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Invariant;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;

/** How far this node's memory has followed the log, and reads as of there. Changed only under the lock. */
final class Notices {
    private static final String WHOLE = "what is kept about mules is whole";

    final Object lock;

    /** Memory holds what all events through here said. After a start from files, the node may still be below it. */
    volatile long through = -1;

    /** Reference data is the same here as at {@link #through}. Nodes that read it as of here ask alike, and share the answer. */
    long lastReference;

    final LastChanges changes = new LastChanges();

    volatile long count;

    /** The last that an event brought since the start. */
    Cutoff cutoff = Cutoff.NONE;

    /** Whether the node has caught up with {@link #through}. Until then no read could see all that is needed. */
    boolean isCurrent;

    /** Whether the last notice was for part of an import, and no check has waited for the filter since. */
    volatile boolean isBulk;

    Consumer<Consumer<Reads>> background = _ -> {};

    /** Reads as of the first notice that had {@link #settledFor} as its last reference. Every writer has seen that, if it is old. */
    private Consumer<Consumer<Reads>> settled = _ -> {};

    private long settledFor = -1;

    Notices(Object lock) {
        this.lock = lock;
    }

    /** A notice's events have been followed. */
    void onTaken() {
        if (isCurrent && settledFor != lastReference) {
            settledFor = lastReference;
            settled = background;
        }
    }

    /** No check at or above a position sees the transfers through the one that this returns. */
    long forgottenFrom(long position) {
        return position >= cutoff.since() ? cutoff.edges() : 0;
    }

    /** Runs a change that an answer or a check brings. One that fails halfway stops the node. */
    void change(Runnable change) {
        synchronized (lock) {
            var _ = Invariant.whole(WHOLE, () -> {
                change.run();
                return true;
            });
        }
    }

    /** The answer is used under the lock. */
    <A> void ask(int shard, Question<A> question, Consumer<A> then) {
        send(
                question.lane() != Question.Lane.QUICK,
                reads -> reads.ask(shard, question, answer -> change(() -> then.accept(answer))));
    }

    /** The same, for one of a few quick reads in a row that all checks are about to wait for. It may read only reference data. */
    <A> void askInAHurry(int shard, Question<A> question, Consumer<A> then) {
        (settledFor == lastReference ? settled : background).accept(reads -> {
            reads.hurry();
            reads.ask(shard, question, answer -> change(() -> then.accept(answer)));
        });
    }

    /** A few short reads stay on the loop that follows the notices. Long work leaves it. */
    void send(boolean isLong, Consumer<Reads> questions) {
        background.accept(isLong ? reads -> reads.slowly(questions) : questions);
    }
}
