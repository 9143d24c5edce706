package ringwatch.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.store.Compaction;
import ringwatch.store.Damaged;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Ids;
import ringwatch.store.Table;

/** A filter that called a stored id new would have a resend saved twice, or an earlier position overwritten. */
class StoredFilterTest {
    private static final int[] SHARDS = {0, 7, 128, 255};

    /** Its filter is stored when 32,768 ids are not covered. */
    private static final long MEMORY_BYTES = 2 << 20;

    private static final int IDS_OF_A_SHARD = 12_000;

    enum Mishap {
        LOST,
        TORN,
        OLD,
        ZEROED
    }

    @TempDir
    Path folder;

    private SplittableRandom random = new SplittableRandom(1);
    private final List<Fact> held = new ArrayList<>();

    @Test
    void aStoreTurnsNewIdsAwayAsSoonAsItIsOpen() {
        fill();
        try (var facts = open()) {
            assertWhole(facts);
        }
    }

    @Test
    void anOpeningReadsOnlyTheFilesThatTheStoredFilterDoesNotCover() throws IOException {
        fill();
        rot(largestTable());
        try (var facts = open()) {
            assertThat(certainlyNew(facts, held)).isZero();
        }

        Files.delete(filter());
        assertThatThrownBy(this::open).isInstanceOf(Damaged.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noIdIsLostThroughWritesMovesErasuresCompactionsAndCrashes(long seed) {
        random = new SplittableRandom(seed);
        fill();
        for (int start = 0; start < 5; start++) {
            try (var facts = open()) {
                assertThat(certainlyNew(facts, held)).isZero();
                facts.compact(random.nextBoolean() ? Compaction.NOW : Compaction.PUT_OFF);
                for (int step = 0; step < 4; step++) {
                    change(facts, SHARDS[random.nextInt(SHARDS.length)]);
                }
                facts.flush();
                // So many become a file at once, which outlasts the crash though no flush has followed.
                write(facts, newIds(7, 3_000));
                facts.onFetched();
            }
        }
        try (var facts = open()) {
            assertWhole(facts);
        }
    }

    @Test
    void idsThatAreWrittenWhileAnotherThreadStoresTheFilterAreAllKept() throws Exception {
        try (var facts = open();
                var threads = Executors.newSingleThreadExecutor()) {
            for (int round = 0; round < 3; round++) {
                write(facts, newIds(0, 3 * IDS_OF_A_SHARD));
                var flush = threads.submit(facts::flush);
                for (int batch = 0; batch < 200; batch++) {
                    write(facts, newIds(SHARDS[batch % SHARDS.length], 20));
                }
                flush.get();
            }
            facts.flush();
        }
        try (var facts = open()) {
            assertWhole(facts);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aSpoiltFilterCostsNoId(Mishap mishap) throws IOException {
        fill();
        var earlier = Files.readAllBytes(filter());
        fill();
        var bytes = Files.readAllBytes(filter());
        assertThat(bytes).isNotEqualTo(earlier);
        switch (mishap) {
            case LOST -> Files.delete(filter());
            case TORN -> Files.write(filter(), Arrays.copyOf(bytes, bytes.length / 2));
            case OLD -> Files.write(filter(), earlier);
            case ZEROED -> {
                Arrays.fill(bytes, bytes.length / 2, bytes.length / 2 + 4096, (byte) 0);
                Files.write(filter(), bytes);
            }
        }
        try (var facts = open()) {
            assertWhole(facts);
        }
    }

    @Test
    void theFilterOfAnotherStoreWithFilesOfTheSameNamesCoversNothing(@TempDir Path second) throws IOException {
        fill();
        var foreign = filter();
        held.clear();
        folder = second;
        fill();
        Files.copy(foreign, filter(), StandardCopyOption.REPLACE_EXISTING);
        try (var facts = open()) {
            assertWhole(facts);
        }
    }

    @Test
    void aStoreWithOtherMemoryMakesItsFilterAnew() {
        fill();
        try (var facts = RocksFactStore.open(folder, MEMORY_BYTES + 32)) {
            assertWhole(facts);
        }
    }

    @Test
    void anOpeningForgetsErasedIdsOnceTheyHaveWornTheFilter() {
        try (var facts = open()) {
            for (int round = 0; round < 6; round++) {
                facts.write(newIds(7, 100_000));
                facts.flush();
            }
            facts.drop(7);
            write(facts, newIds(0, 3 * IDS_OF_A_SHARD));
            facts.flush();
            assertThat(certainlyNew(facts, newIds(0, 1_000))).isLessThan(990);
        }
        try (var facts = open()) {
            assertWhole(facts);
        }
    }

    private void change(RocksFactStore facts, int shard) {
        write(facts, newIds(shard, random.nextBoolean() ? 20 : 3_000));
        write(facts, repeats(200));
        switch (random.nextInt(5)) {
            case 0 -> {
                facts.drop(shard);
                facts.writeFetched(
                        held.stream().filter(id -> id.shard() == shard).toList());
                facts.onFetched();
            }
            case 1 -> {
                facts.eraseBelow(
                        shard,
                        Table.IDS,
                        ByteBuffer.allocate(Integer.BYTES).putInt(1).array());
                facts.reclaim();
                held.removeIf(
                        id -> id.shard() == shard && ByteBuffer.wrap(id.key()).getInt() < 1);
            }
            case 2 -> facts.flush();
            default -> {}
        }
    }

    private void fill() {
        try (var facts = open()) {
            for (int shard : SHARDS) {
                write(facts, newIds(shard, IDS_OF_A_SHARD));
            }
            facts.flush();
        }
    }

    private void write(RocksFactStore facts, List<Fact> ids) {
        facts.write(ids);
        held.addAll(ids);
    }

    private List<Fact> newIds(int shard, int count) {
        return Stream.generate(() -> {
                    var stem = new byte[Ids.STEM_BYTES];
                    random.nextBytes(stem);
                    return id(
                            shard,
                            ByteBuffer.wrap(stem).putInt(random.nextInt(2)).array());
                })
                .limit(count)
                .toList();
    }

    /** Stems that it holds, with further positions. */
    private List<Fact> repeats(int count) {
        return random.ints(count, 0, held.size())
                .mapToObj(held::get)
                .map(id -> id(id.shard(), stemOf(id)))
                .toList();
    }

    private Fact id(int shard, byte[] stem) {
        return new Fact(shard, Table.IDS, FactKey.of(stem, random.nextLong(1, 1L << 40)), FactKey.NONE);
    }

    private void assertWhole(RocksFactStore facts) {
        assertThat(certainlyNew(facts, held)).isZero();
        assertThat(certainlyNew(facts, newIds(0, 1_000))).isGreaterThan(990);
        assertFinds(facts, held);
    }

    private Path filter() {
        return folder.resolve(StoredFilter.FILE);
    }

    private Path largestTable() throws IOException {
        try (var files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(".sst"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
    }

    private static void rot(Path file) throws IOException {
        var bytes = Files.readAllBytes(file);
        bytes[bytes.length / 4] ^= 1;
        Files.write(file, bytes, StandardOpenOption.WRITE);
    }

    private static int certainlyNew(RocksFactStore facts, List<Fact> ids) {
        return facts.certainlyNewIds(
                        ids.stream().mapToInt(Fact::shard).toArray(),
                        ids.stream()
                                .map(id -> Arrays.copyOfRange(id.key(), Integer.BYTES, Ids.STEM_BYTES))
                                .toArray(byte[][]::new))
                .cardinality();
    }

    private static void assertFinds(RocksFactStore facts, List<Fact> ids) {
        assertThat(ids.stream().filter(id -> !isFound(facts, id)).count()).isZero();
    }

    private static boolean isFound(RocksFactStore facts, Fact id) {
        var keys = new ArrayList<byte[]>();
        facts.scan(id.shard(), Table.IDS, stemOf(id), FactKey.NONE, (key, _) -> keys.add(key));
        return keys.stream().anyMatch(key -> Arrays.equals(key, id.key()));
    }

    private static byte[] stemOf(Fact id) {
        return Arrays.copyOf(id.key(), Ids.STEM_BYTES);
    }

    private RocksFactStore open() {
        return RocksFactStore.open(folder, MEMORY_BYTES);
    }
}
