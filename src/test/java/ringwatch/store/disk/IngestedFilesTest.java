package ringwatch.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import ringwatch.store.Compaction;
import ringwatch.store.Damaged;
import ringwatch.store.DiskWaits;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Ids;
import ringwatch.store.Table;
import ringwatch.store.WouldWait;

/** Facts that come in such numbers that they enter RocksDB as finished files. */
class IngestedFilesTest {
    private static final int[] SHARDS = {0, 7, 255};
    private static final int A_FILE = 3_000;

    @TempDir
    Path folder;

    private SplittableRandom random = new SplittableRandom(1);
    private final List<Fact> written = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void filesAndSingleFactsMixThroughRepeatsDropsAndRestarts(long seed) {
        random = new SplittableRandom(seed);
        for (int start = 0; start < 2; start++) {
            try (var facts = open()) {
                for (int step = 0; step < 8; step++) {
                    write(facts, Table.IDS, random.nextBoolean() ? 20 : 2 * A_FILE);
                    write(facts, Table.REFERENCE, random.nextBoolean() ? 20 : 6 * A_FILE);
                    facts.write(written.subList(0, random.nextInt(Math.min(written.size(), 4 * A_FILE))));
                    if (random.nextInt(4) == 0) {
                        facts.drop(7);
                        written.removeIf(fact -> fact.shard() == 7);
                    }
                    assertFindsSome(facts);
                    if (random.nextBoolean()) {
                        facts.flush();
                    }
                }
                assertHoldsAll(facts);
                facts.flush();
            }
        }
    }

    @Test
    void onlyIdsThatTheStoreLacksAreCertainlyNew() {
        try (var facts = open()) {
            write(facts, Table.IDS, A_FILE);
            var asked = Stream.concat(
                            written.stream(), Stream.generate(this::id).limit(A_FILE))
                    .toList();
            var found = facts.certainlyNewIds(
                    asked.stream().mapToInt(Fact::shard).toArray(),
                    asked.stream()
                            .map(id -> Arrays.copyOfRange(id.key(), Integer.BYTES, Ids.STEM_BYTES))
                            .toArray(byte[][]::new));
            assertThat(found.nextSetBit(0)).isGreaterThanOrEqualTo(A_FILE);
            assertThat(found.cardinality()).isGreaterThan(A_FILE / 3);
        }
    }

    @Test
    void aCrashThatKeepsAFileKeepsTheLabelBeforeIt() {
        try (var facts = open()) {
            facts.label(new byte[] {1});
            write(facts, Table.REFERENCE, A_FILE);
            facts.onFetched();
            assertHoldsAll(facts);
        }
        try (var facts = open()) {
            assertHoldsAll(facts);
            assertThat(facts.readLabel().orElseThrow()).containsExactly(1);
        }
    }

    @Test
    void aManifestThatIsCutShortLosesNoFileUnnoticed() throws IOException {
        try (var facts = open()) {
            write(facts, Table.IDS, A_FILE);
            facts.flush();
        }
        var manifest = files("MANIFEST").getFirst();
        var bytes = Files.readAllBytes(manifest);
        Files.write(manifest, Arrays.copyOf(bytes, bytes.length - 20));
        assertThatThrownBy(this::open).isInstanceOf(Damaged.class);
    }

    @Test
    void aDraftThatACrashLeftLinkedToAFileInUseIsNotOverwritten() throws IOException {
        try (var facts = open()) {
            write(facts, Table.IDS, A_FILE);
            facts.flush();
        }
        Files.createLink(folder.resolve("ids.draft"), files(".sst").getLast());
        try (var facts = open()) {
            write(facts, Table.IDS, A_FILE);
            assertHoldsAll(facts);
        }
        assertThat(files(".draft")).isEmpty();
    }

    @Test
    void aReadThatMayNotWaitGetsWhatIsBufferedAndWritesNoFile() throws IOException {
        try (var facts = open()) {
            write(facts, Table.REFERENCE, A_FILE);

            DiskWaits.refusedIn(() -> {
                assertHoldsAll(facts);
                return true;
            });
            assertThat(files(".sst")).isEmpty();
        }
    }

    @Test
    void aWalkThatWouldSortALargeBufferIsLeftToAThreadThatMayWait() throws IOException {
        try (var facts = RocksFactStore.open(folder, 512 << 20)) {
            write(facts, Table.REFERENCE, 6 * A_FILE);

            assertThatThrownBy(() -> DiskWaits.refusedIn(() -> facts.isEmpty(7)))
                    .isInstanceOf(WouldWait.class);
            assertThat(files(".sst")).isEmpty();
            assertHoldsAll(facts);
        }
    }

    /** Most of the time, the fetch is writing a file. */
    @Test
    void checksNeitherWaitForAFetchNorMissALiveFact() throws Exception {
        try (var facts = open();
                var threads = Executors.newSingleThreadExecutor()) {
            var fetch = threads.submit(() -> {
                for (int page = 0; page < 60; page++) {
                    facts.writeFetched(LongStream.range(1000L * page, 1000L * page + 1000)
                            .mapToObj(number -> new Fact(7, Table.REFERENCE, FactKey.of(number), new byte[40]))
                            .toList());
                }
                facts.onFetched();
            });
            long waits = waitsOfThisThread();
            for (long live = 0; live < 50_000 && !fetch.isDone(); live++) {
                var owner = FactKey.of(new byte[2], live / 4);
                facts.write(List.of(new Fact(0, Table.REFERENCE, FactKey.of(owner, live), FactKey.NONE)));
                var seen = new ArrayList<byte[]>();
                facts.scan(0, Table.REFERENCE, owner, FactKey.NONE, (key, _) -> seen.add(key));
                assertThat(seen).hasSize((int) (live % 4 + 1));
            }
            assertThat(waitsOfThisThread()).isEqualTo(waits);
            fetch.get();
            assertThat(files(".sst")).isNotEmpty();
            assertThat(facts.get(7, Table.REFERENCE, FactKey.of(59_999))).hasSize(40);
        }
    }

    @Test
    void aFetchLeavesTheBuffersRoomToTheWriter() throws RocksDBException {
        try (var database = new Database(folder, 8 << 20)) {
            var leftToOthers = new ArrayList<Runnable>();
            var tables = new StoredTables(
                    database, new Deletions(database), new SeenIds(1 << 20), 8 << 20, leftToOthers::add);

            for (int page = 0; page < 100; page++) {
                tables.addFetched(Stream.generate(this::id).limit(1000).toList());
            }

            assertThat(leftToOthers).isEmpty();
        }
    }

    /** How often it has been parked, as for the lock of a drain. */
    private static long waitsOfThisThread() {
        return ManagementFactory.getThreadMXBean()
                .getThreadInfo(Thread.currentThread().threadId())
                .getWaitedCount();
    }

    @Test
    void anImportsFilesAreMergedOnceNoMoreOfTheirKindCome() throws IOException, InterruptedException {
        try (var facts = open()) {
            for (int checkpoint = 0; checkpoint < 30; checkpoint++) {
                write(facts, Table.IDS, A_FILE);
                facts.compact(Compaction.AFTERWARDS);
                facts.flush();
            }
            facts.compact(Compaction.AFTERWARDS);
            assertThat(files(".sst")).hasSizeGreaterThanOrEqualTo(30);

            facts.compact(Compaction.AFTERWARDS);
            for (int looks = 0;
                    looks < 1_500 && (facts.isCompacting() || files(".sst").size() > 6);
                    looks++) {
                Thread.sleep(20);
            }
            assertThat(facts.isCompacting()).isFalse();
            assertThat(files(".sst")).hasSizeLessThanOrEqualTo(6);
            assertHoldsAll(facts);
        }
    }

    private void write(RocksFactStore facts, Table table, int count) {
        var batch = Stream.generate(table == Table.IDS ? this::id : this::reference)
                .limit(count)
                .toList();
        facts.write(batch);
        written.addAll(batch);
    }

    /** Half of them share few digests. */
    private Fact id() {
        var stem = ByteBuffer.allocate(Ids.STEM_BYTES)
                .putInt(random.nextInt(2))
                .putInt(random.nextBoolean() ? random.nextInt() : random.nextInt(-2_000, 2_000));
        return new Fact(shard(), Table.IDS, FactKey.of(stem.array(), random.nextLong(1, 1L << 40)), FactKey.NONE);
    }

    /** Keys of all lengths, which often begin alike or are each other's beginnings. */
    private Fact reference() {
        var key = new byte[random.nextInt(40)];
        for (int i = 0; i < key.length; i++) {
            key[i] = (byte) (random.nextInt(5) == 0 ? random.nextInt(-2, 2) : 0);
        }
        var value = Arrays.copyOf(key, Math.floorMod(Arrays.hashCode(key), 500) == 0 ? 70_000 : key.length / 2);
        return new Fact(shard(), Table.REFERENCE, key, value);
    }

    private int shard() {
        return SHARDS[random.nextInt(SHARDS.length)];
    }

    /** These reads drain no buffer. */
    private void assertFindsSome(RocksFactStore facts) {
        random.ints(300, 0, written.size()).mapToObj(written::get).forEach(fact -> {
            if (fact.table() == Table.IDS) {
                var keys = new ArrayList<byte[]>();
                facts.scan(
                        fact.shard(),
                        Table.IDS,
                        Arrays.copyOf(fact.key(), Ids.STEM_BYTES),
                        FactKey.NONE,
                        (key, _) -> keys.add(key));
                assertThat(keys).contains(fact.key());
            } else {
                assertThat(facts.get(fact.shard(), fact.table(), fact.key())).isEqualTo(fact.value());
            }
        });
    }

    private void assertHoldsAll(RocksFactStore facts) {
        var held = new ArrayList<String>();
        for (int shard : SHARDS) {
            for (var table : List.of(Table.IDS, Table.REFERENCE)) {
                facts.scan(
                        shard,
                        table,
                        FactKey.NONE,
                        FactKey.NONE,
                        (key, value) -> held.add(text(new Fact(shard, table, key, value))));
            }
        }
        var expected = written.stream()
                .map(IngestedFilesTest::text)
                .distinct()
                .sorted()
                .toList();
        assertThat(held.equals(expected))
                .as("it holds just what was written, in order")
                .isTrue();
    }

    private static String text(Fact fact) {
        return (100 + fact.shard()) + fact.table().name() + HexFormat.of().formatHex(fact.key()) + " "
                + Arrays.hashCode(fact.value());
    }

    private RocksFactStore open() {
        return RocksFactStore.open(folder, 8 << 20);
    }

    /** The smallest first. */
    private List<Path> files(String kind) throws IOException {
        try (var files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().contains(kind))
                    .map(file -> Map.entry(file, file.toFile().length()))
                    .sorted(Comparator.comparingLong(Map.Entry::getValue))
                    .map(Map.Entry::getKey)
                    .toList();
        }
    }
}
