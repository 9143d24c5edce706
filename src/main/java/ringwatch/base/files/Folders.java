package ringwatch.base.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Forcing a file saves its bytes but not its name, which is part of its folder. The same holds for a folder's own name. */
public final class Folders {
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

    /** Forces the names that were made, changed or deleted in a folder, or the bytes of a file. */
    public static void force(Path path) throws IOException {
        try (var channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
