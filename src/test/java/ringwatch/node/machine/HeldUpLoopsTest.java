package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HeldUpLoopsTest {
    private final CompletableFuture<Boolean> begun = new CompletableFuture<>();
    private final CompletableFuture<Boolean> synced = new CompletableFuture<>();

    @Test
    void aLoopInALongTaskIsNamedWithItsPlace() throws InterruptedException {
        var writer = ThreadLoop.started("write", synced::completeExceptionally);
        var idle = ThreadLoop.started("idle", synced::completeExceptionally);
        var heldUp = new HeldUpLoops(List.of(writer, idle));
        writer.execute(this::awaitSlowDisk);
        begun.join();
        Thread.sleep(2 * HeldUpLoops.LOOK_NANOS / 1_000_000);

        heldUp.look();
        synced.complete(true);
        List.of(writer, idle).forEach(QueuedLoop::stop);

        assertThat(heldUp.take()).matches("write \\d+ [^; ]*HeldUpLoopsTest.awaitSlowDisk[^; ]*");
        assertThat(heldUp.take()).isEmpty();
    }

    private void awaitSlowDisk() {
        begun.complete(true);
        synced.join();
    }
}
