package ringwatch.store.edges;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Transfer;
import ringwatch.store.Damaged;
import ringwatch.store.Direction;
import ringwatch.store.DiskWaits;
import ringwatch.store.EdgeMemory;
import ringwatch.store.EdgeStore;
import ringwatch.store.Edges.Band;
import ringwatch.store.Fetch;
import ringwatch.store.MemoryDisk;
import ringwatch.store.Ref;
import ringwatch.store.WouldWait;
import ringwatch.store.disk.FolderDisk;
import ringwatch.store.edges.EdgeModel.Edge;

/** Many accounts have a few edges each, and one hub has a tenth of all. */
class ColdRunsTest {
    private static final Keys KEYS = new Keys(1, 8);
    private static final int ACCOUNTS = 5_000;
    private static final int EDGES = 100_000;
    private static final long HUB = key(-1);
    private static final long LAST_TIME = 1L << 43;

    private final MemoryDisk disk = new MemoryDisk();
    private final Map<Long, EdgeModel> models = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private EdgeStore store = RunEdgeStore.open(disk, KEYS, new byte[0]);
    private byte[] manifest;
    private long position;

    @Test
    void asEdgesGrowToFourTimesItsMemoryItKeepsWithinThatAndReadsTheDiskMoreAndMore() {
        add(EDGES / 4);
        disk.setMemoryBytes(store.runBytes() + 1);
        store.compact();
        var reads = new ArrayList<>(List.of(readsFor(this::checkAll)));

        for (int step = 0; step < 3; step++) {
            add(EDGES / 4);
            var memory = store.memory();
            assertThat(memory.wholeBytes() + memory.summaryBytes() + memory.cacheBytes())
                    .isLessThanOrEqualTo(disk.memoryBytes());
            assertThat(store.leastMemoryBytes()).isLessThan(disk.memoryBytes());
            reads.add(readsFor(this::checkAll));
        }

        assertThat(reads).startsWith(0L).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void runsComeBackIntoMemoryOnceEnoughIsErased() {
        addAndKeepAThird();

        store.eraseThrough(EDGES - EDGES / 5);
        settle();

        assertThat(store.memory()).isEqualTo(new EdgeMemory(store.runBytes(), 0, 0, 0, 0));
        models.values().forEach(model -> model.edges().removeIf(edge -> edge.position() <= EDGES - EDGES / 5));
        checkAll();
    }

    @Test
    void withTooLittleMemoryEvenForTheSummariesItSaysSoAndStaysExact() {
        add(EDGES);
        reopenWith(store.runBytes() / 20);

        assertThat(store.leastMemoryBytes()).isGreaterThan(disk.memoryBytes());
        assertThat(store.memory().summaryBytes() + store.memory().cacheBytes()).isLessThanOrEqualTo(disk.memoryBytes());
        assertThatThrownBy(() -> withoutWaiting(() -> check(HUB))).isInstanceOf(WouldWait.class);
        checkAll();
    }

    @Test
    void fewSlicesThatFindNothingNeedTheDiskEvenBesideAStrayDate() {
        addEdge(HUB, Transfer.MAX_TIME_MICROS);
        addAndKeepAThird();
        var empty = Stream.generate(() -> bandOf(key(random.nextInt(ACCOUNTS))))
                .filter(band -> models.get(band.account()).list(band.account(), band.direction(), position).stream()
                        .noneMatch(edge -> edge.isIn(band)))
                .limit(2_000);

        assertThat(empty.filter(band -> refusal(() -> store.slice(band, 32, position)) != null))
                .hasSizeLessThan(80);
    }

    @Test
    void whatARefusedPrefetchNamesIsAllThatItsSlicesNeed() {
        addAndKeepAThird();
        var bands = IntStream.range(-1, 31)
                .mapToObj(account -> bandOf(key(account)))
                .toList();

        var refusal = refusal(() -> store.prefetch(bands));
        assertThat(store.memory().diskReads()).isZero();
        Fetch.all(refusal.fetches());

        withoutWaiting(() -> bands.forEach(band -> models.get(band.account()).checkSlice(store, band, 32, position)));
    }

    @Test
    void aSliceOfAHubCountsWhatRemainsWithoutReadingTheFarEnd() {
        IntStream.range(0, 2 * EDGES).forEach(_ -> addEdge(HUB, random.nextLong(LAST_TIME)));
        addAndKeepAThird();

        for (var direction : Direction.values()) {
            var band = new Band(HUB, direction, 7_000, 9_000, LAST_TIME / 7, LAST_TIME * 6 / 7);
            assertThat(readsFor(() -> store.prefetch(List.of(band)))).isPositive();

            withoutWaiting(() -> models.get(HUB).checkSlice(store, band, 32, position));
        }
    }

    @Test
    void aPassThatIsRefusedOnItsWayMissesNoEdge() {
        addAndKeepAThird();
        var pass = store.open(HUB, position);
        var seen = new ArrayList<Long>();
        var isLeft = new boolean[] {true};
        Runnable step = () -> {
            var refs = new ArrayList<Long>();
            isLeft[0] = pass.advance(3_000, (_, _, _, ref) -> refs.add(ref));
            seen.addAll(refs);
        };

        assertThat(refusal(step)).isNotNull();
        while (isLeft[0]) {
            if (refusal(step) != null) {
                step.run();
            }
        }

        assertThat(seen).doesNotHaveDuplicates().hasSameSizeAs(models.get(HUB).edges());
    }

    /** Several nodes drive one pass over a flagged hub, so one's fetches are made on a disk loop while another reads on. */
    @Test
    void aPassGivesEveryEdgeWhileAnotherThreadFetchesWhatItWasRefused() {
        IntStream.range(0, 2 * EDGES).forEach(_ -> addEdge(HUB, random.nextLong(LAST_TIME)));
        add(1);
        long sum = models.get(HUB).edges().stream().mapToLong(Edge::other).sum();

        for (int round = 0; round < 40; round++) {
            reopenWith(store.runBytes() / 3);
            var pass = store.open(HUB, position);
            var refused = refusal(() -> pass.advance(Integer.MAX_VALUE, (_, _, _, _) -> true));
            var reading = CompletableFuture.supplyAsync(() -> {
                var others = new ArrayList<Long>();
                pass.advance(Integer.MAX_VALUE, (other, _, _, _) -> others.add(other));
                return others.stream().mapToLong(Long::longValue).sum();
            });
            while (!reading.isDone()) {
                Fetch.all(refused.fetches());
            }

            assertThat(reading.join()).isEqualTo(sum);
        }
    }

    @Test
    void aFetchThatIsMadeLateDoesNotMoveThePassThatWasRefusedIt() {
        IntStream.range(0, EDGES).forEach(_ -> addEdge(HUB, random.nextLong(LAST_TIME)));
        add(1);

        assertThat(readsOfAPass(Fetch::all)).isEqualTo(readsOfAPass(_ -> {}));
    }

    @Test
    void copiesScrubsMergesAndScansLeaveTheHotListsInTheCache() {
        addEdge(HUB, LAST_TIME);
        addAndKeepAThird();
        int merged = KEYS.shard(HUB);
        Runnable readHot = () -> IntStream.range(0, 40)
                .mapToLong(ColdRunsTest::key)
                .filter(key -> KEYS.shard(key) != merged)
                .forEach(this::check);
        IntStream.range(0, 8).forEach(_ -> readHot.run());

        IntStream.range(0, KEYS.shards()).forEach(shard -> store.page(shard, position, new byte[0], EDGES));
        store.pageOfList(HUB, Direction.OUT, position, new byte[0], EDGES);
        check(HUB);
        var scrub = store.scrub();
        assertThat(Stream.generate(scrub::step).takeWhile(OptionalLong::isPresent))
                .isNotEmpty();
        store.eraseThrough(1);
        assertThat(store.compact()).isTrue();
        IntStream.range(40, 500).forEach(account -> check(key(account)));

        assertThat(readsFor(readHot)).isZero();
    }

    @Test
    void rotAnywhereAmongTheEntriesOfARunningStoreIsFoundByAReadAPageAndAMerge() {
        addAndKeepAThird();
        var name = Manifest.decode(manifest).files().getFirst();
        var sound = disk.read(name).orElseThrow();

        for (int at : new int[] {0, 500, 511, 512, CheckedBytes.BLOCK_BYTES, sound.length / 2}) {
            disk.replace(name, sound);
            reopenWith(store.leastMemoryBytes());
            var rotten = sound.clone();
            rotten[at] ^= 1;
            disk.replace(name, rotten);
            store.eraseThrough(EDGES / 2);

            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatThrownBy(this::checkAll).as("byte %d", at).isInstanceOf(Damaged.class);
            }
            assertThatThrownBy(() -> store.page(0, position, new byte[0], EDGES))
                    .isInstanceOf(Damaged.class);
            assertThatThrownBy(this::settle).isInstanceOf(Damaged.class);
            assertThatThrownBy(() -> reopenWith(disk.memoryBytes())).isInstanceOf(Damaged.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSoundFileOfOtherContentIsFoundWhenItsRunLeavesMemoryOrComesBack(boolean leaves) {
        add(EDGES / 10);
        long little = store.leastMemoryBytes();
        reopenWith(leaves ? 2 * store.runBytes() : little);
        var names = Manifest.decode(manifest).files();

        disk.replace(names.getFirst(), disk.read(names.getLast()).orElseThrow());
        disk.setMemoryBytes(leaves ? little : 2 * store.runBytes());

        assertThatThrownBy(this::settle).isInstanceOf(Damaged.class);
    }

    @Test
    void realFilesGiveTheSameAndOneThatIsCutShortIsDamaged(@TempDir Path folder) throws IOException {
        var real = new FolderDisk(folder, 6L * EDGES);
        store = RunEdgeStore.open(real, KEYS, new byte[0]);
        add(EDGES);
        assertThat(readsFor(this::checkAll)).isGreaterThan(ACCOUNTS / 2);

        for (var name : real.list()) {
            Files.write(folder.resolve(name), Arrays.copyOf(real.read(name).orElseThrow(), 10_000));
        }

        assertThatThrownBy(this::checkAll).isInstanceOf(Damaged.class).hasMessageContaining("cut short");
    }

    private void addAndKeepAThird() {
        add(EDGES);
        reopenWith(store.runBytes() / 3);
    }

    private void reopenWith(long memoryBytes) {
        disk.setMemoryBytes(memoryBytes);
        store = RunEdgeStore.open(disk, KEYS, manifest);
    }

    private void add(int edges) {
        for (int i = 0; i < edges; i++) {
            addEdge(random.nextInt(10) == 0 ? HUB : key(i % ACCOUNTS), random.nextLong(LAST_TIME));
        }
        store.announce(position, new long[0]);
        manifest = store.freeze().get();
        store.onCheckpointed();
        settle();
    }

    private void addEdge(long account, long time) {
        var direction = Direction.values()[random.nextInt(2)];
        var edge = new Edge(account, direction, random.nextLong(), amount(), time, Ref.of(++position, 0));
        edge.addTo(store);
        models.computeIfAbsent(account, _ -> new EdgeModel(new ArrayList<>()))
                .edges()
                .add(edge);
    }

    private void settle() {
        for (int steps = 0; store.compact(); steps++) {
            assertThat(steps).isLessThan(100);
        }
    }

    private void checkAll() {
        models.keySet().forEach(this::check);
    }

    private void check(long account) {
        for (var direction : Direction.values()) {
            models.get(account).checkList(store, account, direction, position);
        }
    }

    private long readsFor(Runnable reading) {
        long before = store.memory().diskReads();
        reading.run();
        return store.memory().diskReads() - before;
    }

    private long readsOfAPass(Consumer<List<Fetch>> betweenSteps) {
        reopenWith(store.runBytes() / 3);
        var pass = store.open(HUB, position);
        Runnable step = () -> pass.advance(100, (_, _, _, _) -> true);
        var refused = refusal(step).fetches();
        long reads = 0;
        for (int i = 0; i < 200; i++) {
            reads += readsFor(step);
            betweenSteps.accept(refused);
        }
        return reads;
    }

    private Band bandOf(long account) {
        long amount = amount();
        long time = random.nextLong(LAST_TIME);
        return random.nextBoolean()
                ? new Band(account, Direction.OUT, amount * 4 / 5, amount, time, Long.MAX_VALUE)
                : new Band(account, Direction.IN, amount, amount * 5 / 4, 0, time);
    }

    private long amount() {
        return 1 + (long) (8_000 * Math.exp(1.4 * random.nextGaussian()));
    }

    /** Null if it needs no disk. */
    private static WouldWait refusal(Runnable reading) {
        try {
            withoutWaiting(reading);
            return null;
        } catch (WouldWait refusal) {
            return refusal;
        }
    }

    private static void withoutWaiting(Runnable reading) {
        var _ = DiskWaits.refusedIn(() -> {
            reading.run();
            return true;
        });
    }

    private static long key(int account) {
        return HashCommon.murmurHash3(account + 2L);
    }
}
