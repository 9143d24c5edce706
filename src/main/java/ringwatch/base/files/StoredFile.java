package ringwatch.base.files;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of a node's own files, open for reading by any thread. Java gives an error's number only as text in the user's language.
 * So the step that fails tells the kind: opening fails for a file that is out of reach, and reading for one that is
 * {@link Unreadable}.
 */
public final class StoredFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StoredFile.class);

    private final Path path;
    private final FileChannel channel;
    private final long size;

    public StoredFile(Path path, OpenOption... options) throws IOException {
        if (Files.isDirectory(path)) {
            throw new FileSystemException(path.toString(), null, "Is a directory");
        }
        this.path = path;
        channel = FileChannel.open(path, options);
        size = channel.size();
    }

    public static byte[] readAll(Path path) throws IOException {
        try (var file = new StoredFile(path)) {
            var bytes = new byte[Math.toIntExact(file.size)];
            file.read(0, bytes.length, ByteBuffer.wrap(bytes));
            return bytes;
        }
    }

    /** For a file whose reader takes an empty one for damaged, and has a cure for that. */
    public static byte[] readAllOrNone(Path path) throws IOException {
        try {
            return readAll(path);
        } catch (Unreadable e) {
            LOG.warn("{}. It counts as damaged", e.getMessage());
            return new byte[0];
        }
    }

    /** As of its opening. */
    public long size() {
        return size;
    }

    /** Reads at least {@code length} bytes into an empty buffer. The file may have grown since its opening. */
    public void read(long offset, int length, ByteBuffer into) throws IOException {
        try {
            while (into.position() < length) {
                boolean isShort = (offset + length > size || into.position() > 0) && offset + length > channel.size();
                if (isShort || channel.read(into, offset + into.position()) < 0) {
                    throw new EOFException("it is cut short");
                }
            }
        } catch (ClosedChannelException interrupted) {
            throw interrupted;
        } catch (IOException e) {
            throw new Unreadable(path, e);
        }
    }

    /** The garbage collector does this for a file that is out of use. */
    @Override
    public void close() throws IOException {
        channel.close();
    }
}
