package ringwatch.store.edges;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Keys;
import ringwatch.store.Damaged;
import ringwatch.store.Direction;
import ringwatch.store.Disk;
import ringwatch.store.EdgeStore;
import ringwatch.store.MemoryDisk;
import ringwatch.store.Ref;
import ringwatch.store.Scrub;
import ringwatch.store.disk.FolderDisk;
import ringwatch.store.edges.EdgeModel.Edge;

class DamagedRunsTest {
    private static final Keys KEYS = new Keys(1, 1);
    private static final int ACCOUNTS = 50;

    private final MemoryDisk disk = new MemoryDisk();
    private final EdgeModel model = new EdgeModel(new ArrayList<>());
    private final SplittableRandom random = new SplittableRandom(1);
    private byte[] manifest = new byte[0];
    private long position;

    @Test
    void anyChangedByteOfASmallRunIsFound() {
        addRun(disk, 20);
        var name = disk.list().getFirst();
        var sound = disk.read(name).orElseThrow();

        for (int at = 0; at < sound.length; at++) {
            disk.replace(name, flipped(sound, at));
            assertThatThrownBy(() -> readAll(disk)).as("byte %d", at).isInstanceOf(Damaged.class);
        }
    }

    @Test
    void aChangedByteBesideTheEndOfABlockNeverGivesAWrongEdge() {
        addRun(disk, 5_000);
        var name = disk.list().getFirst();
        var sound = disk.read(name).orElseThrow();

        for (int at = CheckedBytes.BLOCK_BYTES - 10; at < CheckedBytes.BLOCK_BYTES + 10; at++) {
            disk.replace(name, flipped(sound, at));
            assertThatThrownBy(() -> readAll(disk)).as("byte %d", at).isInstanceOf(Damaged.class);
        }
    }

    @Test
    void aRunThatIsCutShortMissingOrSwappedIsFoundOnOpening() {
        addRun(disk, 20);
        addRun(disk, 20);
        var name = disk.list().getFirst();
        var sound = disk.read(name).orElseThrow();

        for (int length = 0; length < sound.length; length++) {
            disk.replace(name, Arrays.copyOf(sound, length));
            assertOpeningFails(manifest);
        }
        disk.replace(name, disk.read(disk.list().getLast()).orElseThrow());
        assertOpeningFails(manifest);
        disk.delete(name);
        assertOpeningFails(manifest);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNextCheckpointFindsThatARunIsGone(boolean isReplaced, @TempDir Path folder) throws IOException {
        var real = new FolderDisk(folder);
        addRun(real, 20);
        var store = readAll(real);
        var file = folder.resolve(real.list().getFirst());

        Files.delete(file);
        if (isReplaced) {
            Files.write(file, new byte[10]);
        }

        assertThatThrownBy(store.freeze()::get).isInstanceOf(Damaged.class);
    }

    @Test
    void aDamagedManifestIsFoundBeforeAnythingIsDeleted() {
        addRun(disk, 20);

        for (int at = 0; at < manifest.length; at++) {
            assertOpeningFails(flipped(manifest, at));
        }

        readAll(disk);
    }

    @Test
    void anotherFormatIsRefusedButNotCalledDamage() {
        addRun(disk, 20);
        int end = manifest.length - Integer.BYTES;
        ByteBuffer.wrap(manifest).putInt(0, 2).putInt(end, Checksummed.checksum(ByteBuffer.wrap(manifest, 0, end)));

        assertThatThrownBy(() -> readAll(disk))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("format 2");
    }

    @Test
    void rotUnderARunningStoreReachesNoReadPageOrMerge(@TempDir Path folder) throws Exception {
        var real = new FolderDisk(folder);
        for (int run = 0; run < 4; run++) {
            addRun(real, 20);
        }
        var store = readAll(real);
        var soundPage = store.page(0, position, new byte[0], 1_000).edges();

        var name = real.list().getLast();
        Files.write(folder.resolve(name), flipped(real.read(name).orElseThrow(), 0), StandardOpenOption.WRITE);

        check(store);
        assertThat(store.page(0, position, new byte[0], 1_000).edges()).isEqualTo(soundPage);
        assertThat(store.compact()).isTrue();
        check(store);
    }

    @Test
    void aRunThatDoesNotFitInMemoryIsVerifiedEachTimeItIsReadFromItsFile(@TempDir Path folder) throws Exception {
        var real = new FolderDisk(folder, 0);
        addRun(real, 100_000);
        var store = readAll(real);

        var name = real.list().getLast();
        Files.write(folder.resolve(name), flipped(real.read(name).orElseThrow(), 0), StandardOpenOption.WRITE);

        assertThatThrownBy(() -> check(store)).isInstanceOf(Damaged.class);
        assertThatThrownBy(() -> store.page(0, position, new byte[0], 1_000)).isInstanceOf(Damaged.class);
    }

    @Test
    void aScrubFindsWhatRottedAfterItWasRead(@TempDir Path folder) throws Exception {
        var real = new FolderDisk(folder);
        addRun(real, 20);
        addRun(real, 100_000);
        var store = readAll(real);
        assertThat(scrubbedBytes(store.scrub())).isGreaterThanOrEqualTo(store.runBytes());

        var name = real.list().getLast();
        var sound = real.read(name).orElseThrow();
        for (int at : new int[] {0, (1 << 20) - 1, 1 << 20, sound.length - 1000, sound.length - 20}) {
            Files.write(folder.resolve(name), flipped(sound, at), StandardOpenOption.WRITE);
            assertThatThrownBy(() -> scrubbedBytes(store.scrub()))
                    .as("byte %d", at)
                    .isInstanceOf(Damaged.class);
        }
    }

    /** A mapping of it would fault, as it does on a bad sector. */
    @Test
    void aRunThatDoesNotFitInMemoryAndCanNoLongerBeReadIsDamaged(@TempDir Path folder) throws Exception {
        var real = new FolderDisk(folder, 0);
        addRun(real, 100_000);
        var store = readAll(real);

        Files.write(folder.resolve(real.list().getLast()), new byte[0]);

        assertThatThrownBy(() -> check(store)).isInstanceOf(Damaged.class);
    }

    @Test
    void aScrubFindsARunThatWasCutShortAnywhere(@TempDir Path folder) throws Exception {
        var real = new FolderDisk(folder);
        addRun(real, 5_000);
        var store = readAll(real);

        var name = real.list().getLast();
        var sound = real.read(name).orElseThrow();
        for (int length : new int[] {0, 8_000, 8_192, sound.length - 1}) {
            Files.write(folder.resolve(name), Arrays.copyOf(sound, length));
            assertThatThrownBy(() -> scrubbedBytes(store.scrub()))
                    .as("%d bytes", length)
                    .isInstanceOf(Damaged.class);
        }
    }

    @Test
    void aScrubPassesOverRunsThatWereErasedMeanwhile() {
        addRun(disk, 20);
        var store = readAll(disk);
        var scrub = store.scrub();
        store.eraseThrough(position);
        assertThat(store.compact()).isTrue();

        assertThat(scrubbedBytes(scrub)).isZero();
    }

    private static long scrubbedBytes(Scrub scrub) {
        return Stream.generate(scrub::step)
                .takeWhile(OptionalLong::isPresent)
                .mapToLong(OptionalLong::getAsLong)
                .sum();
    }

    @Test
    void aDamagedPageIsRefused() {
        addRun(disk, 20);
        var page = readAll(disk).page(0, position, new byte[0], 1_000);
        var loader = RunEdgeStore.open(new MemoryDisk(), KEYS, new byte[0]).load(0);

        assertThatThrownBy(() -> loader.append(new EdgeStore.Page(flipped(page.edges(), 3), page.next())))
                .isInstanceOf(Damaged.class);
    }

    @Test
    void aRunTornByACrashIsDeleted() {
        addRun(disk, 20);
        var sound = disk.list();
        for (int crash = 0; crash < 10; crash++) {
            disk.create("edges-0-1.run").append(MemorySegment.ofArray(new byte[100]));
            disk.crash(random);

            readAll(disk);

            assertThat(disk.list()).isEqualTo(sound);
        }
    }

    private void addRun(Disk target, int edges) {
        var store = RunEdgeStore.open(target, KEYS, manifest);
        for (int i = 0; i < edges; i++) {
            var edge = new Edge(
                    random.nextInt(ACCOUNTS),
                    Direction.OUT,
                    random.nextLong(),
                    random.nextLong(1, 1 << 30),
                    random.nextLong(1L << 40),
                    Ref.of(++position, 0));
            edge.addTo(store);
            model.edges().add(edge);
        }
        store.announce(position, new long[0]);
        manifest = store.freeze().get();
    }

    private EdgeStore readAll(Disk source) {
        return check(RunEdgeStore.open(source, KEYS, manifest));
    }

    private EdgeStore check(EdgeStore store) {
        for (long account = 0; account < ACCOUNTS; account++) {
            model.checkList(store, account, Direction.OUT, position);
        }
        return store;
    }

    private void assertOpeningFails(byte[] withManifest) {
        assertThatThrownBy(() -> RunEdgeStore.open(disk, KEYS, withManifest)).isInstanceOf(Damaged.class);
    }

    private byte[] flipped(byte[] bytes, int at) {
        var changed = bytes.clone();
        changed[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return changed;
    }
}
