package ringwatch.store.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One thread's small reads past the page cache. It hands the kernel many in one call and sleeps once for all, by Linux's own
 * asynchronous I/O, which containers allow where they forbid io_uring. Without that, every read fails.
 */
final class ReadQueue {
    private static final MethodHandle SYSCALL =
            Libc.function("syscall", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);

    private static final int MOST_READS = 64;
    private static final int PAGE_BYTES = 4096;
    private static final int BUFFER_BYTES = 2 * MOST_READS * PAGE_BYTES;

    /** Two reads with no more between them make one request, since its size hardly adds to its cost. */
    private static final int MOST_GAP_BYTES = 2 * PAGE_BYTES;

    // Of struct iocb and struct io_event, in words. Both begin with the caller's own number, and operation 0 is a read.
    private static final int REQUEST_WORDS = 8;
    private static final int EVENT_WORDS = 4;
    private static final int RESULT_WORD = 2;

    private static final ThreadLocal<Optional<ReadQueue>> OF_THREAD =
            ThreadLocal.withInitial(() -> Abi.OF_MACHINE.flatMap(ReadQueue::open));

    /** One read, for the thread that began it. */
    static final class Read {
        private final DirectFile file;
        private final long offset;
        private final int length;
        private @Nullable ReadQueue waitsIn;
        private int request;
        private byte @Nullable [] bytes;

        private Read(DirectFile file, long offset, int length) {
            this.file = file;
            this.offset = offset;
            this.length = length;
        }

        private long start() {
            return offset & -PAGE_BYTES;
        }

        private long end() {
            return Math.ceilDiv(offset + length, PAGE_BYTES) * PAGE_BYTES;
        }

        /** Null if it failed in any way. */
        byte @Nullable [] await() {
            if (waitsIn != null) {
                waitsIn.drain();
            }
            return bytes;
        }
    }

    /** Whole pages of a file, and their place in the buffer. Several reads may share them. */
    private record Request(DirectFile file, long start, long end, long place) {
        boolean covers(Read read) {
            return file.equals(read.file) && start <= read.offset && read.offset + read.length <= end;
        }

        boolean leadsTo(Read read) {
            return file.equals(read.file) && start <= read.offset && read.start() <= end + MOST_GAP_BYTES;
        }

        long placeOf(long offset) {
            return place + offset - start;
        }
    }

    private final Abi abi;
    private final long context;
    private final MemorySegment buffer = Arena.ofAuto().allocate(BUFFER_BYTES, PAGE_BYTES);
    private final MemorySegment blocks = Arena.ofAuto().allocate(JAVA_LONG, MOST_READS * REQUEST_WORDS);
    private final MemorySegment pointers = Arena.ofAuto().allocate(JAVA_LONG, MOST_READS);
    private final MemorySegment events = Arena.ofAuto().allocate(JAVA_LONG, MOST_READS * EVENT_WORDS);
    private final List<Read> reads = new ArrayList<>();
    private final List<Request> requests = new ArrayList<>();

    private ReadQueue(Abi abi, long context) {
        this.abi = abi;
        this.context = context;
        Libc.CLEANER.register(this, () -> call(abi.ioDestroy(), context, 0, 0, 0));
    }

    /** {@code onRequest} runs unless it shares an earlier read's request. */
    static Read begin(DirectFile file, long offset, int length, Runnable onRequest) {
        var read = new Read(file, offset, length);
        var queue = length <= BUFFER_BYTES - 2 * PAGE_BYTES ? OF_THREAD.get().orElse(null) : null;
        if (queue == null || queue.add(read)) {
            onRequest.run();
        }
        return read;
    }

    private static Optional<ReadQueue> open(Abi abi) {
        try (var arena = Arena.ofConfined()) {
            var result = arena.allocate(JAVA_LONG);
            boolean isSetUp = call(abi.ioSetup(), MOST_READS, result.address(), 0, 0) == 0;
            long context = result.get(JAVA_LONG, 0);
            return isSetUp && call(abi.ioGetEvents(), context, 0, 0, 0) == 0
                    ? Optional.of(new ReadQueue(abi, context))
                    : Optional.empty();
        }
    }

    /** Returns whether that took a new request. */
    private boolean add(Read read) {
        int covering = 0;
        while (covering < requests.size() && !requests.get(covering).covers(read)) {
            covering++;
        }
        boolean isNew = covering == requests.size() && !extendLast(read);
        if (isNew) {
            request(read);
        }
        read.request = Math.min(covering, requests.size() - 1);
        read.waitsIn = this;
        reads.add(read);
        return isNew;
    }

    /** Only the last has room after it in the buffer. */
    private boolean extendLast(Read read) {
        var last = requests.isEmpty() ? null : requests.getLast();
        if (last == null || !last.leadsTo(read) || last.placeOf(read.end()) > BUFFER_BYTES) {
            return false;
        }
        requests.set(requests.size() - 1, new Request(last.file, last.start, read.end(), last.place));
        return true;
    }

    private void request(Read read) {
        if (requests.size() == MOST_READS || usedBytes() + read.end() - read.start() > BUFFER_BYTES) {
            drain();
        }
        requests.add(new Request(read.file, read.start(), read.end(), usedBytes()));
    }

    private long usedBytes() {
        return requests.isEmpty() ? 0 : requests.getLast().placeOf(requests.getLast().end);
    }

    private void describe(int number, Request request) {
        long descriptor = (long) request.file.descriptor << Integer.SIZE;
        long bytes = request.end - request.start;
        long[] words = {number, 0, descriptor, buffer.address() + request.place, bytes, request.start, 0, 0};
        long at = (long) number * REQUEST_WORDS * Long.BYTES;
        MemorySegment.copy(words, 0, blocks, JAVA_LONG, at, REQUEST_WORDS);
        pointers.setAtIndex(JAVA_LONG, number, blocks.address() + at);
    }

    private void drain() {
        long[] given = run(requests.size());
        for (var read : reads) {
            var request = requests.get(read.request);
            long before = read.offset - request.start;
            if (given[read.request] >= before + read.length) {
                read.bytes = buffer.asSlice(request.place + before, read.length).toArray(JAVA_BYTE);
            }
            read.waitsIn = null;
        }
        reads.clear();
        requests.clear();
    }

    /** Gives each request's bytes, or an error below 0. It waits for all, through any signal, since they write to the buffer. */
    private long[] run(int count) {
        var given = new long[count];
        for (int number = 0; number < count; number++) {
            describe(number, requests.get(number));
        }
        for (long open = call(abi.ioSubmit(), context, count, pointers.address(), 0); open > 0; ) {
            long ended = call(abi.ioGetEvents(), context, open, open, events.address());
            for (long event = 0; event < ended; event++, open--) {
                int request = (int) events.getAtIndex(JAVA_LONG, event * EVENT_WORDS);
                given[request] = events.getAtIndex(JAVA_LONG, event * EVENT_WORDS + RESULT_WORD);
            }
        }
        return given;
    }

    private static long call(long number, long first, long second, long third, long fourth) {
        try {
            return (long) SYSCALL.invokeExact(number, first, second, third, fourth, 0L);
        } catch (Throwable impossible) {
            throw Libc.failure(impossible);
        }
    }
}
