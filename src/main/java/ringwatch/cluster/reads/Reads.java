package ringwatch.cluster.reads;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * One job's way to the shards, as of some notice: every copy that answers has seen it. Owned by one loop, where its
 * callbacks run too, never within the call.
 */
public interface Reads {
    /** Asks some copy, and others if it fails, until one answers or the job is called off. Questions to one group travel together. */
    <A> void ask(int shard, Question<A> question, Consumer<A> then);

    /**
     * Asks about many items with one question for each group of shards that have the same copies. Item {@code i} lies on
     * {@code shards[i]}. Each answer comes with the items that its question was made for, and each item is answered once.
     * If shards move meanwhile, {@code question} is called again for smaller parts. The handler is told the first item's
     * shard, and may read them all.
     */
    default <A> void askGroups(int[] shards, Function<int[], Question<A>> question, BiConsumer<int[], A> then) {
        for (int[] items : Groups.split(shards, Groups.allOf(shards), shard -> shard)) {
            ask(shards[items[0]], question.apply(items), answer -> then.accept(items, answer));
        }
    }

    /** Whether the job began after its deadline, so that it gains nothing from the quick lane. */
    default boolean isLate() {
        return false;
    }

    /**
     * Says that the job will need many rounds, before its age shows it. Its quick questions then become urgent sooner.
     * Those of a job with no deadline all are, beyond the node's budget, so that is for few.
     */
    default void hurry() {}

    /** The same reads, for questions that no row waits for. Those are never urgent. */
    default Reads atLeisure() {
        return this;
    }

    /** From any thread: whether nobody wants the job's result any more. */
    default boolean isCalledOff() {
        return false;
    }

    /** Goes on after a pause, on the same loop, and sends nothing meanwhile. */
    default void after(long delayNanos, Consumer<Reads> rest) {
        slowly(rest);
    }

    /** Goes on in the lane for long work, after what waits there. A long job calls it between slices. An answer still outstanding comes to the old loop. */
    void slowly(Consumer<Reads> rest);

    /** The same reads, but what they would ask in the quick lane goes in the slow one. */
    default Reads inSlowLane() {
        return this;
    }

    /** Asks all the questions at once, and gives the answers in the same order. With none it calls back at once. */
    default <T, A> void askAll(
            List<T> items, ToIntFunction<T> shard, Function<T, Question<A>> question, Consumer<List<A>> then) {
        var answers = new ArrayList<A>(Collections.nCopies(items.size(), null));
        int[] missing = {items.size()};
        for (int i = 0; i < items.size(); i++) {
            int slot = i;
            ask(shard.applyAsInt(items.get(i)), question.apply(items.get(i)), answer -> {
                answers.set(slot, answer);
                if (--missing[0] == 0) {
                    then.accept(answers);
                }
            });
        }
        if (items.isEmpty()) {
            then.accept(answers);
        }
    }

    default <A> void askEveryShard(int shards, Question<A> question, Consumer<List<A>> then) {
        askAll(IntStream.range(0, shards).boxed().toList(), shard -> shard, _ -> question, then);
    }
}
