package ringwatch.store.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Cleaner;
import java.nio.file.Path;

/** Calls of the C library. */
@SuppressWarnings("restricted") // Its callers say what Java lacks.
final class Libc {
    /** Gives the kernel back what an unreachable object held. */
    static final Cleaner CLEANER = Cleaner.create();

    private static final MethodHandle OPEN = function("open", JAVA_INT, ADDRESS, JAVA_INT);
    private static final MethodHandle CLOSE = function("close", JAVA_INT, JAVA_INT);
    private static final int READ_ONLY_AND_CLOSED_ON_EXEC = 0x80000;

    private Libc() {}

    /** Gives a descriptor, or -1. */
    static int openToRead(Path file, int flags) {
        try (var arena = Arena.ofConfined()) {
            return (int) call(OPEN, arena.allocateFrom(file.toString()), READ_ONLY_AND_CLOSED_ON_EXEC | flags);
        }
    }

    static void close(int descriptor) {
        if (descriptor >= 0) {
            call(CLOSE, descriptor);
        }
    }

    static MethodHandle function(String name, MemoryLayout result, MemoryLayout... arguments) {
        var linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
    }

    static Object call(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable impossible) {
            throw failure(impossible);
        }
    }

    static LinkageError failure(Throwable cause) {
        return new LinkageError("A call of the C library failed", cause);
    }
}
