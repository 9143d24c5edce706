package ringwatch.serve.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.base.memory.HeapAccount;

class QueryMemoryTest {
    private static final long MIB = 1 << 20;

    /** What the smallest node has beside full mule filters. */
    private final HeapAccount heap = new HeapAccount(96 * MIB);

    private final QueryMemory query = new QueryMemory(heap);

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
    void oneRoundGetsNoMoreThanItLeavesFree() {
        query.onQuestion();

        assertThat(query.tryHold(48 * MIB)).isTrue();
        assertThat(query.tryHold(1)).isFalse();
    }
}
