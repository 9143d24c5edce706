package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LongReadsTest {
    @Test
    void aStepBeginsOnceTheOneBeforeHasEndedInAnyWay() {
        var reads = new LongReads();
        var underWay = new CompletableFuture<String>();
        var first = reads.inTurn(() -> underWay);
        var second = reads.inTurn(() -> CompletableFuture.completedFuture("counted"));
        assertThat(second).isNotDone();

        underWay.completeExceptionally(new IllegalStateException());

        assertThat(first).isCompletedExceptionally();
        assertThat(second).isCompletedWithValue("counted");
    }
}
