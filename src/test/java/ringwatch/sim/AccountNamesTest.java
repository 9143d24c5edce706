package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.iso.Messages.document;
import static ringwatch.serve.iso.Messages.toAccount;
import static ringwatch.serve.iso.Messages.transaction;
import static ringwatch.serve.iso.Messages.transfers;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;

/** Accounts whose names agree, and whose issuers do not. */
class AccountNamesTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void ofThoseThatRaceForANameExactlyOneIsEverSaved(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        var races = new ArrayList<List<Transfer>>();
        for (int number = 100; number < 140; number++) {
            var rivals =
                    List.of(payment("N", number, "North"), payment("S", number, "South"), payment("E", number, "East"));
            rivals.forEach(it -> cluster.clients.submit(cluster.scheduler.pick(cluster.hosts), List.of(it)));
            races.add(rivals);
            cluster.runFor(ofMillis(3));
            if (number == 120) {
                cluster.faults.emptyDisk(cluster.followers().getFirst());
                cluster.faults.kill(cluster.leader());
            }
        }
        cluster.healAndCheck();

        var rows = cluster.rows().stream().map(row -> row.id()).toList();
        assertThat(races).allSatisfy(rivals -> {
            assertThat(rivals).filteredOn(it -> rows.contains(it.id())).hasSize(1);
            assertThat(rivals)
                    .filteredOn(it -> last(cluster, it) instanceof Outcome.NameTaken)
                    .hasSize(2);
        });
    }

    @Test
    void inALargeMessageTheFirstKeepsTheNameAndAllStayInOrder() {
        var cluster = SimulatedCluster.withSeed(1);
        var message = transfers(document(
                "M",
                IntStream.range(0, 600)
                        .mapToObj(i ->
                                i % 2 == 0 ? toAccount("T" + i, "A" + i % 150, "I" + i) : transaction("T" + i, "5"))
                        .toArray(String[]::new)));

        cluster.clients.submitOnce(cluster.leader(), message, _ -> {});
        cluster.runUntil("it is answered", cluster.clients::areIdle);

        var positions = new ArrayList<Long>();
        for (int i = 0; i < message.size(); i++) {
            var outcome = last(cluster, message.get(i));
            if (i % 2 == 0 && i >= 150) {
                assertThat(outcome).isInstanceOf(Outcome.NameTaken.class);
            } else {
                positions.add(((Outcome.Decided) outcome).row().position());
            }
        }
        assertThat(positions).isSorted();
    }

    @Test
    void nothingIsSavedWhileTheNameCannotBeLookedUp() {
        var cluster = SimulatedCluster.withSeed(1);
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "write", Nanos.seconds(4)));

        assertThat(cluster.submit(cluster.leader(), payment("N", 100, "North"))).isInstanceOf(Outcome.Refused.class);

        cluster.healAndCheck();
        assertThat(cluster.rows()).noneMatch(row -> row.id().toString().equals("N100"));
    }

    private static Transfer payment(String letter, int number, String issuer) {
        return transfers(document("M", toAccount(letter + number, "A" + number, issuer)))
                .getFirst();
    }

    private static Outcome last(SimulatedCluster cluster, Transfer transfer) {
        return cluster.clients.outcomes(transfer.id()).getLast();
    }
}
