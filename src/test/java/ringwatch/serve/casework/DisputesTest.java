package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.serve.casework.Timeouts.Timeout;

class DisputesTest {
    private final Set<Long> outdated = new HashSet<>();
    private final HeapAccount heap = new HeapAccount(8 << 20);
    private final Disputes disputes = new Disputes(3, read -> !outdated.contains(read.readAt()), heap);

    @Test
    void aGroupIsReadAgainOnlyOnceItsPreconditionFails() {
        disputes.add(timeouts(1, 2), Optional.of(Precondition.at(10)));
        disputes.add(timeouts(3, 4), Optional.of(Precondition.at(20)));
        assertThat(List.of(take(), take(), take(), take())).allMatch(List::isEmpty);

        outdated.add(20L);

        assertThat(List.of(take(), take(), take())).containsExactly(List.of(), timeouts(3, 4), List.of());
    }

    @Test
    void oneWithNoPreconditionIsAlwaysReadAgain() {
        disputes.add(timeouts(1), Optional.empty());

        assertThat(take()).isEqualTo(timeouts(1));
    }

    @Test
    void smallGroupsAreReadTogetherAsFarAsABatchHasRoom() {
        LongStream.rangeClosed(1, 4).forEach(i -> disputes.add(timeouts(i), Optional.of(Precondition.at(i))));

        assertThat(List.of(take(), take())).containsExactly(timeouts(1, 2, 3), List.of());
    }

    @Test
    void preconditionsTakeABoundedPartOfTheHeapsAccountAndGiveItBack() {
        var cases = Collections.nCopies(5_000, Name.of("case"));
        var large = Precondition.at(10, new Precondition.Thing.Alerts(1, Name.of("T1"), cases, List.of()));
        disputes.add(timeouts(1, 2), Optional.of(large));
        disputes.add(timeouts(3, 4), Optional.of(large));
        assertThat(heap.bytes() - heap.freeBytes()).isBetween(500_000L, heap.bytes() / 8);
        assertThat(List.of(take(), take(), take())).containsExactly(List.of(), timeouts(3, 4), List.of());

        outdated.add(10L);
        assertThat(take()).isEqualTo(timeouts(1, 2));
        assertThat(heap.freeBytes()).isEqualTo(heap.bytes());

        disputes.add(timeouts(1), Optional.of(large));
        disputes.close();
        disputes.add(timeouts(2), Optional.of(large));
        assertThat(heap.freeBytes()).isEqualTo(heap.bytes());
    }

    private List<Timeout> take() {
        var due = disputes.due();
        var taken = List.copyOf(due);
        due.clear();
        return taken;
    }

    private static List<Timeout> timeouts(long... positions) {
        return LongStream.of(positions)
                .mapToObj(position -> new Timeout(0, position))
                .toList();
    }
}
