package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.ratis.util.FileUtils;
import ringwatch.base.files.Folders;
import ringwatch.base.files.Volume;

/**
 * What a member has taken out of its log as damaged, in the folders {@code damaged}, {@code damaged-2} and so on. It may be the
 * last copy of some entries, so it is never overwritten, and stays until the member has caught up or needs the room.
 */
final class DamagedLogs {
    private static final String FIRST = "damaged";

    private final Path root;
    private final Volume volume;

    DamagedLogs(Path root, Volume volume) {
        this.root = root;
        this.volume = volume;
    }

    /** Returns where the folder is now. */
    Path takeFolder(Path folder) throws IOException {
        var target = Files.move(folder, next());
        Folders.force(root);
        return target;
    }

    /** Returns the copy's folder. A full disk leaves none. */
    Path copyFile(Path file) throws IOException {
        var draft = root.resolve("copying");
        FileUtils.deleteFully(draft);
        Folders.force(
                Files.copy(file, Files.createDirectory(draft).resolve(Objects.requireNonNull(file.getFileName()))));
        Folders.force(draft);
        return takeFolder(draft);
    }

    /** The member's log is whole again. The last one is left for people to look at. */
    void dropAllButTheLast() throws IOException {
        var all = all();
        for (var folder : all.subList(0, Math.max(0, all.size() - 1))) {
            FileUtils.deleteFully(folder);
        }
    }

    /** The log goes on without these, under a leader. Returns the folders that had to make room for it. */
    List<Path> dropIfNearlyFull() throws IOException {
        List<Path> inTheWay = volume.freeBytes() <= Volume.RESERVE_BYTES ? all() : List.of();
        for (var folder : inTheWay) {
            FileUtils.deleteFully(folder);
        }
        return inTheWay;
    }

    private Path next() throws IOException {
        var all = all();
        return root.resolve(all.isEmpty() ? FIRST : FIRST + "-" + (number(all.getLast()) + 1));
    }

    private List<Path> all() throws IOException {
        return LogFolder.list(root).stream()
                .filter(folder -> folder.getFileName().toString().matches(FIRST + "(-\\d{1,9})?"))
                .sorted(Comparator.comparingInt(DamagedLogs::number))
                .toList();
    }

    private static int number(Path folder) {
        var name = folder.getFileName().toString();
        return name.equals(FIRST) ? 1 : Integer.parseInt(name.substring(FIRST.length() + 1));
    }
}
