package ringwatch.store.edges;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import ringwatch.base.model.Keys;
import ringwatch.store.Direction;
import ringwatch.store.Edges.Band;
import ringwatch.store.MemoryDisk;
import ringwatch.store.Ref;

/** One long list in one run, of which a cutoff has forgotten a part that is not erased. */
class ForgottenEdgesTest {
    private static final int EDGES = 120_000;
    private static final long HUB = 7;

    private final RunEdgeStore store = RunEdgeStore.open(new MemoryDisk(), new Keys(1, 1), new byte[0]);
    private final EdgeModel model = new EdgeModel(new ArrayList<>());
    private final SplittableRandom random = new SplittableRandom(5);

    @ParameterizedTest
    @EnumSource
    void oneSliceStepsOverAllThatIsForgotten(Direction direction) {
        fill(direction, 0);
        var band = EdgeModel.whole(HUB, direction).above(EDGES - 10);

        var slice = model.checkSlice(store, band, 16, EDGES);

        assertThat(EdgeModel.edgesOf(band, slice)).hasSize(10);
        assertThat(slice.remaining()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void noKeptEdgeIsSteppedOverThoughSomeCameLate(Direction direction) {
        fill(direction, 0.002);
        for (int i = 0; i < 40; i++) {
            long forgotten = random.nextBoolean() ? random.nextLong(EDGES) : EDGES - random.nextLong(2_000);
            long time = random.nextLong(EDGES / 3);
            var band = new Band(HUB, direction, random.nextLong(1_100), random.nextLong(1_100, 2_000), time, EDGES);
            int limit = random.nextInt(1, 300);

            model.checkSlices(store, band.above(forgotten), limit, EDGES);
            model.checkSelections(store, band, 5, forgotten, EDGES);
        }
    }

    private void fill(Direction direction, double lateShare) {
        for (long position = 1; position <= EDGES; position++) {
            long time = (random.nextDouble() < lateShare ? random.nextLong(position) : position) / 3;
            var edge = new EdgeModel.Edge(
                    HUB, direction, position, random.nextLong(1_000, 1_500), time, Ref.of(position, 0));
            edge.addTo(store);
            model.edges().add(edge);
        }
        store.announce(EDGES, new long[0]);
        var _ = store.freeze().get();
    }
}
