package ringwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
    private final RetryBudget budget = new RetryBudget(0);
    private final List<Long> sent = new ArrayList<>();
    private final List<Long> givenUp = new ArrayList<>();
    private long expiredBelow;

    @Test
    void aResendThatGetsThroughMakesRoomForTheOldest() {
        spendAll();
        LongStream.of(7, 5, 6).forEach(this::offer);
        assertThat(sent).isEmpty();

        budget.onGotThrough();
        budget.onGotThrough();

        assertThat(sent).containsExactly(5L, 6L);
    }

    @Test
    void resendsThatFailAreHeldToATenthOfNewCallsAndATrickle() {
        spendAll();
        LongStream.range(0, 1000).forEach(this::offer);

        IntStream.range(0, 1005).forEach(_ -> budget.onNewCall());
        budget.tick(200_000_000);

        assertThat(sent).hasSize(100 + RetryBudget.TOKENS_PER_SECOND / 5);
    }

    @Test
    void thoseWhoseTimeHasPassedEndWithoutAToken() {
        spendAll();
        LongStream.of(3, 1, 2).forEach(this::offer);
        expiredBelow = 3;

        budget.tick(0);

        assertThat(givenUp).containsExactly(1L, 2L);
        assertThat(sent).isEmpty();
    }

    private void spendAll() {
        LongStream.range(0, RetryBudget.MOST_TOKENS).forEach(this::offer);
        assertThat(sent).hasSize(RetryBudget.MOST_TOKENS);
        sent.clear();
    }

    private void offer(long start) {
        budget.offer(new RetryBudget.Retry() {
            @Override
            public long startNanos() {
                return start;
            }

            @Override
            public boolean mayWait() {
                return start >= expiredBelow;
            }

            @Override
            public void send() {
                sent.add(start);
            }

            @Override
            public void giveUp() {
                givenUp.add(start);
            }
        });
    }
}
