package ringwatch.pipeline.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;

/**
 * Carries questions and answers through their codecs, in rounds. Within a round the order follows from a seed, and so
 * does the node that answers.
 */
public final class OneProcessReads implements Reads {
    private record Served(Codec<Object> questions, Codec<Object> answers, Answers.Handler<Object, Object> handler) {}

    /** The handlers of one node. */
    public static final class Node implements Answers {
        private final Map<Class<?>, Served> kinds = new HashMap<>();

        @Override
        @SuppressWarnings("unchecked") // A kind's codecs and handler are filed together, under that kind.
        public <A, Q extends Question<A>> void serve(Class<Q> kind, Class<A> answerKind, Handler<Q, A> handler) {
            kinds.put(
                    kind,
                    new Served(
                            (Codec<Object>) (Codec<?>) Codec.of(kind),
                            (Codec<Object>) Codec.of(answerKind),
                            (Handler<Object, Object>) (Handler<?, ?>) handler));
        }

        /** Both pass through their codecs, and {@code sent} hears how many bytes they took. */
        @SuppressWarnings("unchecked") // The question's kind was served with this kind of answer.
        public <A> A answer(int shard, Question<A> question, IntConsumer sent) {
            var served = kinds.get(question.getClass());
            var asked = served.questions().encode(question);
            var answer = served.answers()
                    .encode(served.handler().answer(shard, served.questions().decode(asked)));
            sent.accept(asked.length + answer.length);
            return (A) served.answers().decode(answer);
        }
    }

    private final List<Node> nodes;
    private final SplittableRandom random;
    private List<Runnable> waiting = new ArrayList<>();
    private final List<Runnable> held = new ArrayList<>();
    private String kindToHold = "";
    private long questions;
    private long quickQuestions;
    private long rounds;
    private long bytes;
    private long restedNanos;

    public OneProcessReads(List<Node> nodes, SplittableRandom random) {
        this.nodes = nodes;
        this.random = random;
    }

    @Override
    public <A> void ask(int shard, Question<A> question, Consumer<A> then) {
        questions++;
        quickQuestions += question.lane() == Question.Lane.QUICK ? 1 : 0;
        waiting.add(() -> {
            var answer = nodes.get(random.nextInt(nodes.size())).answer(shard, question, sent -> bytes += sent);
            Runnable arrival = () -> then.accept(answer);
            if (question.getClass().getSimpleName().equals(kindToHold)) {
                kindToHold = "";
                held.add(arrival);
            } else {
                arrival.run();
            }
        });
    }

    @Override
    public void slowly(Consumer<Reads> rest) {
        waiting.add(() -> rest.accept(this));
    }

    /** A pause takes a round, however long it is. */
    @Override
    public void after(long delayNanos, Consumer<Reads> rest) {
        restedNanos += delayNanos;
        slowly(rest);
    }

    public long restedNanos() {
        return restedNanos;
    }

    /** Answers all that has been asked so far. Returns whether anything had been. */
    public boolean runRound() {
        if (waiting.isEmpty()) {
            return false;
        }
        var round = waiting;
        waiting = new ArrayList<>();
        rounds++;
        while (!round.isEmpty()) {
            int next = random.nextInt(round.size());
            var task = round.set(next, round.getLast());
            round.removeLast();
            task.run();
        }
        return true;
    }

    /** Holds back the next answer to a kind of question, given by its simple name, so that later ones overtake it. */
    public void holdOne(String kind) {
        kindToHold = kind;
    }

    /** Lets one of the held answers into the next round. Returns whether there was any. */
    public boolean releaseOne() {
        return !held.isEmpty() && waiting.add(held.remove(random.nextInt(held.size())));
    }

    public long questions() {
        return questions;
    }

    /** Those of them that were for the lane of checks with a deadline. */
    public long quickQuestions() {
        return quickQuestions;
    }

    public long rounds() {
        return rounds;
    }

    /** Of questions and answers together. */
    public long bytes() {
        return bytes;
    }
}
