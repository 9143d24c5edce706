package ringwatch.cluster.reads;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.cluster.reads.Questions.Asks;
import ringwatch.cluster.reads.Questions.Kind;
import ringwatch.cluster.reads.Questions.Label;
import ringwatch.cluster.reads.Questions.Slots;

/** Questions for one group that travel, and are tracked, as one message. They stand in columns. Owned by its router's loop. */
final class QuestionBatch {
    private static final int FIRST_SLOTS = 4;

    /** Takes the answer to a question about several shards. */
    interface Divisible extends Consumer<Object> {
        /** Asks anew, with a question for each shard. */
        void divide(Courier courier);
    }

    final Groups.Group group;

    /** Of the placement that the group is from. */
    final long version;

    /** The nodes that have it and have not replied. It goes to none of them again. */
    final IntList heldBy = new IntArrayList(1);

    /** The places in the group of the copies that have handed it back in this round, as bits. */
    int handedBack;

    /** Whether one of them did so for a reason other than its writer's lag. */
    boolean refused;

    /** Whether it is one question that needs one shard, and so cannot be taken apart. */
    boolean isAlone;

    boolean isResting;

    /** Whether it and its answers wait for no tick. */
    boolean isUrgent;

    /** How often all the copies have refused it. */
    int rounds;

    /** When it was last sent or, between rounds, when it may be sent again. */
    long dueNanos;

    private Job[] jobs = new Job[FIRST_SLOTS];
    private int[] shards = new int[FIRST_SLOTS];
    private Kind[] kinds = new Kind[FIRST_SLOTS];
    private Object[] takers = new Object[FIRST_SLOTS];

    /** A slot is emptied when it is answered or called off. */
    private @Nullable Object[] questions = new Object[FIRST_SLOTS];

    private int size;
    private long index;
    private boolean isOpen;

    QuestionBatch(Groups.Group group, long version) {
        this.group = group;
        this.version = version;
    }

    int size() {
        return size;
    }

    /** The entry of the log that a copy must have written. */
    long index() {
        return index;
    }

    void add(Job job, int shard, Kind kind, Object question, Consumer<?> taker) {
        if (size == jobs.length) {
            jobs = Arrays.copyOf(jobs, 2 * size);
            shards = Arrays.copyOf(shards, 2 * size);
            kinds = Arrays.copyOf(kinds, 2 * size);
            takers = Arrays.copyOf(takers, 2 * size);
            questions = Arrays.copyOf(questions, 2 * size);
        }
        jobs[size] = job;
        shards[size] = shard;
        kinds[size] = kind;
        takers[size] = taker;
        questions[size++] = question;
        index = Math.max(index, job.index());
    }

    /** Drops the questions of jobs that are called off, and says whether any is left. */
    boolean isWanted() {
        boolean wanted = false;
        for (int i = 0; i < size; i++) {
            if (jobs[i].isCalledOff()) {
                questions[i] = null;
            }
            wanted |= questions[i] != null;
        }
        return wanted;
    }

    /** The least of the jobs that still wait for an answer. */
    long slackNanos(long nowNanos) {
        long least = Long.MAX_VALUE;
        for (int i = 0; i < size; i++) {
            least = questions[i] == null ? least : Math.min(least, jobs[i].slackNanos(nowNanos));
        }
        return least;
    }

    /** Whether a sockets' thread can write it, and answer it, without holding packets up. */
    boolean isBrief() {
        return SocketDesk.areBrief(questions, size);
    }

    /** It takes in others until its message is made. */
    synchronized void open() {
        isOpen = true;
    }

    /** Takes over the other's questions if its own message is still to be made and has room, and returns whether it did. */
    synchronized boolean takeIn(QuestionBatch other) {
        boolean takes = isOpen && version == other.version && size + other.size <= SocketDesk.MOST_QUESTIONS;
        for (int i = 0; takes && i < other.size; i++) {
            var question = other.questions[i];
            if (question != null) {
                add(other.jobs[i], other.shards[i], other.kinds[i], question, other.taker(i));
            }
        }
        return takes;
    }

    /** From any thread while it is open. A question that is called off meanwhile may still be in the message. */
    synchronized Asks asks(Label label) {
        isOpen = false;
        var slots = new Slots(kinds, Arrays.copyOf(questions, size), null);
        return new Asks(label, false, index, group.shards(), Arrays.copyOf(shards, size), slots);
    }

    /** Hands each answer to its job, unless another copy's came first. */
    void take(Slots answers, FailureLog failureLog) {
        for (int i = 0; i < answers.size(); i++) {
            var answer = answers.values()[i];
            if (answer != null && questions[i] != null) {
                questions[i] = null;
                if (answers.weights() == null || jobs[i].findsRoom(answers.weights()[i])) {
                    jobs[i].step(taker(i), answer, failureLog);
                }
            }
        }
    }

    /** Gives up the open questions, each of which then travels alone and needs only its own shard. */
    void scatter(Courier courier) {
        for (int i = 0; i < size; i++) {
            var question = questions[i];
            questions[i] = null;
            if (question != null && takers[i] instanceof Divisible several) {
                several.divide(courier);
            } else if (question != null) {
                courier.askAlone(jobs[i], shards[i], (Question<?>) question, taker(i));
            }
        }
    }

    @SuppressWarnings("unchecked") // A question's kind makes answers of the type that its taker wants.
    private Consumer<Object> taker(int slot) {
        return (Consumer<Object>) takers[slot];
    }
}
