package ringwatch.cluster.log.ratis;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.Folders;

/**
 * What Ratis takes for a snapshot: a file that only names the last entry that was trimmed. A member that needs older
 * entries is sent this file, and its node gets the state that they made from another node. Whoever changes its folder holds its lock.
 */
final class TrimPoint implements StateMachineStorage {
    private static final Pattern NAME = Pattern.compile("trimmed-(\\d+)-(\\d+)");

    private final Path folder;
    private volatile @Nullable SnapshotInfo latest;

    TrimPoint(Path folder) {
        this.folder = folder;
    }

    static Place newest(Path folder) throws IOException {
        var newest = Place.NOWHERE;
        for (var file : LogFolder.list(folder)) {
            var name = NAME.matcher(file.getFileName().toString());
            if (name.matches()) {
                var place = new Place(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)));
                if (!Arrays.equals(Files.readAllBytes(file), content(place))) {
                    throw new Inspection.Damage(file, "fails its checksum");
                }
                newest = newest.isBelow(place) ? place : newest;
            }
        }
        return newest;
    }

    /** Durably moves the point up. */
    synchronized void advance(Place place) throws IOException {
        var older = LogFolder.list(Files.createDirectories(folder));
        var draft = Files.write(folder.resolve("draft"), content(place));
        Folders.force(draft);
        Files.move(draft, file(place), StandardCopyOption.ATOMIC_MOVE);
        Folders.force(folder);
        Folders.force(Objects.requireNonNull(folder.getParent()));
        show(place);
        for (var file : older) {
            Files.deleteIfExists(file);
        }
    }

    synchronized void load() throws IOException {
        var place = newest(folder);
        if (!place.equals(Place.NOWHERE)) {
            show(place);
        }
    }

    private void show(Place place) {
        latest = new SingleFileSnapshotInfo(new FileInfo(file(place), null), place.term(), place.index());
    }

    private Path file(Place place) {
        return folder.resolve("trimmed-" + place.term() + "-" + place.index());
    }

    private static byte[] content(Place place) {
        var text = "ringwatch trim point, format 1: term " + place.term() + ", index " + place.index();
        var checksum = new CRC32C();
        checksum.update(text.getBytes(US_ASCII));
        return (text + ", crc32c " + checksum.getValue() + "\n").getBytes(US_ASCII);
    }

    @Override
    public void init(RaftStorage storage) throws IOException {
        load();
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        return latest;
    }

    @Override
    public void format() {}

    @Override
    public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}
}
