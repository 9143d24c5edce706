package ringwatch.base.loop;

import java.util.concurrent.atomic.AtomicReference;

/**
 * Runs a task once for any number of requests, and no more often than a gap allows. This is how work forms batches.
 *
 * <p>Each run sets the timer for the end of its gap. So a request from another thread within the gap wakes nobody.
 */
public final class Coalescer {
    private enum State {
        IDLE,
        RESTING,
        REQUESTED
    }

    private final Loop loop;
    private final Runnable task;
    private final Runnable run = this::run;
    private final Runnable endRest = this::endRest;
    private final AtomicReference<State> state = new AtomicReference<>(State.IDLE);

    // Owned by the loop.
    private long gapNanos;
    private boolean isTimed;
    private boolean isPutOff;
    private long restEndsNanos;

    public Coalescer(Loop loop, long gapNanos, Runnable task) {
        this.loop = loop;
        this.gapNanos = gapNanos;
        this.task = task;
    }

    /** On the loop. It holds from the next run on. */
    public void setGap(long nanos) {
        gapNanos = nanos;
    }

    /** From any thread. The task will start after this call. */
    public void request() {
        if (state.get() != State.REQUESTED && state.getAndSet(State.REQUESTED) == State.IDLE) {
            loop.execute(run);
        }
    }

    /** On the loop: as {@link #request}, but within a gap the task runs now, and the gap begins anew. */
    public void requestNow() {
        if (isTimed) {
            isPutOff = true;
            run();
        } else {
            request();
        }
    }

    private void run() {
        if (gapNanos > 0) {
            state.set(State.RESTING);
            restEndsNanos = loop.nowNanos() + gapNanos;
            if (!isTimed) {
                isTimed = true;
                loop.after(gapNanos, endRest);
            }
        } else {
            state.set(State.IDLE);
        }
        task.run();
    }

    private void endRest() {
        isTimed = isPutOff;
        isPutOff = false;
        if (isTimed) {
            loop.after(Math.max(0, restEndsNanos - loop.nowNanos()), endRest);
        } else if (!state.compareAndSet(State.RESTING, State.IDLE)) {
            run();
        }
    }
}
