package ringwatch.check.mule;

import java.util.function.Consumer;
import ringwatch.cluster.Question;
import ringwatch.cluster.Reads;

/** The last notice that this node has followed, and background reads as of it. Guarded by the lock of {@link Filters}. */
final class Notices {
    /** A notice with more events is taken for part of an import. */
    private static final int CALM_EVENTS = 1_000;

    private final Object lock;
    private Consumer<Consumer<Reads>> background = _ -> {};
    private long announced;
    private long count;
    private boolean calm;

    Notices(Object lock) {
        this.lock = lock;
    }

    void onAnnounced(long through, int events, Consumer<Consumer<Reads>> background) {
        this.background = background;
        announced = through;
        calm = events <= CALM_EVENTS;
        count++;
    }

    long announced() {
        return announced;
    }

    long count() {
        return count;
    }

    boolean hasBegun() {
        return count > 0;
    }

    /** Whether this is a time for reading ahead. What is read during an import is soon out of date. */
    boolean isCalm() {
        return calm;
    }

    Consumer<Consumer<Reads>> background() {
        return background;
    }

    /** The answer is used under the lock. */
    <A> void ask(int shard, Question<A> question, Consumer<A> then) {
        background.accept(reads -> reads.ask(shard, question, answer -> {
            synchronized (lock) {
                then.accept(answer);
            }
        }));
    }
}
