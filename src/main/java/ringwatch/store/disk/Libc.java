package ringwatch.store.disk;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** Calls of the C library. */
@SuppressWarnings("restricted") // Its callers say what Java lacks.
final class Libc {
    private Libc() {}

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
