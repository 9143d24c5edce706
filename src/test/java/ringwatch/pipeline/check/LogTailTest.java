package ringwatch.pipeline.check;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.store.Direction;
import ringwatch.store.Edges;
import ringwatch.store.Ref;

class LogTailTest {
    private static final Name HUB = Name.of("HUB");

    private final Keys keys = new Keys(1, 4);
    private final LogTail tail = new LogTail(keys);

    @Test
    void givesTheLegsStrictlyBetweenBaseAndTransferAcrossBatches() {
        save(1, 5, new Event.Live(payment("SHOP")));
        save(6, 7, new Event.Live(payment("HUB")));
        save(8, 12, new Event.Live(payment("SHOP")));

        var edges = new LongArrayList();
        tail.above(3).find(new Edges.Band(keys.key(HUB), Direction.OUT, 0, 100, 7, 7), 10, edges);

        assertThat(LongStream.range(0, edges.size() / 4).map(i -> Ref.position(edges.getLong((int) i * 4 + 3))))
                .containsExactlyInAnyOrder(4L, 5L, 8L, 9L);
    }

    @Test
    void reachesPastMuleFlagsButNotPastHistoryOrAnImportOrAGap() {
        assertThat(tail.reaches(0)).isFalse();
        save(11, 11, new Event.Flagged(HUB, Flag.MULE, false));
        assertReachesBackTo(10);
        save(12, 12, new Event.History(payment("SHOP")));
        assertReachesBackTo(12);
        save(13, 1000, new Event.Account(HUB, null, null, "DE"));
        assertReachesBackTo(1000);
        save(2001, 2001, new Event.Live(payment("SHOP")));
        assertReachesBackTo(2000);
    }

    @Test
    void keepsOnlySoManyBatchesAndSoManyLegs() {
        LongStream.rangeClosed(1, 200).forEach(position -> save(position, position, new Event.Live(payment("SHOP"))));
        assertReachesBackTo(200 - 128);
        save(201, 20_000, new Event.Live(payment("SHOP")));
        assertReachesBackTo(200);
    }

    private void assertReachesBackTo(long base) {
        assertThat(List.of(tail.reaches(base - 1), tail.reaches(base))).containsExactly(false, true);
    }

    private void save(long first, long last, Event event) {
        tail.onSaved(LongStream.rangeClosed(first, last)
                .mapToObj(position -> new Saved(position, event))
                .toList());
    }

    private static Transfer payment(String payee) {
        return new Transfer(Name.of("T"), HUB, Name.of(payee), 100, 7, false, null);
    }
}
