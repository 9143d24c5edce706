package ringwatch.pipeline.check.mule.search;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Turns;

/**
 * Runs one search in rounds, deepest move first. It follows one lead at first, because that nearly always ends the search,
 * and ever more at once when leads fail. Past a little work it is <em>costly</em>: it and its questions leave the checks' loops,
 * and each further slice of work waits for its {@linkplain Turns turn}. Owned by the loop of its reads.
 */
final class Agenda {
    private static final int WIDENING = 4;
    private static final int MAX_WIDTH = 256;

    /** So many questions are about the work that any search for a ring may do beside the other checks. */
    private static final int FREE_QUESTIONS = 64;

    /** A sender with a crowd of costly searches gets only so many, which is more than most checks need. */
    private static final int FEW_QUESTIONS = 12;

    /** A question takes about as long as listing this many edges. */
    private static final int WORK_OF_A_QUESTION = 32;

    /** A move costs about this many times less than a question. */
    private static final int MOVES_FOR_A_QUESTION = 16;

    private static final long SHORTEST_PAUSE_NANOS = Nanos.millis(2);
    private static final long LONGEST_PAUSE_NANOS = Nanos.millis(50);

    private final ArrayList<Runnable> stack = new ArrayList<>();
    private final List<Runnable> deferred = new ArrayList<>(0);
    private final List<Asked<?>> round = new ArrayList<>(0);
    private final Consumer<Optional<Path>> done;
    private final Turns.Giver giver;
    private final Subject subject;

    /** Null until it is costly. */
    private @Nullable Turns turns;

    private @Nullable Path found;
    private int firstAdded;
    private int width = 1;
    private int chargedCost;
    private int questions;
    private int moves;
    private int unanswered;
    private int pauses;
    private boolean mustPause;

    Agenda(Turns.Giver giver, Subject subject, Consumer<Optional<Path>> done) {
        this.giver = giver;
        this.subject = subject;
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

    /** The question joins the next round. One that polls is free, since the wait is not its sender's doing. */
    <A> void ask(int shard, Question<A> question, Consumer<A> then) {
        questions += question.delayNanos() > 0 ? 0 : 1;
        round.add(new Asked<>(shard, question, then));
    }

    void finish(Path path) {
        if (found == null) {
            found = path;
        }
    }

    void run(Reads reads) {
        for (orderAdded(); found == null && hasRoom() && !stack.isEmpty(); orderAdded()) {
            var move = stack.removeLast();
            firstAdded = stack.size();
            move.run();
            moves++;
        }
        if (found != null || (round.isEmpty() && stack.isEmpty() && deferred.isEmpty())) {
            end();
        } else if (!round.isEmpty()) {
            unanswered = round.size();
            round.forEach(asked -> asked.send(reads, () -> onAnswer(reads)));
        } else if (stack.isEmpty()) {
            runDeferred(reads);
        } else {
            awaitTurn(reads);
        }
    }

    private boolean hasRoom() {
        return round.size() < width && (turns == null ? isStillFree() : cost() - chargedCost < MAX_WIDTH);
    }

    private boolean isStillFree() {
        return cost() < FEW_QUESTIONS || (cost() < FREE_QUESTIONS && !giver.isCrowded(subject));
    }

    private void awaitTurn(Reads reads) {
        turns = turns == null ? giver.open(subject, reads) : turns;
        long work = (long) WORK_OF_A_QUESTION * (cost() - chargedCost);
        chargedCost = cost();
        turns.next(work, slow -> run(slow.inSlowLane()));
    }

    private void end() {
        if (turns != null) {
            turns.close();
        }
        done.accept(Optional.ofNullable(found));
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
        run(reads);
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
