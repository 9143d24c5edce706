package ringwatch.serve.backup;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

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
import org.junit.jupiter.api.io.TempDir;
import ringwatch.cluster.ledger.Ledgers;
import ringwatch.serve.archive.ArchiveWriter;
import ringwatch.serve.archive.FolderShelf;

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
            assertThat(Backup.open(folder).verify()).isPositive();
        }
    }

    /** The user for files is the thread's own, and passes to the threads that it starts. */
    @Test
    @SuppressWarnings("restricted") // Java has no other way to act as another user.
    void onAVolumeThatRootOwnsTheFilesOfABackupAndOfAnArchiveAreForTheirOwnerAlone() throws Throwable {
        assumeTrue(Files.getOwner(scratch).getName().equals("root"), "Only root can act as two users");
        var linker = Linker.nativeLinker();
        var actAs = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setfsuid"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        // Loads the classes, which the other user may be unable to read.
        fill(scratch.resolve("own-backup"), scratch.resolve("own-archive"));
        var backup = Files.createDirectory(scratch.resolve("backup"));
        var archive = Files.createDirectory(scratch.resolve("archive"));
        for (var folder : List.of(scratch, backup, archive)) {
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
        }

        var _ = (int) actAs.invokeExact(NOBODY);
        try {
            assumeTrue(
                    Files.isDirectory(scratch)
                            && Files.getAttribute(Files.createFile(scratch.resolve("probe")), "unix:uid")
                                    .equals(NOBODY),
                    "No other user can write here");
            fill(backup, archive);
        } finally {
            var _ = (int) actAs.invokeExact(0);
        }

        for (var file : List.of(backup.resolve("manifest"), backup.resolve("shard-0.gz"), archive.resolve("archive"))) {
            assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
    }

    private void fill(Path backup, Path archive) throws Exception {
        backUp(backup);
        var shelf = new FolderShelf(archive);
        try (var _ = shelf.lock()) {
            var _ = new ArchiveWriter(shelf, "hub", "id", ArchiveWriter.SEGMENT_BYTES);
        }
    }

    private void backUp(Path folder) throws Exception {
        var _ = Backups.write(snapshot, List.of(List.of(new Part(null, List.of(), 0, null))), folder);
    }
}
