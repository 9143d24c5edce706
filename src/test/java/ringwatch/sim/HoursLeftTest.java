package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;

/** The node has a disk of 1 TiB, of which live traffic takes 1 MiB a second. */
class HoursLeftTest {
    private static final double HOURS_AT_LIVE_PACE = (1 << 20) / 3600.0;

    private final SimulatedCluster cluster =
            SimulatedCluster.withSeed(1, new Shape(5, 0, 8, ofSeconds(10), ofSeconds(5)));
    private final Host watched = cluster.hosts.getFirst();

    @Test
    void neitherAnImportNorARebuildCountsAsThePace() {
        liveFor(30);
        var rows = Stream.generate(cluster.world::harmless)
                .<Event>map(Event.History::new)
                .limit(2000);
        cluster.clients.save(cluster.leader(), new Chunk("history", 0), rows.toList());
        cluster.runUntil("it is imported", cluster.clients::areIdle);
        watched.drive.freeBytes -= 10L << 30;
        liveFor(180);
        assertThat(watched.outlook().hoursToFullDisk()).isInfinite();
        assertThat(watched.outlook().hoursToFullMemory()).isInfinite();
        liveFor(160);
        assertThat(watched.outlook().hoursToFullDisk()).isCloseTo(HOURS_AT_LIVE_PACE, withinPercentage(5));

        cluster.faults.kill(cluster.hosts.getLast());
        liveFor(15);
        watched.drive.freeBytes -= 10L << 30;
        liveFor(120);
        assertThat(watched.outlook().hoursToFullDisk()).isCloseTo(HOURS_AT_LIVE_PACE, withinPercentage(5));
    }

    private void liveFor(int seconds) {
        for (int i = 0; i < seconds; i++) {
            watched.drive.freeBytes -= 1 << 20;
            cluster.runFor(ofSeconds(1));
        }
    }
}
