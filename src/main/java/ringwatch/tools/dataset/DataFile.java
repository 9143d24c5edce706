package ringwatch.tools.dataset;

import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import ringwatch.base.input.BadInput;

/** A file of input, plain or {@code .gz}. It is read more than once, so it cannot be a pipe. */
final class DataFile {
    private static final int BUFFER_BYTES = 1 << 16;

    private final Path path;
    private volatile long readBytes;

    DataFile(Path path) throws IOException {
        if (!Files.exists(path)) {
            throw new NoSuchFileException(path.toString());
        }
        if (!Files.isRegularFile(path)) {
            throw new BadInput(path + " is a folder or a pipe, not a file");
        }
        this.path = path;
    }

    Path path() {
        return path;
    }

    /** How far the latest reading has come, in the bytes on disk. */
    long readBytes() {
        return readBytes;
    }

    InputStream open() throws IOException {
        readBytes = 0;
        var stored = new FilterInputStream(Files.newInputStream(path)) {
            private long position;

            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                int read = super.read(into, offset, length);
                position += Math.max(read, 0);
                readBytes = position;
                return read;
            }
        };
        try {
            return path.toString().toLowerCase(Locale.ROOT).endsWith(".gz")
                    ? new GZIPInputStream(stored, BUFFER_BYTES)
                    : stored;
        } catch (IOException e) {
            stored.close();
            throw unreadable(e);
        }
    }

    /** A problem's place, as compilers write it. */
    String at(long line) {
        return path + ":" + line + ": ";
    }

    BadInput unreadable(IOException cause) {
        return new BadInput(path + " cannot be read to its end: "
                + (cause instanceof EOFException ? "it is cut short" : cause.getMessage()));
    }
}
