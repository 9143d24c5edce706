package ringwatch.check.mule;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.cluster.Question;
import ringwatch.cluster.Reads;

/**
 * Runs one search in rounds, deepest move first. It asks one question a round at first, because the first lead nearly
 * always ends the search, and ever more at once when leads fail. Owned by the loop of its reads.
 */
final class Moves {
    private static final int NARROW_ROUNDS = 2;
    private static final int WIDENING = 4;
    private static final int MAX_WIDTH = 512;

    /** A search that has guessed its next question so often is mostly following false leads. */
    private static final int MAX_GUESSES = 12;

    /** After either, the search goes on in the lane for long work. */
    private static final int QUICK_ROUNDS = 48;

    private static final int QUICK_QUESTIONS = 2_048;

    private final Deque<Runnable> stack = new ArrayDeque<>();
    private final List<Runnable> added = new ArrayList<>();
    private final List<Asked<?>> round = new ArrayList<>();
    private final List<Asked<?>> early = new ArrayList<>(0);
    private final Map<Question<?>, Object> answeredEarly = new HashMap<>();
    private final Runnable afterRound;
    private final Consumer<Optional<Path>> done;
    private @Nullable Path found;
    private int width = 1;
    private int rounds;
    private int questions;
    private int guesses;
    private int unanswered;

    /** {@code afterRound} runs after the answers of each round that found nothing. */
    Moves(Runnable afterRound, Consumer<Optional<Path>> done) {
        this.afterRound = afterRound;
        this.done = done;
    }

    int questions() {
        return questions;
    }

    /** Moves added by one move, or by one round's answers, run in the order given and before all older ones. */
    void add(Runnable move) {
        added.add(move);
    }

    <A> void ask(int shard, Question<A> question, Consumer<A> then) {
        add(() -> {
            @SuppressWarnings("unchecked") // An answer is filed under its own question.
            A answer = (A) answeredEarly.remove(question);
            if (answer == null) {
                round.add(new Asked<>(shard, question, then));
            } else {
                questions++;
                then.accept(answer);
            }
        });
    }

    /** Sends a question with the next round, so that it costs no round of its own if a later move asks it. */
    <A> void askEarly(int shard, Question<A> question) {
        if (++guesses <= MAX_GUESSES) {
            early.add(new Asked<>(shard, question, answer -> answeredEarly.put(question, answer)));
        }
    }

    /** Forgets all moves that are still to run. */
    void clear() {
        stack.clear();
        added.clear();
    }

    void finish(Path path) {
        if (found == null) {
            found = path;
        }
    }

    void run(Reads reads) {
        stackAdded();
        while (found == null && round.size() < width && !stack.isEmpty()) {
            stack.pop().run();
            stackAdded();
        }
        if (found != null || round.isEmpty()) {
            done.accept(Optional.ofNullable(found));
            return;
        }
        questions += round.size();
        round.addAll(early);
        early.clear();
        unanswered = round.size();
        if (++rounds >= NARROW_ROUNDS) {
            width = Math.min(width * WIDENING, MAX_WIDTH);
        }
        round.forEach(asked -> asked.send(reads, () -> onAnswer(reads)));
    }

    private void onAnswer(Reads reads) {
        if (--unanswered > 0) {
            return;
        }
        round.forEach(Asked::useAnswer);
        round.clear();
        if (found == null) {
            afterRound.run();
        }
        if (found == null && (rounds > QUICK_ROUNDS || questions > QUICK_QUESTIONS)) {
            reads.slowly(this::run);
        } else {
            run(reads);
        }
    }

    private void stackAdded() {
        while (!added.isEmpty()) {
            stack.push(added.removeLast());
        }
    }

    /** Holds an answer back, so that a round's answers are used in the order of its questions. */
    private static final class Asked<A> {
        private final int shard;
        private final Question<A> question;
        private final Consumer<A> then;
        private Runnable use = () -> {};

        Asked(int shard, Question<A> question, Consumer<A> then) {
            this.shard = shard;
            this.question = question;
            this.then = then;
        }

        void send(Reads reads, Runnable onAnswer) {
            reads.ask(shard, question, answer -> {
                use = () -> then.accept(answer);
                onAnswer.run();
            });
        }

        void useAnswer() {
            use.run();
        }
    }
}
