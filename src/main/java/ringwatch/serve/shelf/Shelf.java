package ringwatch.serve.shelf;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Where the files of one backup or archive lie. */
public interface Shelf {
    /** The file or object that keeps other archivers out. */
    String LOCK = "lock";

    /** For people. */
    String where();

    /** What tells an archive from others that began as the same files. */
    enum Mark {
        /** The same by whichever name the files are reached, and another for a copy of them. */
        PLACE,
        /** Another for a clone of their whole volume, which keeps the place. But also another after each start of the machine. */
        MOUNT;

        String file() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    String present(Mark mark) throws IOException;

    /** The one that the label's id belongs to, which a copy takes along. Empty if an earlier release noted none. */
    default String claimed(Mark mark) throws IOException {
        try {
            return new String(read(mark.file()), StandardCharsets.UTF_8);
        } catch (NoSuchFileException _) {
            return "";
        }
    }

    /** Notes the present one, in one durable step. */
    default void claim(Mark mark) throws IOException {
        replace(mark.file(), present(mark).getBytes(StandardCharsets.UTF_8));
    }

    default boolean isClaimed(Mark mark) throws IOException {
        return claimed(mark).equals(present(mark));
    }

    /** The first so many names above the given one, sorted, without the shelf's own files. */
    List<String> list(String after, int most) throws IOException;

    default boolean isEmpty() throws IOException {
        return list("", 1).isEmpty();
    }

    /** Creates the place if need be. Only its owner can read a new one. False if it has files. */
    boolean prepare() throws IOException;

    /** Keeps other archivers out until it is closed or this process ends. The callback may come on any thread. */
    Closeable lock(Consumer<IOException> onLost) throws IOException;

    /** Throws a {@link NoSuchFileException} if it is missing, as {@link #open} does. */
    byte[] read(String name) throws IOException;

    InputStream open(String name) throws IOException;

    /** What fills a file of any length. It may close the stream. */
    interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    /** Makes a file and forces it to disk. A failure may leave any part of it. */
    void write(String name, Content content) throws IOException;

    /** Of several that create one name, all but one get a {@link java.nio.file.FileAlreadyExistsException}. */
    void create(String name, byte[] bytes) throws IOException;

    /** If not, {@link #append} can only {@link #create}, and each call costs a round trip and a fee. */
    default boolean canAppend() {
        return true;
    }

    /** Cuts a file off at the offset, adds the bytes and forces it to disk. At offset 0 it may be new. A failure may leave any part of them. */
    void append(String name, long offset, byte[] bytes) throws IOException;

    /** In one durable step. */
    void replace(String name, byte[] bytes) throws IOException;

    void delete(String name) throws IOException;

    /** The store does not take the keys. No retry helps, but a new start reads them again. */
    final class KeysRefused extends IOException {
        KeysRefused(String message, Throwable cause) {
            super(message, cause);
        }
    }
}
