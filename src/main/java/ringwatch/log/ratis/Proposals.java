package ringwatch.log.ratis;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Entries on their way into the leader's log. Ratis makes its caller wait when the disk is behind; this does not. */
final class Proposals {
    private static final Logger LOG = LoggerFactory.getLogger(Proposals.class);

    /** Past this, new proposals are dropped. */
    private static final int MAX_QUEUED_BYTES = 32 << 20;

    private static final int OVERHEAD_BYTES = 128;

    private final BlockingQueue<Proposal> queue = new LinkedBlockingQueue<>();
    private final Semaphore room = new Semaphore(MAX_QUEUED_BYTES);

    private record Proposal(Replica replica, long term, byte[] entry) {}

    void add(Replica replica, byte[] entry) {
        long term = replica.info().getCurrentTerm();
        if (replica.leads() && room.tryAcquire(entry.length + OVERHEAD_BYTES)) {
            queue.add(new Proposal(replica, term, entry));
        }
    }

    /** Passes on one proposal, if one comes in time. One that has outlived its term is dropped. */
    void submitNext(Duration patience) throws InterruptedException {
        var next = queue.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
        if (next == null) {
            return;
        }
        try {
            if (next.replica().info().getCurrentTerm() == next.term()) {
                next.replica().propose(next.entry());
            }
        } catch (IOException e) {
            LOG.debug("A proposal was refused", e);
        } finally {
            room.release(next.entry().length + OVERHEAD_BYTES);
        }
    }
}
