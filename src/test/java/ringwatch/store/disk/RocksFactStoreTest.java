package ringwatch.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.store.Compaction;
import ringwatch.store.Damaged;
import ringwatch.store.DiskWaits;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Ids;
import ringwatch.store.Table;
import ringwatch.store.WouldWait;

class RocksFactStoreTest {
    private static final int FACTS = 2_000;

    @TempDir
    Path folder;

    @BeforeEach
    void fill() {
        var random = new SplittableRandom(1);
        try (var facts = open()) {
            for (int number = 0; number < FACTS; number++) {
                facts.write(List.of(new Fact(3, Table.ACTIONS, FactKey.of(number), FactKey.of(random.nextLong()))));
            }
            facts.flush();
        }
    }

    /** Short scans under a long prefix share their iterators, each of which shows the store as it once was. */
    @Test
    void aShortScanSeesEveryChangeBeforeIt() {
        var random = new SplittableRandom(2);
        var model = new TreeSet<Long>();
        try (var facts = open()) {
            for (int step = 0; step < 3000; step++) {
                long number = random.nextLong(64);
                var fact = new Fact(5, Table.REFERENCE, FactKey.of(prefixOf(number / 8), number), FactKey.NONE);
                int change = random.nextInt(100);
                if (change < 20) {
                    facts.write(List.of(fact));
                    model.add(number);
                } else if (change < 25) {
                    facts.erase(List.of(fact));
                    model.remove(number);
                } else if (change == 25) {
                    facts.eraseBelow(5, Table.REFERENCE, fact.key());
                    model.headSet(number).clear();
                } else if (change == 26) {
                    facts.drop(5);
                    model.clear();
                } else if (change == 27) {
                    facts.flush();
                }
                var seen = new ArrayList<Long>();
                facts.scan(
                        5,
                        Table.REFERENCE,
                        prefixOf(number / 8),
                        FactKey.NONE,
                        (key, _) -> seen.add(FactKey.number(key)));
                assertThat(seen).containsExactlyElementsOf(model.subSet(number & -8, (number & -8) + 8));
            }
        }
    }

    /** Two owners share each prefix that the filters know. */
    private static byte[] prefixOf(long owner) {
        return FactKey.of(FactKey.of(owner / 2), owner);
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "MANIFEST", "CURRENT"})
    void aChangedFileIsDamage(String kind) throws IOException {
        var file = files(kind).getFirst();
        var bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);

        assertThatThrownBy(this::countAll).isInstanceOf(Damaged.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6, 7, 8, 11, 131})
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aManifestsRecordOfAnotherTypeIsDamageAndNoHang(int type) throws IOException {
        var file = files("MANIFEST").getFirst();
        var bytes = Files.readAllBytes(file);
        int second = 7 + Byte.toUnsignedInt(bytes[4]) + (Byte.toUnsignedInt(bytes[5]) << 8);
        bytes[second + 6] = (byte) type;
        Files.write(file, bytes);

        assertThatThrownBy(() -> RocksFactStore.labelIn(file.getParent())).isInstanceOf(Damaged.class);
        assertThatThrownBy(this::countAll).isInstanceOf(Damaged.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "MANIFEST", "CURRENT"})
    void aMissingFileIsDamage(String kind) throws IOException {
        Files.delete(files(kind).getFirst());

        assertThatThrownBy(this::countAll).isInstanceOf(Damaged.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "MANIFEST"})
    void aFileThatIsCutShortNeverLosesFactsUnnoticed(String kind) throws IOException {
        var file = files(kind).getFirst();
        var bytes = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(bytes, bytes.length - 20));

        assertThatThrownBy(this::countAll).isInstanceOf(Damaged.class);
    }

    @Test
    void aScrubFindsWhatRottedAfterItWasReadButMindsNoFileThatIsGone() throws IOException {
        try (var facts = open()) {
            var file = files(".sst").getFirst();
            var bytes = Files.readAllBytes(file);
            assertThat(facts.scrub().step()).hasValue(bytes.length);

            bytes[bytes.length / 2] ^= 1;
            Files.write(file, bytes, StandardOpenOption.WRITE);
            assertThatThrownBy(facts.scrub()::step).isInstanceOf(Damaged.class);

            bytes[bytes.length / 2] ^= 1;
            Files.write(file, bytes, StandardOpenOption.WRITE);
            var scrub = facts.scrub();
            facts.eraseBelow(3, Table.ACTIONS, FactKey.of(FACTS));
            assertThat(facts.reclaim()).isTrue();
            assertThatNoException().isThrownBy(scrub::step);
            assertThat(facts.scrub().step()).as("erased facts leave no file").isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNextFlushFindsThatTheManifestWasReplaced(boolean isWrittenOver) throws IOException {
        try (var facts = open()) {
            // The last start's may not have been deleted yet.
            var current = files("MANIFEST").getFirst().resolveSibling("CURRENT");
            var file = current.resolveSibling(Files.readString(current).strip());
            var old = Files.readAllBytes(file);
            var further = List.of(new Fact(3, Table.ACTIONS, FactKey.of(FACTS), FactKey.of(1)));
            facts.write(further);
            facts.flush();

            if (!isWrittenOver) {
                Files.delete(file);
            }
            Files.write(file, old);
            facts.write(further);

            assertThatThrownBy(facts::flush).isInstanceOf(Damaged.class);
        }
    }

    @ParameterizedTest
    @CsvSource({".sst,false", ".sst,true", "CURRENT,false", "CURRENT,true"})
    void theNextFlushFindsThatAFileIsGone(String kind, boolean isReplaced) throws IOException {
        var earlier = Files.readAllBytes(files("CURRENT").getFirst());
        try (var facts = open()) {
            var file = files(kind).getFirst();
            Files.delete(file);
            if (isReplaced) {
                Files.write(file, earlier);
            }

            assertThatThrownBy(facts::flush).isInstanceOf(Damaged.class);
        }
    }

    @Test
    void aFolderInUseIsRefusedButNotCalledDamage() {
        try (var _ = open()) {
            assertThatThrownBy(this::open).isInstanceOf(UncheckedIOException.class);
        }
        assertThat(countAll()).isEqualTo(FACTS);
    }

    @Test
    void aDroppedShardGivesItsFilesBackAtTheNextFlush() throws IOException {
        try (var facts = open()) {
            facts.drop(3);
            facts.flush();
        }

        assertThat(files(".sst")).isEmpty();
    }

    @Test
    void aCallAfterClosingThrowsRatherThanEndingTheProcess() {
        var facts = open();
        facts.close();
        facts.close();

        assertThatThrownBy(() -> facts.get(3, Table.ACTIONS, FactKey.of(1))).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void theIdsOfAnEarlierStartAreFoundBesideLaterOnes() {
        try (var facts = open()) {
            IntStream.range(0, 60_000).forEach(number -> facts.write(id(number, 1)));
            facts.flush();
        }
        try (var facts = open()) {
            facts.write(id(70_000, 3));
            for (int number = 0; number < 30_000; number++) {
                assertThat(positionsOf(facts, number)).containsExactly(1L);
                facts.write(id(number, 2));
            }
            IntStream.range(30_000, 60_000).forEach(number -> facts.write(id(number, 2)));
            facts.flush();

            IntStream.range(0, 60_000)
                    .forEach(number -> assertThat(positionsOf(facts, number)).containsExactly(1L, 2L));
            assertThat(positionsOf(facts, 60_000)).isEmpty();
            assertThat(positionsOf(facts, 70_000)).containsExactly(3L);
        }
    }

    /** Each answer needs a block from each of three files, of which the cache has now some and now others. */
    @Test
    void aReadThatMayNotWaitGivesTheWholeAnswerOrNone() {
        var random = new SplittableRandom(2);
        int[] outcomes = new int[2];
        try (var facts = open()) {
            for (long position = 1; position <= 3; position++) {
                for (int number = 0; number < 6_000; number++) {
                    facts.write(id(number, position));
                    var key = FactKey.of(owner(number), position);
                    facts.write(List.of(new Fact(0, Table.REFERENCE, key, new byte[(int) position * 20])));
                }
                facts.flush();
            }
            for (int read = 0; read < 3_000; read++) {
                int number = random.nextInt(6_000);
                Supplier<List<Long>> reading =
                        read % 2 == 0 ? () -> positionsOf(facts, number) : () -> versionsOf(facts, number);
                try {
                    assertThat(DiskWaits.refusedIn(reading)).containsExactly(1L, 2L, 3L);
                    outcomes[0]++;
                } catch (WouldWait _) {
                    assertThat(reading.get()).containsExactly(1L, 2L, 3L);
                    outcomes[1]++;
                }
            }
        }
        assertThat(Arrays.stream(outcomes).min().orElseThrow()).isGreaterThan(100);
    }

    @Test
    void flushesAreMergedOnlyWhenTheirTurnComes() throws IOException, InterruptedException {
        try (var facts = open()) {
            facts.compact(Compaction.PUT_OFF);
            for (int flush = 0; flush < 20; flush++) {
                facts.write(id(0, flush + 1));
                facts.write(id(1, flush + 1));
                facts.flush();
            }
            assertThat(files(".sst")).hasSizeGreaterThan(20);

            facts.compact(Compaction.NOW);

            for (int looks = 0; looks < 1_500 && files(".sst").size() > 2; looks++) {
                Thread.sleep(20);
            }
            assertThat(files(".sst")).hasSize(2);
        }
    }

    private static List<Fact> id(int number, long position) {
        return List.of(new Fact(shardOf(number), Table.IDS, FactKey.of(stem(number), position), FactKey.NONE));
    }

    private static List<Long> positionsOf(RocksFactStore facts, int number) {
        var positions = new ArrayList<Long>();
        facts.scan(
                shardOf(number), Table.IDS, stem(number), FactKey.NONE, (key, _) -> positions.add(FactKey.number(key)));
        return positions;
    }

    private static List<Long> versionsOf(RocksFactStore facts, int number) {
        var positions = new ArrayList<Long>();
        facts.scan(0, Table.REFERENCE, owner(number), FactKey.NONE, (key, _) -> positions.add(FactKey.number(key)));
        return positions;
    }

    private static byte[] owner(int number) {
        return FactKey.of(new byte[2], number);
    }

    private static int shardOf(int number) {
        return number % 3 == 0 ? 0 : 255;
    }

    private static byte[] stem(int number) {
        return ByteBuffer.allocate(Ids.STEM_BYTES)
                .putInt(number % 2)
                .putInt(number)
                .array();
    }

    private RocksFactStore open() {
        return RocksFactStore.open(folder, 8 << 20);
    }

    private int countAll() {
        var values = new ArrayList<byte[]>();
        try (var facts = open()) {
            facts.scan(3, Table.ACTIONS, FactKey.NONE, FactKey.NONE, (_, value) -> values.add(value));
        }
        return values.size();
    }

    private List<Path> files(String kind) throws IOException {
        try (var files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().contains(kind))
                    .toList();
        }
    }
}
