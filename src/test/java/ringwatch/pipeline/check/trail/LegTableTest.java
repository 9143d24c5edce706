package ringwatch.pipeline.check.trail;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Rules;
import ringwatch.store.Ref;

class LegTableTest {
    private static final int SLOTS = 256;

    private final LegTable table = new LegTable(Heading.FORWARD, SLOTS);

    @Test
    void legsThatHaveLeftTheGraphMakeRoomAndDoNotComeBack() {
        int position = 1;
        while (add(leg(1, position), 0)) {
            position++;
        }

        table.forgetThrough(position - 2L);

        assertThat(held()).containsExactly(leg(1, position - 1));
        assertThat(add(leg(1, position), 0)).isTrue();
        assertThat(add(leg(1, 1), 1)).isFalse();
    }

    @Test
    void fullTableKeepsItsMostUsedLegsAndStillTakesProvenOnes() {
        var favourites = IntStream.range(0, 20).mapToObj(n -> leg(n, n + 1)).toList();
        favourites.forEach(leg -> add(leg, 1));
        favourites.forEach(leg -> table.use(leg, LegTable.hash(leg, Heading.FORWARD)));

        for (int n = 100; n < 100 * SLOTS; n++) {
            assertThat(add(leg(n, n), 1)).isTrue();
        }

        assertThat(held()).hasSize(SLOTS).containsAll(favourites);
        assertThat(add(leg(99, 99), 0)).isFalse();
    }

    @Test
    void oneAccountCannotFillTheTableWithAlikeLegs() {
        IntStream.range(1, SLOTS).forEach(position -> add(leg(1, position), 1));

        assertThat(held()).hasSize(LegTable.MAX_ALIKE);
    }

    @Test
    void findsOnlyTheLegsThatATrailAwaits() {
        IntStream.range(1, 100).forEach(n -> add(leg(n, n), 0));
        add(leg(7, 3), 0);
        add(new Leg(7, -7, 1001, 200, Ref.of(200, 0)), 0);
        var scope = new Scope(0, 300, 1, 7, 1000, 5, Rules.NO_WINDOW, LongSets.emptySet());
        var edges = new LongArrayList();

        table.find(Trail.root(Heading.FORWARD, scope), LegTable.hash(leg(7, 7), Heading.FORWARD), edges);

        assertThat(edges.toLongArray()).containsExactly(-7, 1000, 7, Ref.of(7, 0));
    }

    private boolean add(Leg leg, int uses) {
        return table.add(leg, LegTable.hash(leg, Heading.FORWARD), uses);
    }

    private List<Leg> held() {
        var legs = new ArrayList<Leg>();
        table.forEach((leg, _) -> legs.add(leg));
        return legs;
    }

    private static Leg leg(long payer, int position) {
        return new Leg(payer, -payer, 1000, position, Ref.of(position, 0));
    }
}
