package ringwatch.log.ratis;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Threads that each repeat one step, until all are stopped. */
final class Crew {
    private final List<Thread> threads = new ArrayList<>();
    private final AtomicBoolean stopped = new AtomicBoolean();
    private final Consumer<Throwable> onFailure;

    interface Step {
        void take() throws IOException, InterruptedException;
    }

    Crew(Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
    }

    void repeat(String name, Step step) {
        threads.add(Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler((_, e) -> onFailure.accept(e))
                .start(() -> {
                    try {
                        while (!stopped.get()) {
                            step.take();
                        }
                    } catch (IOException | InterruptedException e) {
                        onFailure.accept(e);
                    }
                }));
    }

    /** Each thread ends after its step. Returns whether this was the first call. */
    boolean stop() {
        return stopped.compareAndSet(false, true);
    }

    /** One of the threads may call this itself. */
    void awaitEnd() throws InterruptedException {
        for (var thread : threads) {
            if (!thread.equals(Thread.currentThread())) {
                thread.join(Settings.CALL_TIMEOUT.multipliedBy(5));
            }
        }
    }
}
