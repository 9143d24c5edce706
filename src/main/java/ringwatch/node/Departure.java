package ringwatch.node;

import java.util.function.BooleanSupplier;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.leader.HandOver;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.pipeline.write.Checkpointer;

/**
 * Winds a node down so that nobody notices: it tells the others, passes on the lead, and takes a checkpoint to start
 * quickly from. No step is needed for safety, so each has a time limit. Owned by the front loop.
 */
record Departure(Loop loop, Ledger ledger, HandOver handOver, Checkpointer checkpointer) {
    private static final long LOOK_NANOS = Nanos.millis(10);

    /** By then the checks and questions that came before the news are answered. */
    private static final long LINGER_NANOS = Nanos.millis(150);

    private static final long HAND_OVER_NANOS = Nanos.seconds(1);
    private static final long CHECKPOINT_NANOS = Nanos.seconds(2);

    /** The node has just said that it is no longer ready. */
    void begin(Runnable done) {
        handOver.onStopping();
        loop.after(LINGER_NANOS, () -> await(() -> !handOver.isOwed(), HAND_OVER_NANOS, () -> checkpoint(done)));
    }

    private void checkpoint(Runnable done) {
        long index = ledger.index();
        checkpointer.hurry();
        await(() -> checkpointer.durable().index() >= index, CHECKPOINT_NANOS, done);
    }

    private void await(BooleanSupplier condition, long leftNanos, Runnable then) {
        if (leftNanos <= 0 || condition.getAsBoolean()) {
            then.run();
        } else {
            loop.after(LOOK_NANOS, () -> await(condition, leftNanos - LOOK_NANOS, then));
        }
    }
}
