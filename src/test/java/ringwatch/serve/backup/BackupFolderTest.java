package ringwatch.serve.backup;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import ringwatch.cluster.ledger.Ledgers;
import ringwatch.serve.archive.ArchiveWriter;
import ringwatch.serve.shelf.FolderShelf;
import ringwatch.serve.shelf.Vaults;

class BackupFolderTest {
    private static final int NOBODY = 65_534;

    private final Snapshot snapshot =
            new Snapshot(0, 1, "EUR", "Z", "", Ledgers.ofNodes(5).state(), null, false);

    @TempDir
    Path scratch;

    @Test
    void ofTwoBackupsThatBeginInOneFolderAtOnceJustOneSucceeds() throws Exception {
        for (int round = 0; round < 50; round++) {
            var folder = scratch.resolve("backup-" + round);
            var start = new CyclicBarrier(2);
            var runs = Stream.generate(() -> CompletableFuture.supplyAsync(
                            () -> String.valueOf(catchThrowable(() -> {
                                start.await();
                                backUp(folder);
                            })),
                            Thread.ofPlatform()::start))
                    .limit(2)
                    .toList();

            assertThat(runs)
                    .map(CompletableFuture::join)
                    .satisfiesExactlyInAnyOrder(
                            failure -> assertThat(failure).isEqualTo("null"),
                            failure -> assertThat(failure).contains("is not an empty folder"));
            assertThat(Backup.open(new FolderShelf(folder), Vaults.FIRST).verify())
                    .isPositive();
        }
    }

    /**
     * The user for files is the thread's own, and passes to the threads that it starts. Only root's changes, so any other user
     * fills open folders of their own, of which the same must hold.
     */
    @Test
    @SuppressWarnings("restricted") // Java has no other way to act as another user.
    void onAnOpenVolumeTheFilesOfABackupAndOfAnArchiveAreForTheirOwnerAlone(
            @TempDir(factory = WithinEveryonesReach.class) Path volumes) throws Throwable {
        var linker = Linker.nativeLinker();
        var actAs = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setfsuid"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        // Loads the classes, which the other user may be unable to read.
        fill(scratch.resolve("own-backup"), scratch.resolve("own-archive"));
        var backup = Files.createDirectory(volumes.resolve("backup"));
        var archive = Files.createDirectory(volumes.resolve("archive"));
        for (var folder : List.of(volumes, backup, archive)) {
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
        }

        var _ = (int) actAs.invokeExact(NOBODY);
        try {
            fill(backup, archive);
        } finally {
            var _ = (int) actAs.invokeExact(0);
        }

        for (var file :
                List.of(backup.resolve("manifest"), backup.resolve("shard-0.enc"), archive.resolve("archive"))) {
            assertThat(modeOf(file.getParent()) + " " + modeOf(file)).matches("rwxrwxrwx rw-------|rwx------ .*");
        }
    }

    private static String modeOf(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }

    static final class WithinEveryonesReach implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test) throws IOException {
            return Files.createTempDirectory(Path.of("/tmp"), "volumes");
        }
    }

    private void fill(Path backup, Path archive) throws Exception {
        backUp(backup);
        var shelf = new FolderShelf(archive);
        try (var _ = ArchiveWriter.lock(shelf, _ -> {})) {
            var _ = new ArchiveWriter(shelf, Vaults.FIRST, "hub", "id", ArchiveWriter.SEGMENT_BYTES);
        }
    }

    private void backUp(Path folder) throws Exception {
        var _ = Backups.write(
                snapshot, List.of(List.of(new Part(null, List.of(), 0, null))), new FolderShelf(folder), Vaults.FIRST);
    }
}
