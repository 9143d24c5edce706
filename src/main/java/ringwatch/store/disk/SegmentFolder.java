package ringwatch.store.disk;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.Folders;
import ringwatch.base.files.StoredFile;
import ringwatch.store.sequences.SegmentDisk;

/** The real files of the sequences. They fail as those of a {@link FolderDisk} do. */
final class SegmentFolder implements SegmentDisk, AutoCloseable {
    private final Path path;
    private final FolderDisk folder;
    private final Set<File> open = ConcurrentHashMap.newKeySet();

    SegmentFolder(Path path) {
        this.path = path;
        this.folder = new FolderDisk(path);
    }

    @Override
    public File create(String name) {
        folder.step(() -> Files.createFile(path.resolve(name)));
        return open(name);
    }

    @Override
    public File open(String name) {
        var file = new Growing(name, folder.io(() -> folder.stored(name)));
        open.add(file);
        return file;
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
    public void close() {
        open.forEach(File::close);
    }

    private final class Growing implements File {
        private final String name;
        private final StoredFile reader;
        private final CachedReads cached;
        private volatile @Nullable FileChannel writer;
        private long unforcedBytes;

        /** Guarded by this object's lock, like the next. */
        private boolean isNameForced;

        private boolean hasFailedToForce;

        Growing(String name, StoredFile reader) {
            this.name = name;
            this.reader = reader;
            this.cached = new CachedReads(path.resolve(name));
        }

        @Override
        public void write(long offset, byte[] bytes) {
            folder.step(() -> {
                var channel = writer();
                for (var buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
                    channel.write(buffer, offset + buffer.position());
                }
            });
            unforcedBytes += bytes.length;
            if (unforcedBytes >= FolderDisk.FORCE_EVERY_BYTES) {
                unforcedBytes = 0;
                force();
            }
        }

        /** The kernel tells only one caller that a write-back has failed, so that one tells the others. */
        @Override
        public synchronized void force() {
            folder.step(() -> {
                if (hasFailedToForce) {
                    throw new IOException("An earlier sync of " + name + " has failed");
                }
                hasFailedToForce = true;
                writer().force(false);
                if (!isNameForced) {
                    Folders.force(path);
                    isNameForced = true;
                }
                hasFailedToForce = false;
            });
        }

        @Override
        public void finish(long length) {
            folder.step(() -> writer().truncate(length));
            force();
            folder.step(() -> writer().close());
        }

        @Override
        public byte[] read(long offset, int length) {
            var bytes = new byte[length];
            folder.step(() -> reader.read(offset, length, ByteBuffer.wrap(bytes)));
            return bytes;
        }

        @Override
        public byte @Nullable [] readIfCached(long offset, int length) {
            return cached.read(offset, length);
        }

        @Override
        public byte[] readUncached(long offset, int length) {
            return folder.readUncached(name, offset, length).toArray(ValueLayout.JAVA_BYTE);
        }

        @Override
        public void close() {
            open.remove(this);
            cached.close();
            folder.step(() -> {
                reader.close();
                var channel = writer;
                if (channel != null) {
                    channel.close();
                }
            });
        }

        /** The first write opens it. */
        private FileChannel writer() throws IOException {
            var channel = writer;
            if (channel == null) {
                channel = FileChannel.open(path.resolve(name), WRITE);
                writer = channel;
            }
            return channel;
        }
    }
}
