package ringwatch.serve.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import ringwatch.base.memory.HeapAccount;

class QueryMemoryTest {
    private static final long MIB = 1 << 20;

    /** What the smallest node has beside full mule filters. */
    private final HeapAccount heap = new HeapAccount(96 * MIB);

    private final AtomicLong heldByAll = new AtomicLong();
    private final QueryMemory query = new QueryMemory(heap, heldByAll);

    @Test
    void aSearchMayPassOverMoreThanTheHeapHolds() {
        for (int round = 0; round < 100; round++) {
            query.onQuestion();
            assertThat(query.tryHold(8 * MIB)).isTrue();
        }
        query.release();

        assertThat(heap.freeBytes()).isEqualTo(heap.bytes());
    }

    @Test
    void thousandsOfQueriesLeaveRoomForTransfersAndForASmallOne() {
        for (int i = 0; i < 2_000; i++) {
            var _ = new QueryMemory(heap, heldByAll).tryHold(200 << 10);
        }

        assertThat(heap.freeBytes()).isGreaterThan(heap.bytes() / 5);
        assertThat(query.tryHold(10 << 10)).isTrue();
    }

    @Test
    void aSmallQueryRunsWhileTheAccountIsOverdrawn() {
        var _ = heap.take(2 * heap.bytes());

        assertThat(query.tryHold(200 << 10)).isTrue();
    }

    @Test
    void oneRoundGetsNoMoreThanItLeavesFree() {
        query.onQuestion();

        assertThat(query.tryHold(48 * MIB)).isTrue();
        assertThat(query.tryHold(1)).isFalse();
    }
}
