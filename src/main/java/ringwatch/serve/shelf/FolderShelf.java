package ringwatch.serve.shelf;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import ringwatch.base.files.Folders;

/** A real folder. It opens each file anew, so it notices when the folder is deleted or unmounted. */
public record FolderShelf(Path folder) implements Shelf {
    private static final String DRAFT = "draft";
    private static final int BUFFER_BYTES = 1 << 18;
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

    @Override
    public boolean prepare() throws IOException {
        boolean isEmpty = Files.notExists(folder) || (Files.isDirectory(folder) && isEmpty());
        if (isEmpty) {
            Folders.createPrivate(folder);
        }
        return isEmpty;
    }

    @Override
    public Closeable lock(Consumer<IOException> onLost) throws IOException {
        var file = FileChannel.open(folder.resolve(LOCK), CREATE, WRITE);
        if (file.tryLock() == null) {
            file.close();
            throw new IOException("Another archiver is writing to " + folder);
        }
        return file;
    }

    @Override
    public String where() {
        return folder.toString();
    }

    @Override
    public String present(Mark mark) throws IOException {
        var lock = folder.resolve(LOCK);
        return switch (mark) {
            // Another host may have the same path. But the lock's file is never written or replaced, and a copy of it
            // is born anew.
            case PLACE ->
                folder.toRealPath() + "\n" + Files.getAttribute(lock, "unix:ino") + "\n"
                        + Files.getAttribute(lock, "creationTime") + "\n";
            case MOUNT ->
                Files.readString(BOOT_ID) + Files.getAttribute(lock, "unix:dev") + "\n"
                        + Files.getFileStore(lock).name() + "\n";
        };
    }

    @Override
    public List<String> list(String after, int most) throws IOException {
        if (!Files.isDirectory(folder)) {
            throw new IOException(folder + " is not a folder");
        }
        try (var files = Files.list(folder)) {
            return files.map(file -> folder.relativize(file).toString())
                    .filter(name -> !List.of(LOCK, DRAFT, Mark.PLACE.file(), Mark.MOUNT.file(), "lost+found")
                            .contains(name))
                    .filter(name -> name.compareTo(after) > 0)
                    .sorted()
                    .limit(most)
                    .toList();
        }
    }

    @Override
    public byte[] read(String name) throws IOException {
        return Files.readAllBytes(folder.resolve(name));
    }

    @Override
    public InputStream open(String name) throws IOException {
        return Files.newInputStream(folder.resolve(name));
    }

    @Override
    public void write(String name, Content content) throws IOException {
        var path = Files.createFile(folder.resolve(name), Folders.privateIn(folder));
        try (var out = new BufferedOutputStream(new FileOutputStream(path.toFile()), BUFFER_BYTES)) {
            content.writeTo(out);
        }
        Folders.force(path);
        Folders.force(folder);
    }

    @Override
    public void create(String name, byte[] bytes) throws IOException {
        write(name, out -> out.write(bytes));
    }

    @Override
    public void append(String name, long offset, byte[] bytes) throws IOException {
        write(name, offset, bytes);
        if (offset == 0) {
            Folders.force(folder);
        }
    }

    @Override
    public void replace(String name, byte[] bytes) throws IOException {
        write(DRAFT, 0, bytes);
        Files.move(folder.resolve(DRAFT), folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        Folders.force(folder);
    }

    @Override
    public void delete(String name) throws IOException {
        Files.delete(folder.resolve(name));
        Folders.force(folder);
    }

    private void write(String name, long offset, byte[] bytes) throws IOException {
        var path = folder.resolve(name);
        if (offset > 0 && (Files.notExists(path) || Files.size(path) < offset)) {
            throw new IOException(path + " is gone, or has lost its end");
        }
        try (var file = FileChannel.open(path, Set.of(CREATE, WRITE), Folders.privateIn(folder))) {
            file.truncate(offset);
            for (var buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
                file.write(buffer, offset + buffer.position());
            }
            file.force(false);
        }
    }
}
