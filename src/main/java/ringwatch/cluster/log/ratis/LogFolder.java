package ringwatch.cluster.log.ratis;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.Folders;
import ringwatch.base.files.Volume;

/** One member's files: Ratis's folder for the cluster, the files of {@link Witness}, {@link Incarnations} and {@link TermStarts}, a lock, and whatever was found damaged. */
final class LogFolder implements AutoCloseable {
    private final Path root;
    private final Path group;
    private final DamagedLogs damaged;
    private final FileChannel lock;

    /** The segment being written when the folder was last synced. Owned by the thread that syncs entries. */
    private @Nullable OpenSegment synced;

    /** A segment that is cut and begun anew gets the same name, and perhaps the same inode. */
    private record OpenSegment(Path file, Object key, Object created) {
        static OpenSegment at(Path file) throws IOException {
            var attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return new OpenSegment(file, attributes.fileKey(), attributes.creationTime());
        }

        boolean isStillOpen() throws IOException {
            try {
                return equals(at(file));
            } catch (NoSuchFileException closed) {
                return false;
            }
        }
    }

    LogFolder(Path folder, UUID cluster) throws IOException {
        root = Folders.create(folder.toAbsolutePath().normalize());
        group = root.resolve(cluster.toString());
        damaged = new DamagedLogs(root, Volume.of(root));
        lock = FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new IOException("Another process is using " + root);
        }
    }

    Path root() {
        return root;
    }

    Path group() {
        return group;
    }

    Path segments() {
        return group.resolve("current");
    }

    Path trimPoints() {
        return group.resolve("sm");
    }

    Path incoming() {
        return group.resolve("tmp");
    }

    Path landmark() {
        return group.resolveSibling(group.getFileName() + ".seen");
    }

    Path termStarts() {
        return group.resolveSibling(group.getFileName() + ".terms");
    }

    Path farewell() {
        return group.resolveSibling(group.getFileName() + ".stopped");
    }

    DamagedLogs damaged() {
        return damaged;
    }

    boolean holdsLog() throws IOException {
        return !list(group).isEmpty();
    }

    /** A file that is trimmed meanwhile counts as empty. */
    long segmentBytes() {
        return Stream.ofNullable(segments().toFile().listFiles())
                .flatMap(Stream::of)
                .mapToLong(File::length)
                .sum();
    }

    /** After a crash Ratis takes all that it can read for durable, though the last of it may only be in memory. */
    void syncAll() throws IOException {
        syncTree(root);
        Folders.force(Objects.requireNonNull(root.getParent()));
    }

    /** Ratis never syncs a folder, so a new segment could vanish with its entries. This costs one stat otherwise. */
    void syncIfSegmentIsNew() throws IOException {
        if (synced != null && synced.isStillOpen()) {
            return;
        }
        Folders.force(segments());
        for (var file : list(segments())) {
            if (file.getFileName().toString().startsWith("log_inprogress_")) {
                synced = OpenSegment.at(file);
            }
        }
    }

    static void syncTree(Path path) throws IOException {
        if (Files.isDirectory(path)) {
            for (var child : list(path)) {
                // Closing any channel to a locked file would give up the lock.
                if (!child.getFileName().toString().endsWith("lock")) {
                    syncTree(child);
                }
            }
        }
        Folders.force(path);
    }

    /** The children of a folder that may not exist yet. A look that fails, or a link to nowhere, is not an empty folder. */
    static List<Path> list(Path folder) throws IOException {
        try (var children = Files.list(folder)) {
            return children.toList();
        } catch (NoSuchFileException missing) {
            if (Files.isSymbolicLink(folder)) {
                throw new IOException(folder + " is a link to a folder that is missing. Is it mounted?", missing);
            }
            return List.of();
        }
    }

    /** Leaves the old content if the write fails. A power cut may bring it back, until the folder is forced. */
    static void replace(Path file, byte[] content) throws IOException {
        var draft = Files.write(file.resolveSibling(file.getFileName() + ".tmp"), content);
        Folders.force(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
