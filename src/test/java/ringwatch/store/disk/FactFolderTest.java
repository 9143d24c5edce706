package ringwatch.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.esotericsoftware.kryo.io.Output;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.memory.HeapAccount;
import ringwatch.store.Damaged;
import ringwatch.store.DiskWaits;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Table;
import ringwatch.store.WouldWait;
import ringwatch.store.sequences.SplitFactStore;

/** Real files. */
class FactFolderTest {
    private static final SplitFactStore.Sizes SMALL = new SplitFactStore.Sizes(2_000, 50_000, 200_000);
    private static final int SHARD = 4;
    private static final long MEMORY_BYTES = 8 << 20;
    private static final long FACTS = 30_000;

    @TempDir
    Path folder;

    @Test
    void theIndexesOfBlocksCountInTheHeapsAccountWhileTheyAreHeld() {
        var heap = new HeapAccount(1 << 20);
        long freeBytes;
        try (var facts = filled()) {
            facts.drawOn(heap);
            freeBytes = heap.freeBytes();
            assertThat(heap.bytes() - freeBytes).isBetween(bytesOf(".facts") / 200, bytesOf(".facts") / 10);
        }
        assertThat(heap.freeBytes()).isEqualTo(heap.bytes());

        try (var facts = open()) {
            facts.drawOn(heap);
            assertThat(heap.freeBytes()).isEqualTo(freeBytes);
            facts.drop(SHARD);
            facts.flush();
            assertThat(heap.freeBytes()).isEqualTo(heap.bytes());
        }
    }

    @Test
    void aScrubFindsWhatRottedAfterTheStart() throws IOException {
        try (var facts = filled()) {
            assertThat(scrub(facts)).isGreaterThanOrEqualTo(bytesOf(".facts"));
            var file = files(".facts").getFirst().toPath();
            var bytes = Files.readAllBytes(file);
            bytes[bytes.length / 2] ^= 1;
            Files.write(file, bytes);

            assertThatThrownBy(() -> scrub(facts)).isInstanceOf(Damaged.class);
            assertThatThrownBy(() -> numbers(facts)).isInstanceOf(Damaged.class);
        }
    }

    @Test
    void aFileThatIsCutShortOrMissingIsDamageAndOneThatIsLongerIsNot() throws IOException {
        filled().close();
        for (var file : files(".facts")) {
            var bytes = Files.readAllBytes(file.toPath());
            Files.write(file.toPath(), Arrays.copyOf(bytes, bytes.length - 1));
            assertThatThrownBy(this::open).isInstanceOf(Damaged.class);
            Files.delete(file.toPath());
            assertThatThrownBy(this::open).isInstanceOf(Damaged.class);
            Files.write(file.toPath(), Arrays.copyOf(bytes, bytes.length + 5_000));
        }

        try (var facts = open()) {
            assertThat(numbers(facts)).isEqualTo(range(0));
        }
    }

    @Test
    void erasedAndDroppedFactsLeaveTheDiskWhileTheStoreIsOpen() throws IOException {
        try (var facts = filled()) {
            long before = bytesOf(".facts");
            facts.eraseBelow(SHARD, Table.ALERTS, FactKey.of(FACTS * 3 / 4));
            while (facts.reclaim()) {
                // Each call copies or deletes a part.
            }
            assertThat(bytesOf(".facts")).isLessThan(before / 3);
            assertThat(numbers(facts)).isEqualTo(range(FACTS * 3 / 4));

            facts.drop(SHARD);
            facts.flush();

            assertThat(files(".facts")).isEmpty();
            assertThat(heldOpen()).noneMatch(name -> name.contains(".facts"));
        }
    }

    @Test
    void whereWaitsAreRefusedRocksDbReadsOnlyItsCache() {
        var key = FactKey.of(new byte[8], 1);
        try (var facts = open()) {
            facts.write(List.of(new Fact(SHARD, Table.REFERENCE, key, key)));
            facts.flush();
        }
        try (var facts = open()) {
            assertThatThrownBy(() -> DiskWaits.refusedIn(() -> facts.get(SHARD, Table.REFERENCE, key)))
                    .isInstanceOf(WouldWait.class);
            assertThatThrownBy(() -> DiskWaits.refusedIn(() -> valuesAt(facts, key)))
                    .isInstanceOf(WouldWait.class);

            assertThat(valuesAt(facts, key)).containsExactly(key);

            assertThat(DiskWaits.refusedIn(() -> valuesAt(facts, key))).containsExactly(key);
        }
    }

    @Test
    void aReadThatMayNotWaitGivesTheFilesBytesOrNothing() throws IOException {
        var file = Files.write(folder.resolve("some"), new byte[] {1, 2, 3, 4});
        var reads = new CachedReads(file);

        assertThat(reads.read(1, 2))
                .satisfiesAnyOf(
                        bytes -> assertThat(bytes).containsExactly(2, 3),
                        bytes -> assertThat(bytes).isNull());
        assertThat(reads.read(3, 2)).isNull();
        reads.close();
        assertThat(reads.read(1, 2)).isNull();
    }

    @Test
    void whatEarlierReleasesKeptInRocksDbMovesToTheFilesWithoutWhatTheyErased() {
        storeAsEarlierReleasesDid();
        long before = bytesOf(".sst");

        try (var facts = open()) {
            assertThat(numbers(facts)).isEqualTo(range(1_000));
        }

        assertThat(bytesOf(".sst")).isLessThan(before / 10);
        long moved = bytesOf(".facts");
        try (var facts = open()) {
            assertThat(numbers(facts)).isEqualTo(range(1_000));
            assertThat(bytesOf(".facts")).isEqualTo(moved);
        }
    }

    /** Closing flushes nothing, so it stands for a crash. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 6, 7})
    void aMoveThatStopsAtAnyFlushGoesOnAtTheNextStartAndNeverNeedsMuchRoom(int flushes) {
        storeAsEarlierReleasesDid();
        long before = bytesOf("");
        int[] left = {flushes};
        try (var rocks = RocksFactStore.open(folder, MEMORY_BYTES);
                var files = new SegmentFolder(folder)) {
            var failing = new SplitFactStore(rocks, files, SMALL, Runnable::run) {
                @Override
                public void flush() {
                    assertThat(bytesOf("")).isLessThan(before + 2L * SMALL.segmentBytes());
                    if (left[0]-- == 0) {
                        throw new IllegalStateException("No space left on device");
                    }
                    super.flush();
                }
            };
            assertThatThrownBy(() -> rocks.moveEarlierSequencesInto(failing, SMALL.segmentBytes()))
                    .hasMessageContaining("No space");
        }

        try (var facts = open()) {
            assertThat(numbers(facts)).isEqualTo(range(1_000));
        }
    }

    @Test
    void damageInWhatIsToMoveIsDamage() throws IOException {
        storeAsEarlierReleasesDid();
        for (var file : files(".sst")) {
            var bytes = Files.readAllBytes(file.toPath());
            bytes[bytes.length / 2] ^= 1;
            Files.write(file.toPath(), bytes);
        }

        assertThatThrownBy(this::open).isInstanceOf(Damaged.class);
    }

    /** Single facts, and on them packs that overlap those and each other. The first thousand are erased. */
    private void storeAsEarlierReleasesDid() {
        try (var database = new Database(folder, MEMORY_BYTES)) {
            var singles = database.handle(Family.SEQUENCES);
            database.step(() -> {
                for (long number = 0; number < 10_000; number++) {
                    database.db.put(singles, database.unlogged, stored(FactKey.of(number)), value(number));
                }
                database.db.deleteRange(singles, database.unlogged, stored(FactKey.NONE), stored(FactKey.of(1_000)));
                for (long first = 9_008; first < FACTS; first += 16) {
                    for (int step = 1; step <= (first % 5 == 0 ? 2 : 1); step++) {
                        var key = stored(FactKey.of(FactKey.of(first + 15), step));
                        database.db.put(database.handle(Family.PACKS), database.unlogged, key, pack(first, step));
                    }
                }
                database.flush();
            });
        }
    }

    /** Of sixteen numbers, the highest first. */
    private static byte[] pack(long first, int step) {
        var out = new Output(1 << 10, -1);
        long previous = first & -8_192;
        for (long number = first + 15; number >= first; number -= step) {
            out.writeVarInt((int) (number - previous), false);
            out.writeVarInt(value(number).length, true);
            out.writeVarInt(Long.BYTES, true);
            out.writeBytes(value(number));
            previous = number;
        }
        return out.toBytes();
    }

    private static byte[] stored(byte[] key) {
        return StoredKeys.stored(SHARD, Table.ALERTS, key);
    }

    private FactFolder open() {
        return FactFolder.open(folder, MEMORY_BYTES, SMALL);
    }

    private FactFolder filled() {
        var facts = open();
        range(0).forEach(number ->
                facts.write(List.of(new Fact(SHARD, Table.ALERTS, FactKey.of(number), value(number)))));
        facts.flush();
        return facts;
    }

    private static byte[] value(long number) {
        var value = new byte[30];
        new SplittableRandom(number).nextBytes(value);
        return value;
    }

    private static List<Long> range(long from) {
        return LongStream.range(from, FACTS).boxed().toList();
    }

    private static List<Long> numbers(FactFolder facts) {
        var numbers = new ArrayList<Long>();
        facts.scan(
                SHARD,
                Table.ALERTS,
                FactKey.NONE,
                FactKey.NONE,
                (key, value) -> Arrays.equals(value, value(FactKey.number(key))) && numbers.add(FactKey.number(key)));
        return numbers;
    }

    private static List<byte[]> valuesAt(FactFolder facts, byte[] prefix) {
        var values = new ArrayList<byte[]>();
        facts.scan(SHARD, Table.REFERENCE, prefix, FactKey.NONE, (_, value) -> values.add(value));
        return values;
    }

    private static long scrub(FactFolder facts) {
        long bytes = 0;
        var scrub = facts.scrub();
        for (var step = scrub.step(); step.isPresent(); step = scrub.step()) {
            bytes += step.getAsLong();
        }
        return bytes;
    }

    private List<File> files(String suffix) {
        return Arrays.stream(folder.toFile().listFiles())
                .filter(file -> file.getName().endsWith(suffix))
                .sorted()
                .toList();
    }

    private long bytesOf(String suffix) {
        return files(suffix).stream().mapToLong(File::length).sum();
    }

    private List<String> heldOpen() {
        var names = new ArrayList<String>();
        for (var descriptor : new File("/proc/self/fd").listFiles()) {
            try {
                names.add(Files.readSymbolicLink(descriptor.toPath()).toString());
            } catch (IOException _) {
                // It was closed meanwhile.
            }
        }
        return names.stream().filter(name -> name.startsWith(folder.toString())).toList();
    }
}
