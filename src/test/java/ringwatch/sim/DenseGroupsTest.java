package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.mesh.HardChecks;
import ringwatch.pipeline.ingest.Outcome;

/** One bank pays from one dense group of accounts into another, as in {@code HardSearchesIT}, on nodes whose speed is known. */
class DenseGroupsTest {
    private static final long DAY_MICROS = 86_400_000_000L;
    private static final int CHUNK_EVENTS = 2_000;

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final SplittableRandom random = new SplittableRandom(8);
    private final List<HardChecks> reported = new ArrayList<>();
    private int transfers;

    @Test
    void aProofEndsAllChecksInTimeAndPutsNobodyOverAQuota() {
        group("A", 100, 20_000, 20);
        group("B", 100, 20_000, 20);
        group("C", 1000, 100_000, 0);
        group("D", 1000, 100_000, 0);
        cluster.runUntilCalm();

        cross("A", "B", 100);
        cross("C", "D", 1000);
    }

    private void cross(String from, String to, int accounts) {
        reported.clear();
        cluster.onFlood(ofSeconds(8));
        var sent = Stream.generate(() -> transfer("flood:", from, to, accounts, 50, 2 * DAY_MICROS))
                .limit(500)
                .toList();
        for (var payment : sent) {
            cluster.witness.knownHarmless.add(payment.id()); // No leg leads back.
            cluster.clients.submitOnce("flood", cluster.scheduler.pick(cluster.hosts), List.of(payment), 0, _ -> {});
            watchFor(5);
        }
        watchFor(5_000);

        assertThat(reported).isNotEmpty().noneMatch(HardChecks::overQuota);
        assertThat(sent)
                .allSatisfy(payment -> assertThat(cluster.clients.outcomes(payment.id()))
                        .singleElement()
                        .isInstanceOf(Outcome.Decided.class));
        assertThat(cluster.witness.ledger.owed().through(Long.MAX_VALUE)).isEmpty();
    }

    private void watchFor(int millis) {
        for (int left = millis; left > 0; left -= 5) {
            cluster.runFor(ofMillis(5));
            cluster.hosts.forEach(
                    host -> reported.addAll(host.status().orElseThrow().hardChecks()));
        }
    }

    private void group(String name, int accounts, int size, int spread) {
        for (int chunk = 0; chunk < size / CHUNK_EVENTS; chunk++) {
            var events = Stream.<Event>generate(() -> new Event.History(transfer(
                            "",
                            name,
                            name,
                            accounts,
                            50 - spread / 2 + random.nextInt(spread + 1),
                            random.nextLong(DAY_MICROS))))
                    .limit(CHUNK_EVENTS);
            cluster.clients.save(cluster.leader(), new Chunk(name, chunk), events.toList());
            cluster.runUntil("it is saved", cluster.clients::areIdle);
        }
    }

    private Transfer transfer(String idSpace, String from, String to, int accounts, long amount, long timeMicros) {
        var payer = Name.of(from + random.nextInt(accounts));
        var payee = Name.of(to + random.nextInt(accounts));
        return new Transfer(Name.of(idSpace + "T" + ++transfers), payer, payee, amount, timeMicros, false, null);
    }
}
