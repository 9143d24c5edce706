package ringwatch.cluster.reads;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import ringwatch.base.wire.Weight;
import ringwatch.cluster.reads.Questions.Asks;
import ringwatch.cluster.reads.Questions.Slots;
import ringwatch.store.DiskWaits;
import ringwatch.store.Erased;
import ringwatch.store.Fetch;
import ringwatch.store.WouldWait;

/** Works out the answers to one message, on one thread at a time. */
@SuppressWarnings("ReferenceEquality") // Each change of the whole shards makes a new set.
final class Answering {
    /** A message of queries gets no further answers once they weigh so much. Its asker puts the other questions again. */
    private static final long FULL_BYTES = 8 << 20;

    private final Asks asks;
    private final Copies copies;
    private final FailureLog failureLog;
    private final BitSet whole;
    private final Slots answers;

    /** The questions that have neither an answer nor failed. */
    private final BitSet left = new BitSet();

    /** What those are known to need from the disk. */
    private final List<Fetch> fetches = new ArrayList<>();

    private long bytes;

    Answering(Asks asks, Copies copies, FailureLog failureLog) {
        this.asks = asks;
        this.copies = copies;
        this.failureLog = failureLog;
        whole = copies.whole();
        var missing = BitSet.valueOf(asks.needs());
        missing.andNot(whole);
        var questions = asks.questions();
        answers = missing.isEmpty() ? Slots.empty(questions.kinds(), questions.size(), asks.label()) : Slots.NONE;
        left.set(0, answers.size());
    }

    /** Answers the questions that need no wait for the disk, and returns whether that was all. */
    boolean answerFromMemory() {
        return left.isEmpty() || DiskWaits.refusedIn(this::answerTheRest);
    }

    /** Returns true, unless waits are refused. */
    boolean answerTheRest() {
        try {
            Fetch.all(fetches);
        } catch (RuntimeException failure) {
            failureLog.survive(FailureLog.Work.QUESTION, failure);
        }
        for (int i = left.nextSetBit(0); i >= 0; i = left.nextSetBit(i + 1)) {
            left.set(i, !answer(i));
        }
        return left.isEmpty();
    }

    /** If the shards changed meanwhile, one may have been dropped under the read, so neither answers nor failures count. */
    Slots answers() {
        return copies.whole() == whole ? answers : Slots.NONE;
    }

    /**
     * A question that fails gets no answer, so its asker tries other copies. What is erased is no fault: the check has its verdict by
     * now, and a query will be told to try again.
     */
    private boolean answer(int slot) {
        var question = asks.questions().values()[slot];
        var handler = question == null ? null : answers.kinds()[slot].handler();
        try {
            if (question != null && handler != null && bytes < FULL_BYTES) {
                var answer = handler.answer(asks.shards()[slot], question);
                if (answers.weights() != null) {
                    answers.weights()[slot] = Weight.bytesOf(answer);
                    bytes += answers.weights()[slot];
                }
                answers.values()[slot] = answer;
            }
        } catch (WouldWait wait) {
            fetches.addAll(wait.fetches());
            return false;
        } catch (RuntimeException | StackOverflowError failure) {
            if (!(failure instanceof Erased) && copies.whole() == whole) {
                failureLog.survive(FailureLog.Work.QUESTION, failure);
            }
        }
        return true;
    }
}
