package ringwatch.pipeline.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;

/**
 * Runs one search in rounds, deepest move first. Unless it is a {@link Task}, it follows one lead at first, because that nearly always ends the search,
 * and ever more at once when leads fail. Past a little work it is <em>costly</em>: it and its questions leave the checks' loops,
 * and each further slice of work waits for its {@linkplain Turns turn}. Owned by the loop of its reads.
 */
public final class Agenda {
    /** It begins at the notice, with a quarter of the time gone. The few that need more rounds {@linkplain Reads#hurry hurry}. */
    private static final int UNHURRIED_ROUNDS = 1;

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

    private static final long SHORTEST_PAUSE_NANOS = Nanos.millis(3);

    /** The first so many pauses are the shortest, since the wait for a few reads ends within them. */
    private static final int SHORT_PAUSES = 12;

    private static final long LONGEST_PAUSE_NANOS = Nanos.millis(50);

    /** A task may do this many times the work that is free for any search, unless its sender has a crowd of costly ones. */
    private static final int TASK_ALLOWANCE = 4;

    /**
     * A search that mostly finds nothing, and so follows all its leads at once. When it is costly and must wait for room, it drops
     * all that it holds, and later begins again.
     *
     * @param begin adds its first moves
     * @param isWanted once this is false, it ends with nothing
     */
    public record Task(Consumer<Agenda> begin, BooleanSupplier isWanted) {}

    private final ArrayList<Runnable> stack = new ArrayList<>();
    private final List<Runnable> deferred = new ArrayList<>(0);
    private final List<Asked<?>> round = new ArrayList<>(0);
    private final @Nullable Task task;
    private final Turns.Giver giver;
    private final Subject subject;

    /** Null until it is costly. */
    private @Nullable Turns turns;

    private Consumer<Optional<Evidence>> done = _ -> {};
    private @Nullable Runnable lastResort;
    private @Nullable Evidence found;
    private @Nullable Reads lastReads;
    private int firstAdded;
    private int width = 1;
    private long chargedCost;
    private long questions;
    private long moves;
    private int unanswered;
    private int rounds;
    private int pauses;
    private boolean mustPause;

    /** Without a task, its maker adds the first moves. */
    public Agenda(Turns.Giver giver, Subject subject, @Nullable Task task) {
        this.giver = giver;
        this.subject = subject;
        this.task = task;
        if (task != null) {
            width = MAX_WIDTH;
            add(() -> task.begin.accept(this));
        }
    }

    /** What it returns runs the move once it has itself run so many times. For none, the move runs at once. */
    public static Runnable afterAll(int times, Runnable move) {
        if (times == 0) {
            move.run();
        }
        int[] left = {times};
        return () -> {
            if (--left[0] == 0) {
                move.run();
            }
        };
    }

    /** What the search has cost so far, in questions. */
    public long cost() {
        return questions + moves / MOVES_FOR_A_QUESTION;
    }

    /** The moves that one move or one round's answers add run in the order given, and before all older ones. */
    public void add(Runnable move) {
        stack.add(move);
    }

    /** Runs a move once nothing else is left to do. */
    public void defer(Runnable move) {
        deferred.add(move);
    }

    /** The same, after a pause that grows once there have been many. It sends no message, so many searches can wait at once. */
    public void pause(Runnable move) {
        mustPause = true;
        defer(move);
    }

    /** Runs a move only if all others, deferred ones too, have ended and found nothing. It takes the place of an earlier such move. */
    public void otherwise(Runnable move) {
        lastResort = move;
    }

    /** For a move that took as long as this many more. */
    public void charge(int moreMoves) {
        moves += moreMoves;
    }

    /** For one that the search has answered itself. */
    public void chargeQuestion() {
        questions++;
    }

    public void widen() {
        width = Math.min(width * WIDENING, MAX_WIDTH);
    }

    /** The question joins the next round. One that polls is free, since the wait is not its sender's doing. */
    public <A> void ask(int shard, Question<A> question, Consumer<A> then) {
        questions += question.delayNanos() > 0 ? 0 : 1;
        round.add(new Asked<>(shard, question, then));
    }

    public void finish(Evidence evidence) {
        if (found == null) {
            found = evidence;
        }
    }

    /** Those that it last ran with, for a move or an answer that begins other work on the same loop. */
    public Reads reads() {
        return Objects.requireNonNull(lastReads);
    }

    public void start(Reads reads, Consumer<Optional<Evidence>> onEnded) {
        done = onEnded;
        run(reads);
    }

    private void run(Reads reads) {
        lastReads = reads;
        if (task != null && !task.isWanted.getAsBoolean()) {
            end();
            return;
        }
        for (orderAdded(); found == null && hasRoom() && !stack.isEmpty(); orderAdded()) {
            var move = stack.removeLast();
            firstAdded = stack.size();
            move.run();
            moves++;
        }
        if (lastResort != null && isIdle()) {
            defer(lastResort);
            lastResort = null;
        }
        if (found != null || isIdle()) {
            end();
        } else if (!round.isEmpty()) {
            if (++rounds > UNHURRIED_ROUNDS) {
                reads.hurry();
            }
            unanswered = round.size();
            round.forEach(asked -> asked.send(reads, () -> onAnswer(reads)));
        } else if (stack.isEmpty()) {
            runDeferred(reads);
        } else {
            awaitTurn(reads);
        }
    }

    private boolean isIdle() {
        return round.isEmpty() && stack.isEmpty() && deferred.isEmpty();
    }

    private boolean hasRoom() {
        return round.size() < width && (turns == null ? isStillFree() : cost() - chargedCost < MAX_WIDTH);
    }

    private boolean isStillFree() {
        if (task != null) {
            long work = WORK_OF_A_QUESTION * cost();
            return work < giver.freeWork() || (work / TASK_ALLOWANCE < giver.freeWork() && !giver.isCrowded(subject));
        }
        return cost() < FEW_QUESTIONS || (cost() < FREE_QUESTIONS && !giver.isCrowded(subject));
    }

    private void awaitTurn(Reads reads) {
        turns = turns == null ? giver.open(subject, reads) : turns;
        long work = WORK_OF_A_QUESTION * (cost() - chargedCost);
        chargedCost = cost();
        Consumer<Reads> goOn = slow -> run(slow.inSlowLane());
        turns.next(work, goOn, task == null ? goOn : afresh(task));
    }

    /** What it returns does not refer to this agenda. */
    private Consumer<Reads> afresh(Task again) {
        var fresh = new Agenda(giver, subject, again);
        fresh.done = done;
        fresh.turns = turns;
        return slow -> fresh.run(slow.inSlowLane());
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
            long pauseNanos = SHORTEST_PAUSE_NANOS * Math.max(1, ++pauses - SHORT_PAUSES + 1);
            reads.after(Math.min(pauseNanos, LONGEST_PAUSE_NANOS), this::run);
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
