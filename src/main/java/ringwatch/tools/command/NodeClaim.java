package ringwatch.tools.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.files.Folders;

/**
 * Tells which process on this machine runs a node, and with which data folder.
 *
 * <p>The process holds locks on a file that names it. The kernel drops them when it ends and keeps them while it is
 * frozen, so neither a reused pid nor a silent node misleads. One lock excludes a second process; the other is taken
 * once the pid is written, and is the one that readers test.
 */
public final class NodeClaim {
    private static final long EXCLUSIVE_BYTE = 0;
    private static final long PUBLISHED_BYTE = 1;

    private final Path dir;
    private final Path pidFile;
    private final Path dataLink;
    private final Path defaultData;
    private final int id;

    public NodeClaim(ClusterFolder folder, int id) {
        this.dir = folder.dir();
        this.pidFile = folder.dir().resolve("run/node-" + id + ".pid");
        this.dataLink = folder.dir().resolve("run/node-" + id + ".data");
        this.defaultData = folder.dataFolder(id);
        this.id = id;
    }

    public int id() {
        return id;
    }

    /**
     * Claims the node for this process, until the channel is closed or the process ends. If the cluster's folder is read-only, the
     * claim lies in the data folder, where it only keeps a second process out.
     */
    public FileChannel take(Path data) throws IOException {
        var run = pidFile.resolveSibling("");
        boolean isReadOnly = !Files.isWritable(Files.exists(run) ? run : dir);
        if (isReadOnly && data.equals(defaultData) && Files.notExists(dir.resolve("data"))) {
            throw new Failure(dir + " is read-only. Give the node a folder for its data with --data");
        }
        var file =
                FileChannel.open(Folders.create(isReadOnly ? data : run).resolve(pidFile.getFileName()), CREATE, WRITE);
        if (file.tryLock(EXCLUSIVE_BYTE, 1, false) == null) {
            file.close();
            throw new Failure("Node " + id + " is already running on this machine");
        }
        if (!isReadOnly && !data.equals(data())) {
            Files.deleteIfExists(dataLink);
            if (!data.equals(defaultData)) {
                Files.createSymbolicLink(dataLink, data);
            }
            Folders.force(run);
        }
        file.truncate(0).write(ByteBuffer.wrap((ProcessHandle.current().pid() + "\n").getBytes(UTF_8)));
        var _ = file.lock(PUBLISHED_BYTE, 1, false);
        return file;
    }

    /** The data folder that the node last ran with. A restart keeps it, because any other would be empty or old. */
    public Path data() {
        try {
            return Files.isSymbolicLink(dataLink) ? Files.readSymbolicLink(dataLink) : defaultData;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Optional<ProcessHandle> process() {
        // A JVM may ask for one lock on a byte at a time.
        synchronized (NodeClaim.class) {
            try (var file = FileChannel.open(pidFile, READ)) {
                if (file.tryLock(PUBLISHED_BYTE, 1, true) != null) {
                    return Optional.empty();
                }
                var pid = Files.readString(pidFile).strip();
                return pid.isEmpty() ? Optional.empty() : ProcessHandle.of(Long.parseLong(pid));
            } catch (NoSuchFileException _) {
                return Optional.empty();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
