package ringwatch.serve.casework;

import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;

/** Fills maps with the shards' answers, and asks nothing that a map has already. */
record Asking(Keys keys, Reads reads) {
    /** Asks about each item on the shard of a name. */
    <T, A> void each(
            Stream<T> all, Function<T, Name> home, Function<T, Question<A>> question, Map<T, A> into, Runnable then) {
        var items = all.distinct().filter(item -> !into.containsKey(item)).toList();
        reads.askAll(items, item -> keys.shard(home.apply(item)), question, answers -> {
            IntStream.range(0, items.size()).forEach(i -> into.put(items.get(i), answers.get(i)));
            then.run();
        });
    }

    void histories(Stream<Thing.Actions> subjects, Map<Thing.Actions, History> into, Runnable then) {
        each(subjects, Thing.Actions::subject, it -> new Archive.HistoryOf(it.target(), it.subject()), into, then);
    }

    /** For two kinds of question that go at once, and so in one message to each node. */
    static Runnable afterBoth(Runnable then) {
        int[] left = {2};
        return () -> {
            if (--left[0] == 0) {
                then.run();
            }
        };
    }
}
