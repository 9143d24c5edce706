package ringwatch.store.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import ringwatch.base.files.FolderMark;
import ringwatch.base.files.Folders;
import ringwatch.base.files.StoredFile;
import ringwatch.base.files.Uncached;
import ringwatch.base.files.Unreadable;
import ringwatch.base.files.Volume;
import ringwatch.store.Damaged;
import ringwatch.store.Disk;
import ringwatch.store.FileBytes;
import ringwatch.store.Memory;

/** A real folder. Safe to share between threads. Failures other than {@link Damaged} are {@link UncheckedIOException}s. */
public final class FolderDisk implements Disk {
    /** A long file is forced as it grows, or its last sync would hold up the log's syncs on the same device. */
    static final int FORCE_EVERY_BYTES = 8 << 20;

    private static final String DRAFT_SUFFIX = ".draft";

    interface Io<T> {
        T run() throws IOException;
    }

    interface Step {
        void run() throws IOException;
    }

    private final Path folder;
    private final Map<String, FileChannel> unfinished = new ConcurrentHashMap<>();

    /** Only a collection gives back the memory of a loaded file, or the room on the disk of an open one. */
    private final Map<String, Long> loadedBytes = new ConcurrentHashMap<>();

    private final FileMemory memory;

    /** Creates the folder if need be. */
    public FolderDisk(Path folder) {
        this(folder, Long.MAX_VALUE);
    }

    /** The same, with a limit on the memory for the copies that it {@linkplain #load loads}. */
    public FolderDisk(Path folder, long memoryBytes) {
        this.memory = new FileMemory(memoryBytes);
        this.folder = folder.toAbsolutePath();
        step(() -> Folders.create(this.folder));
    }

    @Override
    public NewFile create(String name) {
        var channel = io(() -> FileChannel.open(folder.resolve(name), CREATE_NEW, WRITE));
        unfinished.put(name, channel);
        return new NewFile() {
            private long unforced;

            @Override
            public void append(MemorySegment bytes) {
                var buffer = bytes.asByteBuffer();
                while (buffer.hasRemaining()) {
                    unforced += io(() -> channel.write(buffer));
                }
                if (unforced >= FORCE_EVERY_BYTES) {
                    unforced = 0;
                    step(() -> channel.force(false));
                }
                DutyCycle.breathe();
            }

            @Override
            public void finish() {
                step(() -> {
                    channel.force(true);
                    close(name);
                    Folders.force(folder);
                });
            }
        };
    }

    @Override
    public void unhurried(BooleanSupplier hasTime, Runnable work) {
        DutyCycle.keep(() -> hasTime.getAsBoolean() && !memory.isOverdrawn(), work);
    }

    @Override
    public FileBytes load(String name) {
        return io(() -> {
            try (var file = stored(name)) {
                loadedBytes.put(name, file.size());
                return memory.copy(file).<FileBytes>map(FileBytes.InMemory::new).orElseGet(() -> open(name));
            }
        });
    }

    @Override
    public FileBytes open(String name) {
        var path = folder.resolve(name);
        var options = Uncached.options(path);
        var file = io(() -> stored(name, options));
        loadedBytes.put(name, file.size());
        return new OnDisk(file, options.length == 0 ? null : new DirectFile(path), this::failure);
    }

    @Override
    public long memoryBytes() {
        return memory.limitBytes();
    }

    /** Whoever has loaded more than this must give way. */
    public void limitMemory(long bytes) {
        memory.limit(bytes);
    }

    @Override
    public Memory memory() {
        return new NativeMemory(memory);
    }

    @Override
    public <T, R> List<R> readEach(List<T> items, Function<T, R> read) {
        return items.parallelStream().map(read).toList();
    }

    /** The memory that loaded files take, with that of deleted ones which is not yet given back. */
    public long heldBytes() {
        return memory.heldBytes();
    }

    @Override
    public MemorySegment readUncached(String name, long offset, int length) {
        return io(() -> {
            try (var file = stored(name, Uncached.options(folder.resolve(name)))) {
                return Uncached.read(file, offset, length);
            }
        });
    }

    @Override
    public void requireInPlace(String name) {
        step(() -> {
            try (var file = stored(name)) {
                if (file.size() != loadedBytes.getOrDefault(name, file.size())) {
                    throw new Damaged("The file " + folder.resolve(name) + " was replaced while this node ran");
                }
            }
        });
    }

    @Override
    public synchronized void replace(String name, byte[] bytes) {
        var draft = name + DRAFT_SUFFIX;
        delete(draft);
        var file = create(draft);
        file.append(MemorySegment.ofArray(bytes));
        file.finish();
        step(() -> {
            Files.move(folder.resolve(draft), folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            Folders.force(folder);
        });
    }

    @Override
    public Optional<byte[]> read(String name) {
        return io(() -> {
            try {
                return Optional.of(StoredFile.readAllOrNone(folder.resolve(name)));
            } catch (NoSuchFileException _) {
                // Only the opening can tell, since another thread may delete the file at any moment before.
                return Optional.empty();
            }
        });
    }

    @Override
    public List<String> list() {
        return io(() -> {
            try (var files = Files.list(folder)) {
                return files.filter(Files::isRegularFile)
                        .map(file -> folder.relativize(file).toString())
                        .filter(name -> !name.endsWith(DRAFT_SUFFIX) && !name.equals(FolderMark.NAME))
                        .sorted()
                        .toList();
            }
        });
    }

    @Override
    public void delete(String name) {
        step(() -> {
            close(name);
            Files.deleteIfExists(folder.resolve(name));
        });
        var bytes = loadedBytes.remove(name);
        if (bytes != null) {
            memory.onDeleted(bytes);
        }
    }

    @Override
    public long freeBytes() {
        return Volume.of(folder).freeBytes();
    }

    StoredFile stored(String name, OpenOption... options) throws IOException {
        try {
            return new StoredFile(folder.resolve(name), options);
        } catch (NoSuchFileException e) {
            throw new Damaged("The file " + folder.resolve(name) + " is missing", e);
        }
    }

    private void close(String name) throws IOException {
        var channel = unfinished.remove(name);
        if (channel != null) {
            channel.close();
        }
    }

    void step(Step step) {
        io(() -> {
            step.run();
            return true;
        });
    }

    <T> T io(Io<T> work) {
        try {
            return work.run();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private RuntimeException failure(IOException e) {
        return e instanceof Unreadable
                ? new Damaged(String.valueOf(e.getMessage()), e)
                : new UncheckedIOException("Cannot use the folder " + folder + ": " + e.getMessage(), e);
    }
}
