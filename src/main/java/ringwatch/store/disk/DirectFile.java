package ringwatch.store.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.invoke.MethodHandle;
import java.lang.ref.Cleaner;
import java.nio.file.Path;

/** A file's descriptor for a {@link ReadQueue}. It stays open while this is reachable. If the opening failed, so does each read. */
final class DirectFile {
    private static final MethodHandle ADVISE =
            Libc.function("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    private static final int DROP_FROM_PAGE_CACHE = 4;

    final int descriptor;
    private final Cleaner.Cleanable closing;

    DirectFile(Path path) {
        int opened = Abi.OF_MACHINE
                .map(abi -> Libc.openToRead(path, abi.directFlag()))
                .orElse(-1);
        descriptor = opened;
        closing = Libc.CLEANER.register(this, () -> Libc.close(opened));
        // What its writing left there would only crowd out the facts.
        Libc.call(ADVISE, opened, 0L, 0L, DROP_FROM_PAGE_CACHE);
    }

    void close() {
        closing.clean();
    }
}
