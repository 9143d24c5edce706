package ringwatch.node.machine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One of this process's threads, as Linux schedules it. If the kernel refuses a change, the thread stays as it was. */
@SuppressWarnings("restricted") // Java cannot set a thread's time slices, and does not show its compilers' threads.
record KernelThread(int id) {
    // See sched_setattr(2). The C library has no function for it before version 2.41.
    private static final long SCHED_SETATTR = 314;
    private static final long SCHED_GETATTR = 315;
    private static final long ATTR_BYTES = 48;
    private static final long FLAGS_AT = 8;
    private static final long NICE_AT = 16;
    private static final long RUNTIME_AT = 24;
    private static final long RESET_ON_FORK = 1;
    private static final MethodHandle SYSCALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));

    static Stream<KernelThread> all() {
        return Stream.of(KernelCounts.threads()).map(id -> new KernelThread(Integer.parseInt(id)));
    }

    /** Its first 15 bytes. Empty if the thread has just ended. */
    String name() {
        try {
            return Files.readString(Path.of("/proc/self/task/" + id, "comm")).strip();
        } catch (IOException _) {
            return "";
        }
    }

    void askForSlices(long nanos) {
        change(attributes -> attributes.set(JAVA_LONG, RUNTIME_AT, nanos));
    }

    /** It cannot be raised again without root. */
    void lowerPriority(int niceSteps) {
        change(attributes -> attributes.set(JAVA_INT, NICE_AT, attributes.get(JAVA_INT, NICE_AT) + niceSteps));
    }

    /** All else stays as the operator set it. */
    private void change(Consumer<MemorySegment> edit) {
        try (var arena = Arena.ofConfined()) {
            var attributes = arena.allocate(ATTR_BYTES, Long.BYTES);
            if (call(SCHED_GETATTR, attributes, ATTR_BYTES) == 0) {
                attributes.set(JAVA_LONG, FLAGS_AT, RESET_ON_FORK);
                edit.accept(attributes);
                call(SCHED_SETATTR, attributes, 0);
            }
        }
    }

    private long call(long number, MemorySegment attributes, long size) {
        try {
            return (long) SYSCALL.invokeExact(number, (long) id, attributes, size, 0L);
        } catch (Throwable impossible) {
            throw new LinkageError("A call of the C library failed", impossible);
        }
    }
}
