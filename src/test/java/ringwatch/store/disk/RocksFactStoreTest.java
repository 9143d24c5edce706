package ringwatch.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.store.Damaged;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Table;

class RocksFactStoreTest {
    private static final int FACTS = 2_000;

    @TempDir
    Path folder;

    @BeforeEach
    void fill() {
        var random = new SplittableRandom(1);
        try (var facts = open()) {
            for (int number = 0; number < FACTS; number++) {
                facts.write(List.of(new Fact(3, Table.ROWS, FactKey.of(number), FactKey.of(random.nextLong()))));
            }
            facts.flush();
        }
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
            facts.eraseBelow(3, Table.ROWS, FactKey.of(FACTS));
            assertThat(facts.reclaim()).isTrue();
            assertThatNoException().isThrownBy(scrub::step);
            assertThat(facts.scrub().step()).as("erased facts leave no file").isEmpty();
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

        assertThatThrownBy(() -> facts.get(3, Table.ROWS, FactKey.of(1))).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void singleFactsOfAnEarlierReleaseAreReadAndErasedTogetherWithPacks() {
        try (var database = new Database(folder, 8 << 20)) {
            var singles = database.column(Family.SEQUENCES);
            for (long number = 0; number < 30_000; number += 2) {
                var key = FactKey.of(number);
                database.step(() -> singles.db().put(singles.family(), StoredKeys.stored(4, Table.ALERTS, key), key));
            }
            database.step(database::flush);
        }
        var expected = new TreeSet<Long>();
        LongStream.range(0, 15_000).forEach(half -> expected.add(2 * half));
        try (var facts = open()) {
            for (long number = 20_001; number < 40_000; number += 3) {
                facts.write(List.of(new Fact(4, Table.ALERTS, FactKey.of(number), FactKey.of(number))));
                expected.add(number);
            }
            assertHolds(facts, expected);

            facts.erase(List.of(new Fact(4, Table.ALERTS, FactKey.of(26_004), FactKey.NONE)));
            expected.remove(26_004L);
            for (long end : new long[] {9_000, 25_000, 35_000}) {
                facts.eraseBelow(4, Table.ALERTS, FactKey.of(end));
                expected.headSet(end).clear();
                assertHolds(facts, expected);
            }
        }
    }

    private static void assertHolds(RocksFactStore facts, NavigableSet<Long> expected) {
        for (long after : new long[] {-1, 25_500, 29_997, 29_998}) {
            var numbers = new ArrayList<Long>();
            facts.scanNumbers(
                    4,
                    Table.ALERTS,
                    FactKey.NONE,
                    after,
                    Long.MAX_VALUE,
                    (_, value) -> numbers.add(FactKey.number(value)));
            assertThat(numbers).isEqualTo(List.copyOf(expected.tailSet(after, false)));
        }
        for (long number = 0; number < 41_000; number += 11) {
            assertThat(facts.get(4, Table.ALERTS, FactKey.of(number)))
                    .isEqualTo(expected.contains(number) ? FactKey.of(number) : null);
        }
    }

    private RocksFactStore open() {
        return RocksFactStore.open(folder, 8 << 20);
    }

    private int countAll() {
        var values = new ArrayList<byte[]>();
        try (var facts = open()) {
            facts.scan(3, Table.ROWS, FactKey.NONE, FactKey.NONE, (_, value) -> values.add(value));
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
