package ringwatch.store.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file only as far as the page cache has it, which Java cannot. Every failure counts as a miss: the ordinary read that
 * follows meets it again and names it. So on a file system without {@code RWF_NOWAIT} all reads miss. Any thread may call.
 */
final class CachedReads {
    private static final MethodHandle PREADV2 =
            Libc.function("preadv2", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT);
    private static final int NO_WAIT = 0x8;

    private static final int VECTOR_BYTES = 2 * Long.BYTES;
    private static final int MOST_BYTES = 32 << 10;

    /** An {@code iovec}, and the room that it points to. */
    private static final ThreadLocal<MemorySegment> BUFFER =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(VECTOR_BYTES + MOST_BYTES, Long.BYTES));

    /** Keeps the descriptor from being closed, and given to another file, during a read. */
    private final StampedLock lock = new StampedLock();

    private int descriptor;

    CachedReads(Path file) {
        descriptor = Libc.openToRead(file, 0);
    }

    byte @Nullable [] read(long offset, int length) {
        if (length > MOST_BYTES) {
            return null;
        }
        var buffer = BUFFER.get();
        buffer.setAtIndex(JAVA_LONG, 0, buffer.address() + VECTOR_BYTES);
        buffer.setAtIndex(JAVA_LONG, 1, length);
        long stamp = lock.readLock();
        try {
            long read = (long) PREADV2.invokeExact(descriptor, buffer, 1, offset, NO_WAIT);
            return read == length ? buffer.asSlice(VECTOR_BYTES, length).toArray(JAVA_BYTE) : null;
        } catch (Throwable impossible) {
            throw Libc.failure(impossible);
        } finally {
            lock.unlockRead(stamp);
        }
    }

    void close() {
        long stamp = lock.writeLock();
        try {
            Libc.close(descriptor);
            descriptor = -1;
        } finally {
            lock.unlockWrite(stamp);
        }
    }
}
