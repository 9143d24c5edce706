package ringwatch.node.machine;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import ringwatch.base.files.Folders;
import ringwatch.base.wire.Formats;

/**
 * Keeps a second process, and any release that cannot read it, out of a node's folder. An empty file names the folder's format,
 * so no damage to a file's content can change that.
 *
 * <p>The releases of formats 1 to 3 look for no such file. But the first thing that each does is to open {@code lock} for writing, and it
 * ends if it cannot. So from format 4 on {@code lock} is a folder.
 */
final class DataFolder implements Closeable {
    private static final String FORMAT = "format-";

    private final Path root;
    private final Path lock;
    private FileChannel held;
    private volatile int format;

    /** Changes nothing in a folder that a node has used. */
    DataFolder(Path root) throws IOException {
        this.root = Folders.create(root);
        lock = root.resolve("lock");
        format = Formats.requireKnown(namedFormat(), "The data folder " + root);
        held = take();
    }

    /** 0 before format 4. */
    int format() {
        return format;
    }

    /** An empty folder is open to every release too. */
    boolean isOpenToFormat3() {
        return !Files.isDirectory(lock);
    }

    /** Shuts out the releases that cannot read a format. After a crash at any line, the next call goes on. */
    void raiseTo(int next) throws IOException {
        if (isOpenToFormat3()) {
            try (var _ = held) {
                Files.delete(lock);
                Files.createDirectory(lock);
                Folders.force(root);
                held = take();
            }
        }
        if (next > format) {
            Files.createFile(root.resolve(FORMAT + next));
            Folders.force(root);
            Files.deleteIfExists(root.resolve(FORMAT + format));
            format = next;
        }
    }

    @Override
    public void close() throws IOException {
        held.close();
    }

    private FileChannel take() throws IOException {
        var file = FileChannel.open(
                isOpenToFormat3() ? lock : lock.resolve("needs-ringwatch-0.2.0-or-later"), CREATE, WRITE);
        if (file.tryLock() == null) {
            file.close();
            throw new IOException("Another node is using " + root);
        }
        return file;
    }

    private int namedFormat() throws IOException {
        try (var files = Files.list(root)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.matches(FORMAT + "\\d{1,9}"))
                    .mapToInt(name -> Integer.parseInt(name.substring(FORMAT.length())))
                    .max()
                    .orElse(0);
        }
    }
}
