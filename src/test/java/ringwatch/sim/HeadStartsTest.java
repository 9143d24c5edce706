package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.Graded;

/** Searches use the time that their transfers spend in the log. */
class HeadStartsTest {
    private static final Shape TWELVE_NODES = new Shape(12, 0, 24, ofMillis(500), ofMinutes(10));

    /** With hops this slow, the rounds of the longest ring do not fit between its notice and its deadline. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRingOfEightIsHeldInTimeOnASlowNetwork(long seed) {
        var cluster = SimulatedCluster.withSeed(seed, TWELVE_NODES);
        var ring = cluster.openRing(8);
        cluster.hosts.forEach(host -> cluster.faults.slowNetwork(host, Nanos.millis(7)));
        cluster.runFor(ofSeconds(2));

        assertThat(cluster.decide(cluster.hosts.getLast(), ring.closingLeg()).reasons())
                .containsExactly(Reason.RING);
        cluster.healAndCheck();
    }

    /** Every node reads four links in a row. Begun when the mule's transfer is saved, that would hold the next transfer up for too long. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aMulesNewNeighbourTimesNoStrangerOutOnASlowNetwork(long seed) {
        var cluster = SimulatedCluster.withSeed(seed, TWELVE_NODES);
        var events = new ArrayList<Event>(List.of(new Event.Flagged(Name.of("MULE"), Flag.MULE, false)));
        for (var account : List.of("NEW", "PAL")) {
            events.add(new Event.Account(Name.of(account), Name.of("owner of " + account), null, null));
            events.add(new Event.Identifier(Name.of("owner of " + account), Name.of("device:shared"), false));
        }
        cluster.clients.save(cluster.leader(), null, events);
        cluster.runUntil("they are saved", cluster.clients::areIdle);
        cluster.save(List.of(transfer("SOME", "OTHER")));
        cluster.hosts.forEach(host -> cluster.faults.slowNetwork(host, Nanos.millis(13)));
        cluster.runFor(ofSeconds(2));

        var bystander = transfer("BUYER", "SHOP");
        cluster.clients.submitOnce(cluster.hosts.getLast(), List.of(transfer("MULE", "NEW"), bystander), _ -> {});
        cluster.runFor(ofSeconds(1));

        assertThat(cluster.rows())
                .filteredOn(row -> row.id().equals(bystander.id()))
                .extracting(Row::timedOut)
                .containsExactly(false);
        cluster.healAndCheck();
    }

    /** Its legs come together, so their names can be read only after the notice. The owner dies at each moment around that. */
    @Test
    void aWeakRingIsApprovedBeforeItsNamesAreReadAndAlertsThoughItsNodeDies() {
        var microsFromApprovalToAlert = LongStream.iterate(60, millis -> millis <= 130, millis -> millis + 10)
                .flatMap(HeadStartsTest::closeAWeakRingAndDieAfter)
                .boxed();

        assertThat(microsFromApprovalToAlert)
                .as("when another node has to take over")
                .anyMatch(micros -> micros > 500_000);
    }

    /** Empty if it timed out. */
    private static LongStream closeAWeakRingAndDieAfter(long millis) {
        var cluster = SimulatedCluster.withSeed(1, TWELVE_NODES);
        var allWeak = Graded.DEFAULTS
                .with(Rules.Field.STRONG_MIN_AMOUNT, 1_000_000)
                .with(Rules.Field.PASS_MIN, Rules.NO_AMOUNT);
        cluster.clients.save(cluster.leader(), null, List.of(Graded.change(allWeak)));
        cluster.runUntil("the rules are saved", cluster.clients::areIdle);
        cluster.save(List.of(transfer("SOME", "OTHER")));
        cluster.hosts.forEach(host -> cluster.faults.slowNetwork(host, Nanos.millis(11)));
        cluster.runFor(ofSeconds(2));
        var ring = cluster.world.ring(4);

        cluster.clients.submitOnce(cluster.hosts.getLast(), ring.legs(), _ -> {});
        cluster.runFor(ofMillis(millis));
        var _ = cluster.faults.kill(cluster.hosts.getLast());
        cluster.runFor(ofSeconds(4));
        cluster.healAndCheck();

        var alerts = cluster.alertsFor(ring.closingLeg());
        assertThat(alerts).hasSize(1);
        return cluster.rows().stream()
                .filter(row -> row.id().equals(ring.closingLeg().id()) && !row.timedOut())
                .mapToLong(row -> alerts.getFirst().madeAtMicros() - row.decidedAtMicros());
    }

    private static Transfer transfer(String payer, String payee) {
        return new Transfer(Name.of(payer + " pays " + payee), Name.of(payer), Name.of(payee), 100, 1, false, null);
    }
}
