package ringwatch.cluster.reads;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.reads.Questions.Asks;

/**
 * Answers on the loop that reads the questions' sockets. That wakes no other thread, but every packet that comes or goes meanwhile
 * has to wait. So it takes only small messages, and only for a share of the loop's time.
 */
final class SocketDesk {
    static final int MOST_QUESTIONS = 16;

    /** Of tasks that have not been charged yet. */
    private static final int MOST_WAITING = 8;

    /** It answers for one part in so many of the time. */
    private static final int SHARE = 4;

    /** It may save up for so much work in a row. */
    private static final long BURST_NANOS = Nanos.micros(500);

    /** A longer task was a pause, and says little about the next. */
    private static final long LONGEST_TASK_NANOS = Nanos.millis(25);

    final Responder responder;
    private final Loop loop;
    private final AtomicInteger waiting = new AtomicInteger();

    /** When the work so far is paid for. The loop alone writes it. */
    private volatile long paidNanos;

    SocketDesk(Loop loop, Function<Loop, Responder> responderOn) {
        this.loop = loop;
        this.paidNanos = loop.nowNanos();
        this.responder = responderOn.apply(new Charged());
    }

    /** From any thread. Returns false if another loop must answer. */
    boolean take(int from, Asks asks) {
        boolean takes = paidNanos - loop.nowNanos() <= SHARE * BURST_NANOS
                && waiting.get() < MOST_WAITING
                && loop.heldUpNanos() < Shards.FREE_NANOS
                && areBrief(asks.questions().values(), asks.questions().size());
        if (takes) {
            responder.take(from, asks, () -> true);
        }
        return takes;
    }

    /** Whether the first so many make a small message. */
    static boolean areBrief(@Nullable Object[] questions, int count) {
        for (int i = 0; i < count; i++) {
            if (questions[i] instanceof Question<?> question && !question.isBrief()) {
                return false;
            }
        }
        return count <= MOST_QUESTIONS;
    }

    /** The loop as its responder sees it. */
    private final class Charged implements Loop {
        @Override
        public void execute(Runnable task) {
            waiting.incrementAndGet();
            loop.execute(() -> {
                waiting.decrementAndGet();
                charge(task);
            });
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            loop.after(delayNanos, () -> charge(task));
        }

        @Override
        public long nowNanos() {
            return loop.nowNanos();
        }

        @Override
        public long queueDelayNanos() {
            return loop.queueDelayNanos();
        }

        private void charge(Runnable task) {
            long beganNanos = loop.nowNanos();
            task.run();
            long fromNanos = paidNanos - beganNanos > 0 ? paidNanos : beganNanos;
            paidNanos = fromNanos + SHARE * Math.min(loop.nowNanos() - beganNanos, LONGEST_TASK_NANOS);
        }
    }
}
