package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.ingest.Receipt;

/** Whatever refuses transfers, an operator can still act, unless disks or nodes are lacking. */
class OperatorGetsThroughTest {
    private static final List<Event> ACTIONS =
            List.of(new Event.TokenRevoked("hash"), new Event.Flagged(Name.of("A"), Flag.MULE, false));

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);

    @Test
    void whileChecksHaveBackedUp() {
        cluster.flood(1000, ofSeconds(3));
        cluster.runFor(ofSeconds(2));
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "check", Nanos.seconds(6)));
        cluster.runFor(ofSeconds(5));

        assertOnlyTheOperatorGetsThrough();
    }

    @Test
    void whileAllWritersAreBehind() {
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "write", Nanos.seconds(3)));
        cluster.flood(100, ofSeconds(1));
        cluster.runFor(ofSeconds(2));

        assertOnlyTheOperatorGetsThrough();
    }

    @Test
    void whileMemoryIsFullButNotWithRowsInBulk() {
        cluster.leader().heapIsFull = true;
        cluster.runFor(ofSeconds(2));

        assertOnlyTheOperatorGetsThrough();
        assertThat(save(new Event.Account(Name.of("A"), null, null, null))).isInstanceOf(Receipt.Refused.class);
    }

    @Test
    void butNotWhileDisksAreFull() {
        cluster.hosts.forEach(cluster.faults::fillDisk);
        cluster.runFor(ofSeconds(1));

        assertThat(ACTIONS).allMatch(action -> save(action) instanceof Receipt.Refused);
    }

    private void assertOnlyTheOperatorGetsThrough() {
        assertThat(cluster.submit(cluster.leader(), cluster.world.harmless())).isInstanceOf(Outcome.Refused.class);
        assertThat(ACTIONS).allMatch(action -> save(action) instanceof Receipt.Stored);
    }

    private Receipt save(Event event) {
        var receipts = new ArrayList<Receipt>();
        var host = cluster.leader();
        host.call(
                node -> node.intake().save(host.amendment(List.of(event))),
                answer -> receipts.add(answer.orElseThrow()));
        cluster.runUntil("it is answered", () -> !receipts.isEmpty());
        return receipts.getFirst();
    }
}
