package ringwatch.store.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import ringwatch.base.files.StoredFile;

/**
 * Holds files in memory of the process's own, up to a limit. Unlike the page cache, the kernel never drops it and reads
 * it again from a disk that may have rotted, and it can lie in huge pages, which spare random reads their TLB misses.
 *
 * <p>The garbage collector frees a file's memory, since freeing it by hand would make every read count its references.
 * A quiet old generation can put that off for hours, so this asks for a collection when enough has piled up.
 */
@SuppressWarnings("restricted") // Java's own allocation can neither ask for huge pages nor exceed the heap's size.
final class FileMemory {
    private static final MethodHandle MMAP =
            Libc.function("mmap", ADDRESS, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MADVISE = Libc.function("madvise", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
    private static final MethodHandle MUNMAP = Libc.function("munmap", JAVA_INT, ADDRESS, JAVA_LONG);
    private static final int READ_WRITE = 0x3;
    private static final int PRIVATE_ANONYMOUS = 0x22;
    private static final int HUGE_PAGES = 14;

    private static final int STEP_BYTES = 1 << 20;
    private static final long MAX_GARBAGE_BYTES = 256L << 20;
    private static final int GARBAGE_SHARE_DIVISOR = 32;
    /** Linux allows a process about 65,000 mappings. */
    private static final int MAX_GARBAGE_FILES = 2_000;
    /** Lets the reads in progress end, and spaces collections out. */
    private static final int COLLECTION_DELAY_SECONDS = 1;

    /** A merge loads its run before the old ones go, so copies may pass the limit by this part of it. */
    private static final int MERGE_SHARE_DIVISOR = 10;

    private volatile long limitBytes;
    private final AtomicLong heldBytes = new AtomicLong();
    private long garbageBytes;
    private int garbageFiles;
    private boolean collecting;

    FileMemory(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    long limitBytes() {
        return limitBytes;
    }

    /** Garbage that one collection missed, or that nobody has reported yet, goes with the next call. */
    void limit(long bytes) {
        limitBytes = bytes;
        if (isOverdrawn()) {
            collectSoon();
        }
    }

    /** Whether half of the room for merges is used up. */
    boolean isOverdrawn() {
        long limit = limitBytes;
        return heldBytes.get() - limit > limit / MERGE_SHARE_DIVISOR / 2;
    }

    /** Empty past the limit and the room for merges. */
    Optional<MemorySegment> copy(StoredFile file) throws IOException {
        long size = file.size();
        if (size == 0 || !reserve(size)) {
            return Optional.empty();
        }
        var copy = allocate(size);
        for (long at = 0; at < size; at += STEP_BYTES) {
            int length = (int) Math.min(STEP_BYTES, size - at);
            file.read(at, length, copy.asSlice(at, length).asByteBuffer());
            DutyCycle.breathe();
        }
        return Optional.of(copy);
    }

    MemorySegment allocatePastTheLimit(long size) throws IOException {
        heldBytes.addAndGet(size);
        return allocate(size);
    }

    long heldBytes() {
        return heldBytes.get();
    }

    /** A file that was loaded is out of use. */
    synchronized void onDeleted(long fileBytes) {
        garbageBytes += fileBytes;
        garbageFiles++;
        boolean isMuch = garbageBytes >= Math.min(MAX_GARBAGE_BYTES, limitBytes / GARBAGE_SHARE_DIVISOR);
        if (isMuch || garbageFiles >= MAX_GARBAGE_FILES) {
            collectSoon();
        }
    }

    private synchronized void collectSoon() {
        if (!collecting) {
            collecting = true;
            CompletableFuture.delayedExecutor(COLLECTION_DELAY_SECONDS, TimeUnit.SECONDS, Thread::startVirtualThread)
                    .execute(this::collect);
        }
    }

    private void collect() {
        synchronized (this) {
            garbageBytes = 0;
            garbageFiles = 0;
            collecting = false;
        }
        System.gc();
    }

    private boolean reserve(long size) {
        long limit = limitBytes;
        LongPredicate fits = held -> held + size - limit <= limit / MERGE_SHARE_DIVISOR;
        return fits.test(heldBytes.getAndUpdate(held -> fits.test(held) ? held + size : held));
    }

    private MemorySegment allocate(long size) throws IOException {
        var memory = (MemorySegment) Libc.call(MMAP, 0L, size, READ_WRITE, PRIVATE_ANONYMOUS, -1, 0L);
        if (memory.address() == -1) {
            heldBytes.addAndGet(-size);
            throw new IOException("The kernel has no " + size + " bytes of memory to give");
        }
        Libc.call(MADVISE, memory, size, HUGE_PAGES);
        var held = heldBytes;
        return memory.reinterpret(size, Arena.ofAuto(), freed -> {
            Libc.call(MUNMAP, freed, size);
            held.addAndGet(-size);
        });
    }
}
