package ringwatch.pipeline.write;

import java.time.Duration;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.store.Scrub;

/**
 * Reads all stored files slowly, again and again, so that a rotten block is found while the other copies are sound. Damage
 * ends this start, and the next fetches the damaged shard anew. Owned by the upkeep loop.
 */
public record Scrubber(Loop loop, GraphWriter.Stores stores) {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    private static final long BYTES_PER_SECOND = 4 << 20;
    private static final long LEAST_PAUSE_NANOS = Nanos.millis(10);
    private static final long FIRST_REST_NANOS = Duration.ofMinutes(15).toNanos();
    private static final long REST_NANOS = Duration.ofHours(6).toNanos();

    public void start() {
        loop.after(FIRST_REST_NANOS, this::pass);
    }

    private void pass() {
        run(
                stores.edges().scrub(),
                0,
                edges -> run(stores.facts().scrub(), 0, facts -> {
                    LOG.info("Scrubbed {} bytes of edges and {} of facts, and found no damage", edges, facts);
                    loop.after(REST_NANOS, this::pass);
                }));
    }

    private void run(Scrub scrub, long bytesSoFar, LongConsumer then) {
        scrub.step()
                .ifPresentOrElse(
                        bytes -> loop.after(
                                Math.max(LEAST_PAUSE_NANOS, bytes * (Nanos.seconds(1) / BYTES_PER_SECOND)),
                                () -> run(scrub, bytesSoFar + bytes, then)),
                        () -> then.accept(bytesSoFar));
    }
}
