package ringwatch.pipeline.check.trail;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import ringwatch.base.model.Name;
import ringwatch.store.Direction;
import ringwatch.store.Edges;

final class WantedTest {
    /** Few amounts and times, so that bands end and slices are cut among ties. */
    @ParameterizedTest
    @EnumSource
    void listingGoesOnFromACoveringSliceAsFromItsOwn(Direction direction) {
        var random = new SplittableRandom(1);
        var bank = new Bank();
        long position = 0;
        for (int i = 0; i < 40; i++) {
            bank.pay("HUB", "A" + i, random.nextInt(1, 5), random.nextInt(1, 6));
            position = bank.pay("A" + i, "HUB", random.nextInt(1, 5), random.nextInt(1, 6))
                    .position();
        }
        bank.graph.announce();
        long hub = bank.graph.keys().key(Name.of("HUB"));
        int covered = 0;

        for (int pair = 0; pair < 30_000; pair++) {
            var guess = anyProbe(hub, direction, random);
            var probe = anyProbe(hub, direction, random);
            if (guess.covers(probe)) {
                var part = probe.partOf(bank.edges.slice(guess.band(), guess.limit(), position));
                var listed = new LongArrayList(part.edges());
                if (part.remaining() > 0) {
                    var rest = bank.edges.slice(probe.band().beyond(part.cut()), 100, position);
                    listed.addElements(listed.size(), rest.edges());
                }
                assertThat(listed.toLongArray())
                        .isEqualTo(bank.edges.slice(probe.band(), 100, position).edges());
                covered++;
            }
        }

        assertThat(covered).isGreaterThan(1000);
    }

    @Test
    void probeThatMayLackDeadEndsCoversOnlyThoseThatNeedNoMore() {
        var band = new Edges.Band(1, Direction.OUT, 1, 9, 1, 9);
        var followedBySeven = new Wanted(band, 1, 7);

        assertThat(new Wanted(band, 1).covers(followedBySeven)).isTrue();
        assertThat(followedBySeven.covers(followedBySeven)).isTrue();
        assertThat(followedBySeven.covers(new Wanted(band, 1, 8))).isFalse();
        assertThat(followedBySeven.covers(new Wanted(band, 1))).isFalse();
    }

    @Test
    void probeThatMayLackAnAccountCoversNoneThatNeedsIt() {
        var band = new Edges.Band(1, Direction.OUT, 1, 9, 1, 9);

        assertThat(new Wanted(band.without(2), 1).covers(new Wanted(band.without(3), 1)))
                .isFalse();
    }

    private static Wanted anyProbe(long account, Direction direction, SplittableRandom random) {
        int amount = random.nextInt(1, 5);
        int time = random.nextInt(1, 6);
        var band = new Edges.Band(account, direction, amount, random.nextInt(amount, 5), time, random.nextInt(time, 6));
        return new Wanted(band, random.nextInt(1, 12));
    }
}
