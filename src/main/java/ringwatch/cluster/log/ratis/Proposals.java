package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.util.concurrent.Semaphore;

/** Entries on their way into the leader's log. They enter it on the loop, which then sends them without another wake-up. */
final class Proposals {
    /** Past this, new proposals are dropped. */
    private static final int MAX_QUEUED_BYTES = 32 << 20;

    private static final int OVERHEAD_BYTES = 128;

    private final Context context;
    private final Semaphore room = new Semaphore(MAX_QUEUED_BYTES);

    /** Owned by the loop. */
    private boolean isPaused;

    Proposals(Context context) {
        this.context = context;
    }

    /** On the loop. While the lead is being passed on, one more entry would make the successor's log too short to win. */
    void setPaused(boolean paused) {
        isPaused = paused;
    }

    /** From any thread. A proposal that outlives its term is dropped. */
    void add(Replica replica, byte[] entry) {
        long term = replica.info().getCurrentTerm();
        if (replica.leads() && room.tryAcquire(entry.length + OVERHEAD_BYTES)) {
            context.loop().execute(() -> submit(replica, term, entry));
        }
    }

    private void submit(Replica replica, long term, byte[] entry) {
        room.release(entry.length + OVERHEAD_BYTES);
        try {
            if (replica.info().getCurrentTerm() == term && !isPaused) {
                replica.propose(entry);
            }
        } catch (IOException e) {
            context.logger().debug("A proposal was refused", e);
        } catch (RuntimeException e) {
            // Ratis fails its own count of requests if one comes just as the leader steps down.
            if (replica.info().isAlive() && replica.leads()) {
                throw e;
            }
        }
    }
}
