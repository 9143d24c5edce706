package ringwatch.store.edges;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static ringwatch.store.Direction.IN;
import static ringwatch.store.Direction.OUT;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Keys;
import ringwatch.store.Direction;
import ringwatch.store.EdgeStore;
import ringwatch.store.Edges.Band;
import ringwatch.store.Edges.Slice;
import ringwatch.store.MemoryDisk;
import ringwatch.store.Ref;
import ringwatch.store.edges.EdgeModel.Edge;

class RunEdgeStoreTest {
    private static final Keys KEYS = new Keys(1, 1);
    private static final long HUB = 7;
    private static final int CROWD = 100_000;

    private final MemoryDisk disk = new MemoryDisk();
    private final EdgeModel model = new EdgeModel(new ArrayList<>());
    private final EdgeStore store = RunEdgeStore.open(disk, KEYS, new byte[0]);
    private long position;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneSliceStepsOverACrowdOfEqualAmountsJustOutsideItsBand(boolean sealed) {
        add(OUT, 9_000, CROWD + 1);
        for (int time = CROWD; time > 0; time--) {
            add(OUT, 9_001, time);
        }
        announce(sealed);

        var slice = model.checkSlice(store, new Band(HUB, OUT, 7_200, 9_000, 0, Long.MAX_VALUE), 32, position);

        assertThat(slice.edges()).hasSize(Slice.STRIDE);
        assertThat(slice.remaining()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void steppingOverZonesMissesNoEdgeAtAnyPlaceInOne(boolean sealed) {
        int gap = 3 * SortedEdges.ZONE_EDGES + 1;
        for (var direction : Direction.values()) {
            for (int time = 0; time < 200 * gap; time++) {
                add(direction, time % gap == 0 ? 9_000 : 9_001, time);
            }
        }
        announce(sealed);

        for (var direction : Direction.values()) {
            var slice = model.checkSlice(store, new Band(HUB, direction, 1, 9_000, 0, CROWD), 500, position);
            assertThat(slice.edges()).hasSize(200 * Slice.STRIDE);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPassGivesEachEdgeOnceThoughTheListsGrowAndAreSealedUnderIt(boolean sealed) {
        for (int time = 1; time <= 1_000; time++) {
            add(time % 2 == 0 ? IN : OUT, time, time);
        }
        announce(sealed);
        var pass = store.open(HUB, position);
        var amounts = new ArrayList<Long>();

        int steps = 1;
        for (; pass.advance(100, (_, amount, _, _) -> amounts.add(amount)); steps++) {
            add(IN, 5_000, 5_000);
            announce(true);
        }

        assertThat(steps).isEqualTo(10);
        assertThat(amounts)
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.rangeClosed(1, 1_000).boxed().toList());
    }

    @Test
    void aSliceThatKeepsMissingStopsEarlyAndStillMovesItsCutOn() {
        for (int time = 1; time <= CROWD; time++) {
            add(OUT, time == CROWD ? 9_001 : 9_000 + time % 2 * 2, time);
        }
        announce(true);

        int slices = 0;
        for (long from = 0, remaining = 1; remaining > 0; slices++) {
            var slice = model.checkSlice(store, new Band(HUB, OUT, 9_001, 9_001, from, CROWD), 32, position);
            from = slice.cut().time() + 1;
            remaining = slice.remaining();
        }

        assertThat(slices).isBetween(2, 10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCrowdOfEqualTimesComesInShortSlicesThatMissNothing(boolean sealed) {
        for (int i = 0; i < CROWD; i++) {
            add(IN, 100 + i % 900, 50);
            add(OUT, 100 + i % 900, 50);
        }
        add(IN, 900, 60);
        add(OUT, 900, 60);
        announce(sealed);

        for (var direction : List.of(IN, OUT)) {
            var band = EdgeModel.whole(HUB, direction);
            var listed = new ArrayList<EdgeModel.Edge>();
            for (long remaining = 1; remaining > 0; ) {
                var slice = model.checkSlice(store, band, CROWD / 7, position);
                listed.addAll(EdgeModel.edgesOf(band, slice));
                band = band.beyond(slice.cut());
                remaining = slice.remaining();
            }
            assertThat(listed).doesNotHaveDuplicates().hasSize(CROWD + 1);
        }
    }

    @Test
    void aScanStopsWhenItsVisitorSaysSo() {
        add(OUT, 1, 1);
        announce(true);
        add(OUT, 2, 2);
        announce(false);
        var seen = new ArrayList<Long>();

        assertThat(store.scan(HUB, OUT, position, (_, amount, _, _) -> !seen.add(amount)))
                .isFalse();
        assertThat(seen).hasSize(1);
    }

    @Test
    void refusesAReadAboveTheAnnouncedPosition() {
        add(OUT, 1, 1);

        assertThatThrownBy(() -> store.slice(EdgeModel.whole(HUB, OUT), 1, position))
                .hasMessageContaining("announced");
    }

    @Test
    void sealingFreesTheMemoryOfAllButTheUnannouncedEdges() {
        add(OUT, 1, 1);
        long oneEdge = store.recentBytes();
        for (int i = 0; i < 1_000; i++) {
            add(OUT, 1, 1);
        }
        store.announce(position - 1, new long[] {5});

        var _ = store.freeze().get();

        assertThat(store.recentBytes()).isPositive().isEqualTo(oneEdge);
    }

    @Test
    void mergingKeepsFewRunsAndLeavesNoOtherFile() {
        for (int checkpoint = 0; checkpoint < 500; checkpoint++) {
            add(OUT, 1, checkpoint);
            announce(true);
            assertThat(disk.list()).hasSizeLessThanOrEqualTo(7);
            store.compact();
        }

        assertThat(disk.list()).containsAll(Manifest.decode(announce(true)).files());
        model.checkList(store, HUB, OUT, position);
    }

    @Test
    void openingDeletesUnnamedRunsAndNothingElse() {
        add(OUT, 1, 1);
        announce(true);
        disk.replace("checkpoint", new byte[1]);

        assertThat(RunEdgeStore.open(disk, KEYS, new byte[0]).size()).isZero();
        assertThat(disk.list()).containsExactly("checkpoint");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLoadThatIsAbandonedOrOvertakenByADropLeavesNothing(boolean abandoned) {
        add(OUT, 1, 1);
        announce(false);
        var copyDisk = new MemoryDisk();
        var copy = RunEdgeStore.open(copyDisk, KEYS, new byte[0]);
        var loader = copy.load(0);
        loader.append(store.page(0, position, new byte[0], 10));

        if (abandoned) {
            loader.abandon();
        } else {
            copy.drop(0);
            loader.finish();
        }

        assertThat(copy.size()).isZero();
        assertThat(copyDisk.list()).isEmpty();
    }

    @Test
    void pagesMayComeFromAnyCopyAndALoadMayBeRepeated() {
        var random = new SplittableRandom(1);
        var other = RunEdgeStore.open(new MemoryDisk(), KEYS, new byte[0]);
        for (int i = 0; i < 1_000; i++) {
            add(Direction.values()[random.nextInt(2)], random.nextLong(1, 4), random.nextLong(3));
            model.edges().getLast().addTo(other);
        }
        announce(true);
        other.announce(position, new long[0]);
        var copy = RunEdgeStore.open(new MemoryDisk(), KEYS, new byte[0]);

        for (int load = 0; load < 2; load++) {
            var loader = copy.load(0);
            var from = new byte[0];
            do {
                var page = (random.nextBoolean() ? store : other).page(0, 900, from, 7);
                loader.append(page);
                from = page.next();
            } while (from.length > 0);
            loader.finish();
        }

        copy.announce(900, new long[0]);
        assertThat(copy.size()).isEqualTo(900);
        model.checkList(copy, HUB, OUT, 900);
        model.checkList(copy, HUB, IN, 900);
    }

    /** The erased edges are the oldest and also the largest, so they break each of the bounds in turn. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void pagesMayComeFromCopiesThatHaveErasedDifferently(int seed) {
        var random = new SplittableRandom(seed);
        for (int i = 1; i <= 900; i++) {
            add(Direction.values()[random.nextInt(2)], random.nextLong(1, i <= 300 ? 1L << 40 : 200), i * 1_000L);
        }
        var copies = List.of(erasedThrough(600), erasedThrough(300), erasedThrough(0));
        var copyDisk = new MemoryDisk();
        var copy = RunEdgeStore.open(copyDisk, KEYS, new byte[0]);

        var loader = copy.load(0);
        var from = new byte[0];
        do {
            var page = copies.get(from.length == 0 ? 0 : random.nextInt(3)).page(0, position, from, 7);
            loader.append(page);
            copy.onCheckpointed();
            from = page.next();
        } while (from.length > 0);
        loader.finish();

        assertThat(copyDisk.list()).hasSize(1);
        copy.announce(position, new long[0]);
        copy.eraseThrough(600);
        assertThat(copy.compact()).isTrue();
        model.edges().subList(0, 600).clear();
        model.checkList(copy, HUB, OUT, position);
        model.checkList(copy, HUB, IN, position);
    }

    @Test
    void whatAMergeReplacesCountsUntilACheckpointDeletesIt() {
        for (int time = 1; time <= 2; time++) {
            add(OUT, 100, time);
            announce(true);
            store.onCheckpointed();
        }
        long bytes = store.runBytes();

        assertThat(store.compact()).isTrue();
        assertThat(store.replacedBytes()).isEqualTo(bytes);
        assertThat(disk.list()).hasSize(3);

        announce(true);
        store.onCheckpointed();
        assertThat(store.replacedBytes()).isZero();
        assertThat(disk.list()).hasSize(1);
    }

    private EdgeStore erasedThrough(long forgotten) {
        var copy = RunEdgeStore.open(new MemoryDisk(), KEYS, new byte[0]);
        model.edges().forEach(edge -> edge.addTo(copy));
        copy.announce(position, new long[0]);
        var _ = copy.freeze().get();
        copy.eraseThrough(forgotten);
        copy.compact();
        return copy;
    }

    private void add(Direction direction, long amount, long time) {
        position++;
        var edge = new Edge(HUB, direction, -position, amount, time, Ref.of(position, 0));
        edge.addTo(store);
        model.edges().add(edge);
    }

    /** Gives the manifest, if it also seals. */
    private byte[] announce(boolean seal) {
        store.announce(position, new long[0]);
        if (!seal) {
            return new byte[0];
        }
        var manifest = store.freeze().get();
        store.onCheckpointed();
        return manifest;
    }
}
