package ringwatch.store.disk;

import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import ringwatch.store.FactStore.Fact;

/**
 * Gathers facts, so that they enter RocksDB sorted, many at once, and on another thread than the writer. One by one, each
 * would miss the processor's cache at most levels of the memtable's skip list. Any thread may call.
 *
 * @param <B> a buffer of facts. The buffers are guarded by this object's lock, but one that is draining never changes
 */
abstract class WriteBuffer<B> {
    /** How much more may gather while the other thread is busy, if the limit itself is less. */
    private static final int LEAST_SLACK = 32_768;

    final int limit;
    private final Executor background;
    private final ReentrantLock drain = new ReentrantLock();
    private @Nullable B filling;
    private @Nullable B draining;

    /** Made by whoever drained last, so that the writer need not. */
    private @Nullable B spare;

    private int count;
    private volatile boolean holdsAny;
    private volatile boolean isLong;

    /** @param background runs a task that may use RocksDB, and may ignore its failure: the next drain meets it again */
    WriteBuffer(int limit, Executor background) {
        this.limit = limit;
        this.background = background;
    }

    abstract void add(Fact fact);

    abstract B newBuffer();

    abstract void store(B buffer) throws RocksDBException;

    /** Under the lock: the buffer to put one more fact in, which counts as so many. */
    final B fill(int weight) {
        if (filling == null) {
            filling = spare == null ? newBuffer() : spare;
            spare = null;
            holdsAny = true;
        }
        var buffer = filling;
        count += weight;
        if (count >= limit && count - weight < limit) {
            isLong = true;
            background.execute(this::drainQuietly);
        }
        return buffer;
    }

    final @Nullable B filling() {
        return filling;
    }

    final @Nullable B draining() {
        return draining;
    }

    /** Not under the lock. If the other thread cannot keep up, the writer waits for it. */
    final void keepBounded() throws RocksDBException {
        if (isLong && isOverfull()) {
            drain();
        }
    }

    /** Not under the lock. Returns when all that was buffered before the call is in RocksDB. */
    final void drain() throws RocksDBException {
        if (holdsAny) {
            drain.lock();
            try {
                storeDraining();
                swap(newBuffer());
                storeDraining();
            } finally {
                drain.unlock();
            }
        }
    }

    private void drainQuietly() {
        try {
            drain();
        } catch (RocksDBException _) {
            // The facts stay here, and the next flush reports the failure.
        }
    }

    private synchronized boolean isOverfull() {
        return count >= limit + Math.max(limit, LEAST_SLACK);
    }

    private synchronized void swap(B next) {
        spare = next;
        draining = filling;
        filling = null;
        count = 0;
        isLong = false;
    }

    private void storeDraining() throws RocksDBException {
        if (draining != null) {
            store(draining);
            synchronized (this) {
                draining = null;
                holdsAny = filling != null;
            }
        }
    }
}
