package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@ParameterizedClass
@ValueSource(booleans = {false, true})
class QueuedLoopTest {
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final EventLoopGroup sockets = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    private final QueuedLoop loop;

    QueuedLoopTest(boolean isOnSockets) {
        loop = isOnSockets
                ? SocketLoop.started("test", sockets.next(), failure::complete)
                : ThreadLoop.started("test", failure::complete);
    }

    @AfterEach
    void stop() {
        loop.stop();
        loop.awaitStopped();
        sockets.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void tasksThatCanWaitKeepTheirOrderAndNoneIsForgotten() {
        var ran = new ArrayList<Integer>();
        for (int burst = 0; burst < 20; burst++) {
            for (int i = 0; i < 100; i++) {
                int number = 100 * burst + i;
                Executor giving = i == 50 ? loop : loop::executeSoon;
                giving.execute(() -> ran.add(number));
                LockSupport.parkNanos(Nanos.micros(20));
            }
            CompletableFuture.runAsync(() -> {}, loop::executeSoon).join();
        }

        assertThat(ran).hasSize(2000).isSorted();
    }

    @Test
    void aLoopThatNeverRunsOutOfTasksLetsTheSocketsThreadDoItsOwn() {
        loop.execute(this::spin);

        for (int i = 0; i < 200; i++) {
            assertThat(sockets.schedule(() -> true, 10, TimeUnit.MICROSECONDS)
                            .syncUninterruptibly()
                            .getNow())
                    .isTrue();
        }
    }

    @Test
    void aTimerThatTheSocketsThreadSetsBetweenTasksRings() {
        var rang = new CompletableFuture<Boolean>();
        CompletableFuture.runAsync(() -> {}, loop).join();

        sockets.execute(() -> loop.after(Nanos.millis(1), () -> rang.complete(true)));

        assertThat(rang.join()).isTrue();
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

    private void spin() {
        loop.execute(this::spin);
    }
}
