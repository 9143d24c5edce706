package ringwatch.serve.casework;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HalvingTest {
    @Test
    void anItemThatFailsEveryBatchHoldsUpNoOther() {
        var saved = new ArrayList<Integer>();
        var givenUp = new ArrayList<Integer>();
        var batches = new ArrayList<List<Integer>>();
        var halving = new Halving<Integer>(
                batch -> {
                    batches.add(batch);
                    if (batch.contains(333)) {
                        return completedFuture(batch);
                    }
                    saved.addAll(batch);
                    return completedFuture(List.of());
                },
                givenUp::add);

        assertThat(halving.save(IntStream.range(0, 1000).boxed().toList())).isCompleted();

        assertThat(saved)
                .isEqualTo(
                        IntStream.range(0, 1000).filter(i -> i != 333).boxed().toList());
        assertThat(givenUp).containsExactly(333);
        assertThat(batches).hasSizeLessThanOrEqualTo(2 * 10 + Halving.MAX_TRIES);
    }
}
