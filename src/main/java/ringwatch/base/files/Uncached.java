package ringwatch.base.files;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Reads that go to the device, and push nothing out of the page cache. */
public final class Uncached {
    /** A multiple of any file system's block. */
    public static final int ALIGNMENT = 64 << 10;

    private static final OpenOption DIRECT = direct();

    private Uncached() {}

    /** Some file systems have no direct reads. Those mostly live in memory. */
    public static boolean works(Path file) {
        try (var _ = FileChannel.open(file, StandardOpenOption.READ, DIRECT)) {
            return Files.getFileStore(file).getBlockSize() <= ALIGNMENT;
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }

    public static OpenOption[] options(Path file) {
        return works(file) ? new OpenOption[] {DIRECT} : new OpenOption[0];
    }

    /** From a file that was opened with its {@link #options}. */
    public static MemorySegment read(StoredFile file, long offset, int length) throws IOException {
        int before = (int) (offset % ALIGNMENT);
        try (var arena = Arena.ofConfined()) {
            var bytes = arena.allocate((long) Math.ceilDiv(before + length, ALIGNMENT) * ALIGNMENT, ALIGNMENT);
            file.read(offset - before, before + length, bytes.asByteBuffer());
            return MemorySegment.ofArray(bytes.asSlice(before, length).toArray(ValueLayout.JAVA_BYTE));
        }
    }

    public static byte[] readAll(Path path) throws IOException {
        try (var file = new StoredFile(path, options(path))) {
            return read(file, 0, Math.toIntExact(file.size())).asByteBuffer().array();
        }
    }

    /** The JDK exports the option, but naming its class draws a compiler warning that nothing suppresses. */
    private static OpenOption direct() {
        try {
            return (OpenOption) Objects.requireNonNull(Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This Java has no direct reads", e);
        }
    }
}
