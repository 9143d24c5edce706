package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.ingest.Outcome;
import ringwatch.loop.Nanos;
import ringwatch.model.Chunk;
import ringwatch.model.Event;
import ringwatch.model.Name;
import ringwatch.model.Reason;
import ringwatch.model.Row;
import ringwatch.model.Transfer;

/** Simulated work takes no time, so a stalled loop stands for one that endless searches keep busy. */
class LongSearchesTest {
    private static final int CHUNK_PAIRS = 1000;

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);

    @Test
    void aLongCheckIsDecidedInTimeWhileLargeSearchesAreStuckAndTheseEndWithTheirAlerts() {
        var large = ringBetweenCrowds("LARGE", 24 * CHUNK_PAIRS);
        var merelyLong = ringBetweenCrowds("LONG", 4 * CHUNK_PAIRS);
        cluster.runUntilCalm();
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "large", Nanos.seconds(8)));

        assertThat(cluster.decide(cluster.leader(), large).reasons()).containsExactly(Reason.TIMEOUT);
        cluster.runFor(ofSeconds(6));
        assertThat(cluster.decide(cluster.leader(), merelyLong).reasons()).containsExactly(Reason.RING);
        assertThat(cluster.alertsFor(large)).isEmpty();

        cluster.runFor(ofSeconds(4));
        assertThat(cluster.alertsFor(large)).hasSize(1);
    }

    @Test
    void aFlowOfLargeSearchesDoesNotStopIngest() {
        cluster.runUntilCalm();
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "large", Nanos.seconds(8)));
        var large = cluster.flood(500, ofSeconds(2));
        cluster.hosts.forEach(host -> large.forEach(transfer -> host.largeSearches.add(transfer.id())));
        cluster.runFor(ofSeconds(6));

        assertThat(cluster.rows()).filteredOn(Row::timedOut).hasSizeGreaterThan(512);
        assertThat(cluster.submit(cluster.leader(), cluster.world.harmless()))
                .isInstanceOfSatisfying(
                        Outcome.Decided.class,
                        decided -> assertThat(decided.row().timedOut()).isFalse());
    }

    /** Gives the closing leg. Each side comes to the one leg between the two crowds last of all. */
    private Transfer ringBetweenCrowds(String name, int size) {
        for (int from = 0; from < size; from += CHUNK_PAIRS) {
            var pairs = IntStream.range(from, from + CHUNK_PAIRS)
                    .boxed()
                    .flatMap(i -> Stream.of(
                            transfer(name + "V", name + "P" + i, i),
                            transfer(name + "Q" + i, name + "U", 2L * size + i)));
            load(new Chunk(name, from / CHUNK_PAIRS), pairs);
        }
        load(new Chunk(name, size / CHUNK_PAIRS), Stream.of(transfer(name + "P" + (size - 1), name + "Q0", size)));
        return transfer(name + "U", name + "V", 3L * size);
    }

    private void load(Chunk chunk, Stream<Transfer> transfers) {
        List<Event> events = transfers.<Event>map(Event.History::new).toList();
        cluster.clients.save(cluster.leader(), chunk, events);
        cluster.runUntil("it is saved", cluster.clients::areIdle);
    }

    private static Transfer transfer(String payer, String payee, long time) {
        return new Transfer(Name.of(payer + payee), Name.of(payer), Name.of(payee), 100, time, false, null);
    }
}
