package ringwatch.pipeline.check.trail;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.store.Edges.Slice.STRIDE;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import ringwatch.store.Direction;
import ringwatch.store.Edges;
import ringwatch.store.Ref;

class ThinnedListTest {
    private static final int TIMES = 300;
    private static final int POSITIONS = 3000;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void slicesAgreeWithAPlainListWhilePaymentsAreAddedAndReplaced() {
        var list = ThinnedList.EMPTY;
        var all = new HashMap<Long, long[]>();
        for (int step = 0; step < 200; step++) {
            var payments = payments(step % 40 == 5 ? 700 : random.nextInt(4));
            list = list.with(payments.values(), Edges.Cut.past(TIMES));
            all.putAll(payments);

            assertThat(list.size()).isEqualTo(all.size());
            checkSlice(list, all);
        }
    }

    @Test
    void onePaymentCopiesOnlyItsOwnPage() {
        var before = ThinnedList.EMPTY.with(payments(POSITIONS).values(), Edges.Cut.past(TIMES));

        var after = before.with(payments(1).values(), Edges.Cut.past(TIMES));

        assertThat(after.pages())
                .hasSizeGreaterThan(10)
                .filteredOn(page -> !before.pages().contains(page))
                .hasSize(1);
    }

    private void checkSlice(ThinnedList list, Map<Long, long[]> all) {
        int minTime = random.nextInt(TIMES);
        var band = new Edges.Band(
                1, Direction.OUT, 2, 8, minTime, random.nextInt(minTime, TIMES), Ref.of(random.nextInt(POSITIONS), 0));
        int limit = random.nextInt(1, 400);
        List<long[]> inBand = all.values().stream()
                .filter(one -> one[1] >= 2 && one[1] <= 8 && one[2] >= minTime && one[2] <= band.maxTime())
                .filter(one -> one[2] > minTime || one[3] > band.pastRef())
                .filter(one -> one[4] <= 5)
                .sorted(Comparator.<long[]>comparingLong(one -> one[2]).thenComparingLong(one -> one[3]))
                .toList();

        var slice = list.slice(new Wanted(band, limit, 5), POSITIONS, null);

        var expected = inBand.stream()
                .filter(one -> slice.cut().isPast(Direction.OUT, one[2], one[3]))
                .toList();
        assertThat(slice.edges())
                .isEqualTo(expected.stream()
                        .flatMapToLong(one -> Arrays.stream(one, 0, STRIDE))
                        .toArray());
        assertThat(expected.size()).isEqualTo(Math.min(limit, inBand.size()));
        assertThat(slice.remaining() > 0).isEqualTo(expected.size() < inBand.size());
    }

    /** By ref. Only the time from which one is followed can change. */
    private Map<Long, long[]> payments(int count) {
        var payments = new HashMap<Long, long[]>();
        random.longs(count, 1, POSITIONS).forEach(position -> {
            long ref = Ref.of(position, 0);
            payments.put(ref, new long[] {-position, position % 11, position * 7 % TIMES, ref, random.nextInt(8)});
        });
        return payments;
    }
}
