package ringwatch.pipeline.check.trail;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import ringwatch.store.Disk;
import ringwatch.store.FileBytes;
import ringwatch.store.Memory;
import ringwatch.store.disk.FolderDisk;

/** A folder in memory, whose files pass for private copies. Real copies would hold a large graph twice, but lie in huge pages as a
 * node's do. {@code -Dcopies=true} makes them. */
record MappedDisk(Path path, Disk folder) implements Disk {
    MappedDisk(Path path) {
        this(path, new FolderDisk(path));
    }

    @Override
    @SuppressWarnings("restricted") // The view keeps the mapping's arena alive.
    public FileBytes load(String name) {
        try (var file = FileChannel.open(path.resolve(name))) {
            var arena = Arena.ofAuto();
            var mapped = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
            if (Boolean.getBoolean("copies")) {
                return new FileBytes.InMemory(memory().allocate(file.size()).copyFrom(mapped));
            }
            return new FileBytes.InMemory(
                    MemorySegment.ofAddress(mapped.address()).reinterpret(mapped.byteSize(), arena, null));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public FileBytes open(String name) {
        return folder.open(name);
    }

    /** With less than the graph needs, the folder should be on a disk. */
    @Override
    public long memoryBytes() {
        return Long.getLong("edgeBytes", Long.MAX_VALUE);
    }

    @Override
    public Memory memory() {
        return folder.memory();
    }

    @Override
    public NewFile create(String name) {
        return folder.create(name);
    }

    @Override
    public void replace(String name, byte[] bytes) {
        folder.replace(name, bytes);
    }

    @Override
    public Optional<byte[]> read(String name) {
        return folder.read(name);
    }

    @Override
    public List<String> list() {
        return folder.list();
    }

    @Override
    public void delete(String name) {
        folder.delete(name);
    }

    @Override
    public long freeBytes() {
        return folder.freeBytes();
    }
}
