package ringwatch.base.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Forcing a file saves its bytes but not its name, which is part of its folder. The same holds for a folder's own name. */
public final class Folders {
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    private Folders() {}

    /** Creates a folder and its missing parents, and forces the name of each to disk. */
    public static Path create(Path folder) throws IOException {
        var parent = folder.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            create(parent);
            Files.createDirectories(folder);
            force(parent);
        }
        return folder;
    }

    /** Creates a folder that only its owner can read. One of another owner, such as a fresh volume, may have to stay as it is. */
    public static void createPrivate(Path folder) throws IOException {
        if (isOwn(create(folder))) {
            Files.setPosixFilePermissions(folder, OWNER_ONLY);
        }
    }

    /** For a new file in a folder from {@link #createPrivate}. If that had to stay open, the file keeps others out by itself. */
    public static FileAttribute<?>[] privateIn(Path folder) throws IOException {
        return OWNER_ONLY.containsAll(Files.getPosixFilePermissions(folder)) || isOwn(folder)
                ? new FileAttribute<?>[0]
                : new FileAttribute<?>[] {
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))
                };
    }

    /** Only its owner and root may set its owner, even to the same. A user in a container may have no name to compare. */
    private static boolean isOwn(Path folder) throws IOException {
        try {
            Files.setOwner(folder, Files.getOwner(folder));
            return true;
        } catch (FileSystemException _) {
            return false;
        }
    }

    /** Forces the names that were made, changed or deleted in a folder, or the bytes of a file. */
    public static void force(Path path) throws IOException {
        try (var channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
