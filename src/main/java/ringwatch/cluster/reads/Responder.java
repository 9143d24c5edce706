package ringwatch.cluster.reads;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Coalescer;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.reads.Questions.Asks;
import ringwatch.cluster.reads.Questions.Replies;
import ringwatch.cluster.reads.Questions.Slots;
import ringwatch.store.Erased;

/**
 * Answers questions from this node's copies. A message waits until the writer has seen the asker's notice, so a copy that is
 * behind is slow or says so, but never says "no edges". Every message gets one reply. Owned by one loop.
 */
final class Responder {
    /** A message that has waited this long for the writer is handed back, so that its asker can turn to another copy. */
    private static final long PARK_NANOS = Nanos.millis(40);

    private record Visit(int from, Asks asks, BooleanSupplier isLastDesk, long sinceNanos) {}

    private final Loop loop;
    private final Mesh mesh;
    private final Copies copies;
    private final FailureLog failureLog;
    private final LongConsumer onAnswered;
    private final ArrayDeque<Visit> parked = new ArrayDeque<>();
    private final Coalescer resuming;
    private final Coalescer expiring;
    private volatile boolean anyParked;

    Responder(Loop loop, Mesh mesh, Copies copies, FailureLog failureLog, LongConsumer onAnswered) {
        this.onAnswered = onAnswered;
        this.failureLog = failureLog;
        this.loop = loop;
        this.mesh = mesh;
        this.copies = copies;
        this.resuming = new Coalescer(loop, 0, this::resume);
        this.expiring = new Coalescer(loop, PARK_NANOS / 2, this::resume);
        copies.onWritten(() -> {
            if (anyParked) {
                resuming.request();
            }
        });
    }

    /** From any thread. Of several responders that are given one empty message, only the last to reach it replies. */
    void take(int from, Asks asks, BooleanSupplier isLastDesk) {
        var visit = new Visit(from, asks, isLastDesk, loop.nowNanos());
        loop.execute(() -> {
            // A reminder must not overtake what is parked.
            if (asks.questions().size() > 0 && copies.writtenIndex() >= asks.index()) {
                reply(visit, false, answer(asks));
            } else {
                parked.add(visit);
                anyParked = true;
                resuming.request();
            }
        });
    }

    boolean isOn(Loop other) {
        return loop.equals(other);
    }

    /** For this loop's own router. If the message has to wait for the writer, its reply comes the usual way. */
    void answerNow(Asks asks, Consumer<Replies> then) {
        if (copies.writtenIndex() >= asks.index()) {
            then.accept(new Replies(asks.label(), false, 0, answer(asks), 0));
        } else {
            take(mesh.self(), asks, () -> true);
        }
    }

    private void resume() {
        long written = copies.writtenIndex();
        long now = loop.nowNanos();
        for (int left = parked.size(); left > 0; left--) {
            var visit = parked.remove();
            boolean behind = written < visit.asks.index();
            if (behind && now - visit.sinceNanos < PARK_NANOS) {
                parked.add(visit);
            } else if (visit.isLastDesk.getAsBoolean()) {
                reply(visit, behind, behind ? Slots.NONE : answer(visit.asks));
            }
        }
        anyParked = !parked.isEmpty();
        if (anyParked) {
            expiring.request();
        }
    }

    /** If the shards changed meanwhile, one may have been dropped under the read, so neither answers nor failures count. */
    @SuppressWarnings("ReferenceEquality") // Each change makes a new set.
    private Slots answer(Asks asks) {
        var whole = copies.whole();
        var missing = BitSet.valueOf(asks.needs());
        missing.andNot(whole);
        if (!missing.isEmpty()) {
            return Slots.NONE;
        }
        var questions = asks.questions();
        var answers = new Slots(questions.kinds(), new Object[questions.size()]);
        for (int i = 0; i < questions.size(); i++) {
            var question = questions.values()[i];
            if (question != null) {
                answers.values()[i] = answer(questions.kinds()[i], asks.shards()[i], question, whole);
            }
        }
        return copies.whole() == whole ? answers : Slots.NONE;
    }

    /** A question that fails gets no answer, so its asker tries other copies. */
    private @Nullable Object answer(Questions.Kind kind, int shard, Object question, BitSet whole) {
        try {
            var handler = kind.handler();
            return handler == null ? null : handler.answer(shard, question);
        } catch (RuntimeException | StackOverflowError failure) {
            onFailure(failure, whole);
            return null;
        }
    }

    /** What is erased is no fault: the check has its verdict by now, and a query will be told to try again. */
    @SuppressWarnings("ReferenceEquality") // Each change makes a new set.
    private void onFailure(Throwable failure, BitSet whole) {
        if (!(failure instanceof Erased) && copies.whole() == whole) {
            failureLog.survive(FailureLog.Work.QUESTION, failure);
        }
    }

    /** An answer that cannot be written must not take the others with it. */
    private void reply(Visit visit, boolean behind, Slots answers) {
        int to = visit.from;
        var replies = new Replies(visit.asks.label(), behind, loop.queueDelayNanos(), answers, visit.asks.heldMicros());
        if (replies.label().lane() == Question.Lane.QUICK && to != mesh.self() && answers.size() > 0) {
            onAnswered.accept(loop.nowNanos() - visit.sinceNanos);
        }
        try {
            sendWhatFits(to, replies);
        } catch (RuntimeException unwritable) {
            failureLog.survive(FailureLog.Work.QUESTION, unwritable);
            for (int i = 0; i < answers.size(); i++) {
                var answer = answers.values()[i];
                if (answer != null && !isWritable(answers.kinds()[i].answer(), answer)) {
                    answers.values()[i] = null;
                }
            }
            sendWhatFits(to, replies);
        }
    }

    /** The asker puts the questions that get no answer again. */
    private void sendWhatFits(int to, Replies replies) {
        var answers = replies.answers().values();
        for (int kept = answers.length;
                !mesh.sendIfItFits(to, replies, replies.label().way()); ) {
            kept /= 2;
            Arrays.fill(answers, kept, answers.length, null);
        }
    }

    private static boolean isWritable(Codec<Object> codec, Object answer) {
        try {
            codec.encode(answer);
            return true;
        } catch (RuntimeException _) {
            return false;
        }
    }
}
