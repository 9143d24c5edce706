package ringwatch.node.machine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import ringwatch.base.loop.Nanos;

/**
 * Lets the threads that a transfer waits for take a core as soon as they wake. Linux has a waking thread wait until the running
 * one has used its time slice of about 3 ms, unless the waking one asks for shorter slices. That needs no privilege, and gives it
 * no larger share of the processor. Kernels before 6.12 ignore it.
 */
@SuppressWarnings("restricted") // Java's thread priorities change shares, and raising one needs root.
final class TimeSlices {
    /** Ratis starts new threads for each term. */
    static final long REPEAT_NANOS = Nanos.seconds(5);

    /** These only pass work on. Ratis begins the names of its threads with the member's number. */
    private static final Pattern RELAYS = Pattern.compile("check-sockets|front|serve|log-loop.*|\\d+@group.*");

    private static final Pattern WORKERS = Pattern.compile("(check|disk)-\\d+|write|vert\\.x-event.*");
    private static final long RELAY_NANOS = Nanos.micros(100);
    private static final long WORKER_NANOS = Nanos.micros(700);

    // See sched_setattr(2). The C library has no function for it before version 2.41.
    private static final long SCHED_SETATTR = 314;
    private static final long SCHED_GETATTR = 315;
    private static final long ATTR_BYTES = 48;
    private static final long FLAGS_AT = 8;
    private static final long RUNTIME_AT = 24;
    private static final long RESET_ON_FORK = 1;
    private static final MethodHandle SYSCALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));

    private TimeSlices() {}

    /** Goes by the names of this process's threads, since libraries start most of them. */
    static void shorten() {
        for (var thread : KernelCounts.threads()) {
            var name = nameOf(thread);
            if (RELAYS.matcher(name).matches()) {
                ask(Long.parseLong(thread), RELAY_NANOS);
            } else if (WORKERS.matcher(name).matches()) {
                ask(Long.parseLong(thread), WORKER_NANOS);
            }
        }
    }

    /** Empty if it has just ended. */
    private static String nameOf(String thread) {
        try {
            return Files.readString(Path.of("/proc/self/task", thread, "comm")).strip();
        } catch (IOException _) {
            return "";
        }
    }

    /** Its policy and priority stay as the operator set them. */
    private static void ask(long thread, long sliceNanos) {
        try (var arena = Arena.ofConfined()) {
            var attributes = arena.allocate(ATTR_BYTES, Long.BYTES);
            if (call(SCHED_GETATTR, thread, attributes, ATTR_BYTES) == 0) {
                attributes.set(JAVA_LONG, FLAGS_AT, RESET_ON_FORK);
                attributes.set(JAVA_LONG, RUNTIME_AT, sliceNanos);
                call(SCHED_SETATTR, thread, attributes, 0);
            }
        }
    }

    private static long call(long number, long thread, MemorySegment attributes, long size) {
        try {
            return (long) SYSCALL.invokeExact(number, thread, attributes, size, 0L);
        } catch (Throwable impossible) {
            throw new LinkageError("A call of the C library failed", impossible);
        }
    }
}
