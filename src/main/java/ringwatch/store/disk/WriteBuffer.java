package ringwatch.store.disk;

import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import ringwatch.store.DiskWaits;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.WouldWait;

/**
 * Gathers facts, so that they enter RocksDB sorted, many at once, and on another thread than the writer. One by one, each
 * would miss the processor's cache at most levels of the memtable's skip list. A large buffer passes the
 * memtable by, as a file of its own. Reads look here too, so a check never waits for any of that. Any thread may call.
 *
 * @param <B> a buffer of facts. The buffers are guarded by this object's lock, but one that is draining never changes
 */
abstract class WriteBuffer<B> {
    /** How much more may gather while the other thread is busy, if the limit itself is less. */
    private static final long LEAST_SLACK_BYTES = 4 << 20;

    /**
     * In bytes of a buffer's memory.
     *
     * @param limitBytes the other thread takes a buffer of this size
     * @param fileBytes one of at least this size becomes a file
     */
    record Sizes(long limitBytes, long fileBytes) {}

    private final Database database;
    private final Family family;
    private final Sizes sizes;
    private final Executor background;
    private final ReentrantLock drain = new ReentrantLock();
    private @Nullable B filling;
    private @Nullable B draining;

    private long fillingBytes;
    private long drainingBytes;
    private volatile boolean holdsAny;
    private volatile boolean isLong;
    private volatile long drains;

    /** @param background runs a task that may use RocksDB, and may ignore its failure: the next drain meets it again */
    WriteBuffer(Database database, Family family, Sizes sizes, Executor background) {
        this.database = database;
        this.family = family;
        this.sizes = sizes;
        this.background = background;
    }

    abstract void add(Fact fact);

    abstract B newBuffer();

    abstract void write(B buffer, KeyWriter out) throws RocksDBException;

    /** Under the lock: the buffer to put one more fact in, which takes so much memory. */
    final B fill(int bytes) {
        if (filling == null) {
            filling = newBuffer();
            holdsAny = true;
        }
        var buffer = filling;
        fillingBytes += bytes;
        if (!isLong && fillingBytes >= sizes.limitBytes) {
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
            drainIfLong();
        }
    }

    /** Not under the lock. Whoever can wait drains early, and so leaves the room to the writer. */
    final void keepShort() throws RocksDBException {
        if (holdsAny && isHalfFull()) {
            drain();
        }
    }

    final boolean holdsAny() {
        return holdsAny;
    }

    /** It rises when facts have entered RocksDB, before they leave the buffer. */
    final long drains() {
        return drains;
    }

    /** Not under the lock. Returns when all that was buffered before the call is in RocksDB. */
    final void drain() throws RocksDBException {
        if (holdsAny) {
            if (DiskWaits.areRefused()) {
                throw new WouldWait();
            }
            drain.lock();
            try {
                storeDraining();
                swap();
                storeDraining();
            } finally {
                drain.unlock();
            }
        }
    }

    /** The long one may have been taken meanwhile, and its successor would make a small file. */
    private void drainIfLong() throws RocksDBException {
        drain.lock();
        try {
            if (isLong) {
                drain();
            }
        } finally {
            drain.unlock();
        }
    }

    private void drainQuietly() {
        try {
            drainIfLong();
        } catch (RocksDBException _) {
            // The facts stay here, and the next flush reports the failure.
        }
    }

    private synchronized boolean isOverfull() {
        return fillingBytes >= sizes.limitBytes + Math.max(sizes.limitBytes / 2, LEAST_SLACK_BYTES);
    }

    private synchronized boolean isHalfFull() {
        return fillingBytes >= sizes.limitBytes / 2;
    }

    private synchronized void swap() {
        draining = filling;
        filling = null;
        drainingBytes = fillingBytes;
        fillingBytes = 0;
        isLong = false;
    }

    private void storeDraining() throws RocksDBException {
        if (draining != null) {
            try (var out = drainingBytes >= sizes.fileBytes
                    ? database.newFile(family)
                    : new SliceWriter(database.column(family))) {
                write(draining, new RestingWriter(out, drain::hasQueuedThreads));
                out.finish();
            }
            synchronized (this) {
                drains = drains + 1;
                draining = null;
                drainingBytes = 0;
                holdsAny = filling != null;
            }
        }
    }
}
