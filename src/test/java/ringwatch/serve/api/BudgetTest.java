package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.base.memory.HeapAccount;

class BudgetTest {
    private final HeapAccount heap = new HeapAccount(1_000);
    private final Budget budget = new Budget(800, heap);
    private final Budget.Lease upload = budget.lease("bank", Budget.Lane.LARGE_WRITES);

    @Test
    void aRequestDrawsOnTheHeapsAccountUntilItEnds() {
        assertThat(upload.tryGrow(401)).isFalse();
        assertThat(upload.tryGrow(400)).isTrue();
        assertThat(heap.freeBytes()).isEqualTo(600);

        upload.resize(0);

        assertThat(heap.freeBytes()).isEqualTo(1_000);
    }

    @Test
    void oneNameGetsHalfOfWhatOtherHoldersLeaveAndANewcomerStillFindsRoom() {
        new HeapAccount.Holding(heap).resize(900);

        assertThat(upload.tryGrow(51)).isFalse();
        assertThat(upload.tryGrow(50)).isTrue();
        assertThat(budget.lease("other", Budget.Lane.SMALL_WRITES).tryGrow(25)).isTrue();
    }
}
