package ringwatch.pipeline.check.mule.search;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;

/**
 * Runs one search in rounds, deepest move first. It follows one lead at first, because that nearly always ends the search,
 * and ever more at once when leads fail. Owned by the loop of its reads.
 */
final class Agenda {
    private static final int WIDENING = 4;
    private static final int MAX_WIDTH = 512;

    // After any of these, the search goes on in the lane for long work.
    private static final int QUICK_ROUNDS = 48;
    private static final int QUICK_QUESTIONS = 2_048;
    private static final int SLICE_MOVES = 1_024;

    /** A move costs about this many times less than a question. */
    private static final int MOVES_FOR_A_QUESTION = 16;

    private static final long SHORTEST_PAUSE_NANOS = Nanos.millis(2);
    private static final long LONGEST_PAUSE_NANOS = Nanos.millis(50);

    private final ArrayList<Runnable> stack = new ArrayList<>();
    private final List<Runnable> deferred = new ArrayList<>(0);
    private final List<Asked<?>> round = new ArrayList<>(0);
    private final Consumer<Optional<Path>> done;
    private @Nullable Path found;
    private int firstAdded;
    private int width = 1;
    private int rounds;
    private int questions;
    private int moves;
    private int unanswered;
    private int pauses;
    private boolean mustPause;

    Agenda(Consumer<Optional<Path>> done) {
        this.done = done;
    }

    /** What the search has cost so far, in questions. */
    int cost() {
        return questions + moves / MOVES_FOR_A_QUESTION;
    }

    /** The moves that one move or one round's answers add run in the order given, and before all older ones. */
    void add(Runnable move) {
        stack.add(move);
    }

    /** Runs a move once nothing else is left to do. */
    void defer(Runnable move) {
        deferred.add(move);
    }

    /** The same, after a pause that grows with each. It sends no message, so many searches can wait at once. */
    void pause(Runnable move) {
        mustPause = true;
        defer(move);
    }

    void widen() {
        width = Math.min(width * WIDENING, MAX_WIDTH);
    }

    /** The question joins the next round. */
    <A> void ask(int shard, Question<A> question, Consumer<A> then) {
        round.add(new Asked<>(shard, question, then));
    }

    void finish(Path path) {
        if (found == null) {
            found = path;
        }
    }

    void run(Reads reads) {
        for (orderAdded(); found == null && round.size() < width && !stack.isEmpty(); orderAdded()) {
            var move = stack.removeLast();
            firstAdded = stack.size();
            move.run();
            if (++moves % SLICE_MOVES == 0) {
                reads.slowly(this::run);
                return;
            }
        }
        if (found != null || (round.isEmpty() && deferred.isEmpty())) {
            done.accept(Optional.ofNullable(found));
        } else if (round.isEmpty()) {
            runDeferred(reads);
        } else {
            questions += round.size();
            unanswered = round.size();
            round.forEach(asked -> asked.send(reads, () -> onAnswer(reads)));
        }
    }

    private void runDeferred(Reads reads) {
        stack.addAll(deferred);
        deferred.clear();
        if (mustPause) {
            mustPause = false;
            reads.after(Math.min(SHORTEST_PAUSE_NANOS * ++pauses, LONGEST_PAUSE_NANOS), this::run);
        } else {
            run(reads);
        }
    }

    private void onAnswer(Reads reads) {
        if (--unanswered > 0) {
            return;
        }
        var answered = List.copyOf(round);
        round.clear();
        answered.forEach(Asked::useAnswer);
        widen();
        if (found == null && (++rounds > QUICK_ROUNDS || questions > QUICK_QUESTIONS)) {
            reads.slowly(this::run);
        } else {
            run(reads);
        }
    }

    private void orderAdded() {
        for (int low = firstAdded, high = stack.size() - 1; low < high; low++, high--) {
            Collections.swap(stack, low, high);
        }
        firstAdded = stack.size();
    }

    /** Holds an answer back, so that a round's answers are used in the order of its questions. */
    private static final class Asked<A> {
        private final int shard;
        private final Question<A> question;
        private final Consumer<A> then;
        private @Nullable A answer;

        Asked(int shard, Question<A> question, Consumer<A> then) {
            this.shard = shard;
            this.question = question;
            this.then = then;
        }

        void send(Reads reads, Runnable onAnswer) {
            reads.ask(shard, question, given -> {
                answer = given;
                onAnswer.run();
            });
        }

        void useAnswer() {
            then.accept(Objects.requireNonNull(answer));
        }
    }
}
