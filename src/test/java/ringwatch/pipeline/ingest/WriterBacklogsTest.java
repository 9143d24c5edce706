package ringwatch.pipeline.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.mesh.NodeStatus;

/** Thirty nodes in groups of three. Each tick the import saves ten entries if it may, and a slow node writes one. */
class WriterBacklogsTest {
    private static final int NODES = 30;
    private static final int TICKS_A_SECOND = 10;
    private static final long AMPLE_DISK = 20L << 30;

    @Test
    void sixNodesOfDifferentGroupsMayFallAHundredSecondsBehind() {
        assertThat(longestLagSeconds(Set.of(0, 3, 6, 9, 12, 15), AMPLE_DISK)).isBetween(99L, 101L);
    }

    @Test
    void sevenMayNot() {
        assertThat(longestLagSeconds(Set.of(0, 3, 6, 9, 12, 15, 18), AMPLE_DISK))
                .isBetween(5L, 7L);
    }

    @Test
    void norTwoCopiesOfOneShard() {
        assertThat(longestLagSeconds(Set.of(0, 1), AMPLE_DISK)).isBetween(5L, 7L);
    }

    @Test
    void norOneWhileTheLogIsShortOfDisk() {
        assertThat(longestLagSeconds(Set.of(0), 1L << 30)).isBetween(5L, 7L);
    }

    @Test
    void nodesThatAreCutOffHoldUpNothing() {
        var backlogs = new WriterBacklogs(Nanos.seconds(2), NODES, 0);
        for (int tick = 0; tick < 5 * TICKS_A_SECOND; tick++) {
            var statuses = statuses(Set.of(0, 1), Math.min(tick, 10), tick, AMPLE_DISK);
            backlogs.tick(Nanos.seconds(tick) / TICKS_A_SECOND, tick, tick, statuses);
        }

        assertThat(backlogs.anyTooLong()).isFalse();
    }

    @Test
    void aNodeThatHasJustStartedLeavesTheStragglersToTheOthers() {
        var backlogs = new WriterBacklogs(Nanos.seconds(2), NODES, 1_000);
        for (int tick = 0; tick < TICKS_A_SECOND; tick++) {
            long last = 1_000L + tick;
            backlogs.tick(
                    Nanos.seconds(tick) / TICKS_A_SECOND, last, last, statuses(Set.of(0), tick, last, AMPLE_DISK));
        }

        assertThat(backlogs.anyTooLong()).isFalse();
    }

    private static long longestLagSeconds(Set<Integer> slow, long freeDisk) {
        var backlogs = new WriterBacklogs(Nanos.seconds(2), NODES, 0);
        long last = 0;
        long longest = 0;
        for (int tick = 0; tick < 150 * TICKS_A_SECOND; tick++) {
            backlogs.tick(Nanos.seconds(tick) / TICKS_A_SECOND, last, last, statuses(slow, tick, last, freeDisk));
            longest = Math.max(longest, last - tick);
            last += backlogs.anyTooLong() ? 0 : 10;
        }
        return longest / TICKS_A_SECOND;
    }

    private static List<NodeStatus> statuses(Set<Integer> slow, long slowIndex, long index, long freeDisk) {
        return IntStream.range(0, NODES)
                .mapToObj(id ->
                        slow.contains(id) ? status(id, "Behind", slowIndex, freeDisk) : status(id, "", index, freeDisk))
                .toList();
    }

    private static NodeStatus status(int id, String problem, long index, long freeDisk) {
        int[] shards = {id / 3};
        return new NodeStatus(
                id,
                problem,
                1,
                0,
                id >= NODES - 5,
                0,
                0,
                index,
                0,
                List.of(),
                0,
                shards,
                shards,
                freeDisk,
                "",
                1,
                false,
                true,
                List.of());
    }
}
