package ringwatch.serve.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.serve.shelf.FolderShelf;
import ringwatch.serve.shelf.Shelf;
import ringwatch.serve.shelf.Vault;
import ringwatch.serve.shelf.Vaults;

class ArchiveFilesTest {
    /** About three blocks. */
    private static final int SEGMENT_BYTES = 280;

    private final MemoryShelf shelf = new MemoryShelf();

    @Test
    void aBlockThatIsTornAtAnyByteIsLeftOutAndThenWrittenAgain() throws IOException {
        for (int whole = 0; whole < 8; whole++) {
            for (int kept = 0; kept < 125; kept++) {
                for (boolean restarts : List.of(true, false)) {
                    var torn = new MemoryShelf();
                    var writer = fill(writerOn(torn), 1, whole);
                    int most = kept;
                    long next = whole + 1L;
                    torn.tears = length -> Math.min(most, length - 1);
                    assertThatThrownBy(() -> fill(writer, next, next)).hasMessageContaining("No space");
                    torn.tears = null;
                    assertThat(indexesOn(torn, 1)).isEqualTo(range(1, whole));
                    assertThat(indexesOn(torn, next)).as("for a newer backup").doesNotContain(next);

                    fill(restarts ? writerOn(torn) : writer, next, 12);

                    assertThat(indexesOn(torn, 1)).isEqualTo(range(1, 12));
                }
            }
        }
    }

    @Test
    void anyChangedByteIsRefused() throws IOException {
        fill(writerOn(shelf), 1, 12);

        for (var name : shelf.list()) {
            for (int i = 0; i < shelf.read(name).length; i++) {
                var rotten = shelf.copy();
                var bytes = shelf.read(name);
                bytes[i] ^= 4;
                rotten.files.put(name, bytes);

                assertThatThrownBy(() -> indexesOn(rotten, 1))
                        .hasMessageContaining("is damaged: " + name + " fails its checksum");
            }
        }
    }

    @Test
    void aPlainArchiveGoesOnUnderAKeyAndThenUnderAnother() throws IOException {
        var both = Vaults.of(Vaults.FIRST_KEY, Vaults.SECOND_KEY);
        var plain = fill(new ArchiveWriter(shelf, Vault.NO_KEY, "hub", "id", SEGMENT_BYTES), 1, 4);
        assertThat(indexesOn(shelf, Vault.NO_KEY, 1)).isEqualTo(range(1, 4));

        assertThat(plain.encryptUnder(Vaults.FIRST)).isTrue();
        assertThat(plain.encryptUnder(Vault.NO_KEY)).isFalse();
        fill(plain, 5, 6);
        var restarted = fill(new ArchiveWriter(shelf, both, "hub", "id", SEGMENT_BYTES), 7, 8);
        assertThat(indexesOn(shelf, Vaults.FIRST, 1)).isEqualTo(range(1, 8));
        assertThat(restarted.encryptUnder(both)).isTrue();
        fill(restarted, 9, 12);

        assertThat(indexesOn(shelf, both, 1)).isEqualTo(range(1, 12));
        for (var lacking : List.of(Vault.NO_KEY, Vaults.FIRST, Vaults.of(Vaults.SECOND_KEY))) {
            assertThatThrownBy(() -> indexesOn(shelf, lacking, 1)).hasMessageContaining("is encrypted under the key");
        }
    }

    @Test
    void aBackupAfterANewKeyNeedsNoEarlierKeyAndAFailedWriteBeforeItLeavesNoTrace() throws IOException {
        var second = Vaults.of(Vaults.SECOND_KEY);
        var writer = fill(writerOn(shelf), 1, 1);
        shelf.tears = length -> length;
        assertThatThrownBy(() -> fill(writer, 2, 2)).hasMessageContaining("No space");
        shelf.tears = null;

        writer.encryptUnder(second);
        fill(writer, 2, 3);

        assertThat(indexesOn(shelf, second, 2)).isEqualTo(range(2, 3));
        assertThat(indexesOn(shelf, Vaults.of(Vaults.FIRST_KEY, Vaults.SECOND_KEY), 1))
                .isEqualTo(range(1, 3));
    }

    @Test
    void anArchiverWithoutTheKeyChangesNothing() throws IOException {
        fill(writerOn(shelf), 1, 5);
        var before = shelf.copy();

        for (var lacking : List.of(Vault.NO_KEY, Vaults.of(Vaults.SECOND_KEY))) {
            assertThatThrownBy(() -> new ArchiveWriter(shelf, lacking, "hub", "id", SEGMENT_BYTES))
                    .hasMessageContaining(Vaults.FIRST_KEY.id());
        }
        assertThat(shelf.files).containsExactlyEntriesOf(before.files);
    }

    @Test
    void plainBlocksCannotStandInForEncryptedOnesOrFollowThem() throws IOException {
        fill(writerOn(shelf), 1, 3);
        var forged = new MemoryShelf();
        fill(new ArchiveWriter(forged, Vault.NO_KEY, "hub", "id", 1), 1, 4);

        shelf.files.put(Segment.nameAfter(3), forged.read(Segment.nameAfter(3)));
        assertThat(indexesOn(shelf, 1)).isEqualTo(range(1, 3));

        shelf.files.put(Segment.nameAfter(0), forged.read(Segment.nameAfter(0)));
        assertThatThrownBy(() -> indexesOn(shelf, 1)).hasMessageContaining("is damaged");
    }

    @Test
    void aFileUnderAnothersNameIsRefused() throws IOException {
        fill(writerOn(shelf), 1, 12);

        shelf.files.put(Segment.nameAfter(9), shelf.read(Segment.nameAfter(6)));

        assertThatThrownBy(() -> indexesOn(shelf, 10)).hasMessageContaining("is damaged");
    }

    @Test
    void anyMissingFileIsAGapUnlessItEndsBeforeTheBackup() throws IOException {
        fill(writerOn(shelf), 1, 12);
        var names = Segment.namesFrom(shelf, 0);
        assertThat(names).hasSize(4);

        for (var name : names) {
            var lacking = shelf.copy();
            lacking.delete(name);
            assertThatThrownBy(() -> indexesOn(lacking, 1)).hasMessageContaining("has a gap");
        }
        shelf.delete(names.getFirst());
        assertThat(indexesOn(shelf, 4)).isEqualTo(range(4, 12));
    }

    @Test
    void anEndThatWasLostIsRefusedUntilItIsCopiedAgain() throws IOException {
        fill(writerOn(shelf), 1, 12);
        shelf.files.pollLastEntry();

        var writer = fill(writerOn(shelf), 10, 11);
        assertThatThrownBy(() -> indexesOn(shelf, 1)).hasMessageEndingWith("entries after 11 and through 12");

        fill(writer, 12, 12);
        assertThat(indexesOn(shelf, 1)).isEqualTo(range(1, 12));
    }

    @Test
    void aFileOfAnotherHistoryIsRefusedThoughItsNumbersFit() throws IOException {
        fill(writerOn(shelf), 1, 12);
        var other = new MemoryShelf();
        var writer = writerOn(other);
        for (long index : range(1, 12)) {
            writer.append(
                    0, List.of(new ReplicatedLog.Entry(index, 1, Envelope.seal(index + 1, List.of()))), List.of());
        }

        shelf.files.put(shelf.files.lastKey(), other.read(shelf.files.lastKey()));

        assertThatThrownBy(() -> indexesOn(shelf, 1)).hasMessageContaining("another history: what follows entry 9");
    }

    @Test
    void anotherClustersArchiveIsNeitherWrittenNorRead() throws IOException {
        fill(writerOn(shelf), 1, 2);

        assertThatThrownBy(() -> new ArchiveWriter(shelf, Vaults.FIRST, "other", "id", SEGMENT_BYTES))
                .hasMessageContaining("another cluster");
        assertThatThrownBy(() -> new ArchiveReader(shelf, Vaults.FIRST, "other", 1))
                .hasMessageContaining("another history");
    }

    @Test
    void anArchiveOfALaterVersionIsRefusedByName() throws IOException {
        shelf.replace(Label.FILE, new Sealed<>(Label.class, 2).seal(new Label("hub", "id", 0, 0)));

        assertThatThrownBy(() -> writerOn(shelf)).hasMessageEndingWith("not version 2");
    }

    @Test
    void aRealFolderMustBeTheArchivesOwnAndStayThere(@TempDir Path scratch) throws IOException {
        var folder = new FolderShelf(scratch.resolve("to"));
        try (var _ = ArchiveWriter.lock(folder, _ -> {})) {
            var writer = fill(writerOn(folder), 1, 5);
            assertThat(indexesOn(folder, 1)).isEqualTo(range(1, 5));

            folder.delete(Segment.namesFrom(folder, 0).getLast());

            assertThatThrownBy(() -> fill(writer, 6, 6)).hasMessageContaining("is gone");
        }
        assertThatThrownBy(() -> ArchiveWriter.lock(new FolderShelf(scratch), _ -> {}))
                .hasMessageContaining("neither empty nor an archive");
    }

    /** As on another host. */
    @Test
    void aCopyUnderItsOriginalsPathTakesAnIdOfItsOwnOnce(@TempDir Path scratch) throws IOException {
        var path = scratch.resolve("to");
        var originalId = idAfterRun(path, 1);
        var original = Files.move(path, scratch.resolve("original"));
        Files.createDirectory(path);
        try (var files = Files.newDirectoryStream(original)) {
            for (var file : files) {
                Files.copy(file, path.resolve(original.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }

        assertThat(idAfterRun(path, 2)).isNotEqualTo(originalId).isEqualTo(idAfterRun(path, 3));

        Files.move(path, scratch.resolve("copy"));
        assertThat(idAfterRun(Files.move(original, path), 2)).isEqualTo(originalId);
    }

    @Test
    void aFolderMayBeACloneOnlyUntilItHasVouchedOnItsNewMount(@TempDir Path path) throws IOException {
        var id = idAfterRun(path, 1);
        var folder = new FolderShelf(path);
        assertThat(writerOn(folder).mayBeClone()).isFalse();

        Files.writeString(path.resolve("mount"), "another boot");

        assertThat(writerOn(folder).mayBeClone()).isTrue();
        assertThat(idAfterRun(path, 2)).isEqualTo(id);
        assertThat(writerOn(folder).mayBeClone()).isFalse();
    }

    private static String idAfterRun(Path path, long index) throws IOException {
        var folder = new FolderShelf(path);
        try (var _ = ArchiveWriter.lock(folder, _ -> {})) {
            return fill(writerOn(folder), index, index).id();
        }
    }

    static ArchiveWriter writerOn(Shelf shelf) throws IOException {
        return new ArchiveWriter(shelf, Vaults.FIRST, "hub", "id", SEGMENT_BYTES);
    }

    static ArchiveWriter fill(ArchiveWriter writer, long from, long through) throws IOException {
        for (long index : range(from, through)) {
            writer.append(0, List.of(new ReplicatedLog.Entry(index, 1, Envelope.seal(index, List.of()))), List.of());
            var _ = writer.vouch();
        }
        return writer;
    }

    static List<Long> indexesOn(Shelf shelf, long backupIndex) throws IOException {
        return indexesOn(shelf, Vaults.FIRST, backupIndex);
    }

    private static List<Long> indexesOn(Shelf shelf, Vault keys, long backupIndex) throws IOException {
        var reader = new ArchiveReader(shelf, keys, "hub", backupIndex);
        var indexes = new ArrayList<Long>();
        for (var block = reader.next(); block != null; block = reader.next()) {
            block.entries().forEach(entry -> indexes.add(entry.index()));
        }
        return indexes;
    }

    static List<Long> range(long from, long through) {
        return LongStream.rangeClosed(from, through).boxed().toList();
    }
}
