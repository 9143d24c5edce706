package ringwatch.tools.dataset;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import ringwatch.client.RingwatchClient;

/** The end of a large import: the last writers catch up, and the nodes merge its edges. After that the cluster has its full speed. */
public final class Settling {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** Another import may keep the nodes busy for good. */
    private static final int MOST_PAUSES = 600;

    private Settling() {}

    /** All rows are saved by now, so a cluster that does not answer is not waited for. */
    public static void await(RingwatchClient client, Consumer<String> notes) {
        for (int pauses = 0; pauses < MOST_PAUSES && isUnderWay(client); pauses++) {
            if (pauses == 0) {
                notes.accept("All rows are saved. Waiting for the nodes to merge them, which may be interrupted");
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }

    private static boolean isUnderWay(RingwatchClient client) {
        return client.get("/v1/imports")
                .thenApply(reply -> reply.orThrow().json().path("settling").asInt(0) > 0)
                .exceptionally(_ -> false)
                .join();
    }
}
