package ringwatch.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Reason;
import ringwatch.pipeline.check.lists.CachingNode;
import ringwatch.pipeline.ingest.Outcome;

/** Other programs take a node's memory, and give it back. No checkpoint is due meanwhile. */
class MemoryPressureTest {
    private static final Duration CHECKPOINTS = ofSeconds(60);

    private final SimulatedCluster cluster =
            new SimulatedCluster(1, _ -> new Shape(9, 0, 12, CHECKPOINTS, ofMinutes(10)));
    private final Host pressed = cluster.hosts.getLast();
    private World.Ring ring;
    private long wholeBytes;

    @BeforeEach
    void sealSomeEdges() {
        cluster.hosts.forEach(host -> host.cacheLimits = CachingNode.TINY);
        cluster.runUntilCalm();
        for (int i = 0; i < 20; i++) {
            cluster.save(Stream.generate(cluster.world::past).limit(100).toList());
        }
        ring = cluster.openRing(6);
        cluster.runFor(ofSeconds(2));
        pressed.restartGently();
        cluster.runUntil("it has sealed its edges", () -> pressed.isReady() && edgeBytes() > 0);
        cluster.runUntil("it has cached lists", () -> pressed.gauge("ringwatch_cached_list_bytes") > 0);
        cluster.runFor(ofSeconds(2));
        wholeBytes = edgeBytes();
    }

    @Test
    void aNodeDropsItsListsThenLetsEdgesGoColdThenTakesNoShardAndThenRefuses() {
        var steps = new LinkedHashSet<String>();

        for (long bytes = wholeBytes / 2 * 3; !pressed.isFull(); bytes -= bytes / 25) {
            leave(bytes);

            assertThat(edgeBytes()).isLessThanOrEqualTo(pressed.edgeMemoryBytes);
            if (pressed.gauge("ringwatch_cached_list_bytes") == 0) {
                steps.add("no lists");
            }
            if (pressed.gauge("ringwatch_cold_edge_bytes") > 0) {
                steps.add("cold");
                assertThat(pressed.outlook().freeMemoryBytes()).isZero();
            }
            if (!pressed.status().orElseThrow().takesCopies() && !pressed.isFull()) {
                steps.add("no more shards");
            }
        }

        assertThat(steps).containsExactly("no lists", "cold", "no more shards");
        assertThat(cluster.submit(pressed, cluster.world.harmless())).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void aNodeThatLosesAllItsMemoryGivesItUpWithinASecondAndRecoversAsFast() {
        leave(0);
        assertThat(edgeBytes()).isZero();
        assertThat(pressed.isFull()).isTrue();

        leave(2 * wholeBytes);
        assertThat(edgeBytes()).as("its summaries").isPositive();
        assertThat(pressed.status().orElseThrow().takesCopies()).isTrue();
        assertThat(cluster.decide(pressed, ring.closingLeg()).reasons()).contains(Reason.RING);

        cluster.runFor(CHECKPOINTS.multipliedBy(2));
        assertThat(pressed.gauge("ringwatch_cold_edge_bytes")).isZero();
    }

    /** For a second, in which the node may refuse. */
    private void leave(long bytes) {
        pressed.edgeMemoryBytes = bytes;
        cluster.onFlood(ofSeconds(1));
        cluster.runFor(ofSeconds(1));
    }

    private long edgeBytes() {
        return pressed.gauge("ringwatch_edge_memory_bytes");
    }
}
