package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import ringwatch.base.loop.Nanos;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ThreadLoopTest {
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final ThreadLoop loop = ThreadLoop.started("test", failure::complete);

    @AfterEach
    void stop() {
        loop.stop();
        loop.awaitStopped();
    }

    @Test
    void wakesForEveryTask() {
        for (int i = 0; i < 5_000; i++) {
            int number = i;
            assertThat(CompletableFuture.supplyAsync(() -> number, loop).join()).isEqualTo(i);
        }
    }

    @Test
    void runsTasksInOrderAndTimersNoSoonerThanAsked() {
        var ran = new ArrayList<Integer>();
        var waited = new CompletableFuture<Long>();
        long start = loop.nowNanos();
        IntStream.range(0, 100).forEach(i -> loop.execute(() -> ran.add(i)));
        loop.after(Nanos.millis(20), () -> waited.complete(loop.nowNanos() - start));

        assertThat(waited.join()).isGreaterThanOrEqualTo(Nanos.millis(20));
        assertThat(ran).hasSize(100).isSorted();
    }

    @Test
    void theQueueDelayIsTheAgeOfTheOldestTaskThatWaits() throws InterruptedException {
        var gate = new CompletableFuture<Boolean>();
        loop.execute(gate::join);
        var afterwards = CompletableFuture.supplyAsync(loop::queueDelayNanos, loop);
        Thread.sleep(20);

        assertThat(loop.queueDelayNanos()).isGreaterThanOrEqualTo(Nanos.millis(20));
        gate.complete(true);
        assertThat(afterwards.join()).isZero();
    }

    @Test
    void aLongTaskHoldsTheLoopUpThoughNoneWaits() throws InterruptedException {
        var begun = new CompletableFuture<Boolean>();
        var gate = new CompletableFuture<Boolean>();
        loop.execute(() -> {
            begun.complete(true);
            gate.join();
        });
        begun.join();
        Thread.sleep(20);

        assertThat(loop.queueDelayNanos()).isZero();
        assertThat(loop.heldUpNanos()).isGreaterThanOrEqualTo(Nanos.millis(20));
        gate.complete(true);
    }

    @Test
    void nothingRunsAfterATaskThatFailed() {
        var ran = new ArrayList<String>();
        loop.execute(() -> {
            loop.execute(() -> ran.add("later"));
            throw new IllegalStateException("broken");
        });
        loop.awaitStopped();

        assertThat(failure.join()).hasMessage("broken");
        assertThat(ran).isEmpty();
    }
}
