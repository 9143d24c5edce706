package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reading;
import ringwatch.base.model.Row;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;

/** Clients race, repeat themselves and send too much. Besides what each story asserts, every checker watches it. */
class ClientsTest {
    private final SimulatedCluster cluster = SimulatedCluster.withSeed(4);
    private final Host node = cluster.followers().getFirst();

    @Test
    void legsSentAtOneMomentThroughDifferentNodesRaiseOneAlert() {
        var legs = cluster.world.ring(5).legs();

        cluster.hosts.forEach(host -> cluster.clients.submit(host, List.of(legs.get(host.id))));

        cluster.healAndCheck();
        assertThat(legs.stream().flatMap(leg -> cluster.alertsFor(leg).stream()))
                .hasSize(1);
    }

    @Test
    void aTransferWhoseIdIsTakenIsNoLeg() {
        var ring = cluster.world.ring(3);
        var opening = ring.legs().getFirst();
        cluster.save(List.of(cluster.world.rivalOf(opening), ring.legs().get(1)));

        assertThat(cluster.submit(node, opening)).isEqualTo(new Outcome.Conflict(false));

        assertThat(cluster.decide(node, ring.closingLeg()).decision()).isEqualTo(Decision.APPROVE);
        cluster.healAndCheck();
    }

    @Test
    void anImportThatIsRunAgainBringsBackNoRemovedFlag() {
        var transfer = cluster.world.harmless();
        var chunk = new Chunk("flags", 0);
        List<Event> flags = List.of(new Event.Flagged(transfer.payee(), Flag.MULE, false));

        cluster.clients.save(node, chunk, flags);
        cluster.runUntil("it is imported", cluster.clients::areIdle);
        cluster.clients.save(node, null, List.of(new Event.Flagged(transfer.payee(), Flag.MULE, true)));
        cluster.runUntil("the flag is removed", cluster.clients::areIdle);
        cluster.clients.save(cluster.leader(), chunk, flags);
        cluster.runUntil("it is imported again", cluster.clients::areIdle);

        assertThat(cluster.decide(node, transfer).decision()).isEqualTo(Decision.APPROVE);
        cluster.healAndCheck();
    }

    @Test
    void aRequestThatWaitedOutAPauseTimesOutAloneAndIsNotRefused() {
        var stale = cluster.world.harmless();
        var fresh = cluster.world.harmless();
        var thaw = cluster.faults.freeze(node);
        cluster.runFor(ofMillis(200));
        thaw.run();

        cluster.clients.submitOnce(node, List.of(stale), Nanos.millis(200), _ -> {});
        cluster.clients.submitOnce(node, List.of(fresh), _ -> {});
        cluster.healAndCheck();

        assertThat(cluster.rows())
                .extracting(Row::id, Row::timedOut)
                .containsExactly(tuple(stale.id(), true), tuple(fresh.id(), false));
        assertThat(Stream.of(stale, fresh).flatMap(sent -> cluster.clients.outcomes(sent.id()).stream()))
                .containsExactlyElementsOf(
                        cluster.rows().stream().map(Outcome.Decided::new).toList());
    }

    @Test
    void inACrowdARequestThatHasUsedUpItsTimeIsRefused() {
        cluster.limitCapacity(2000);
        cluster.flood(20_000, ofSeconds(3));
        cluster.runFor(ofSeconds(2));
        var stale = Stream.generate(cluster.world::harmless).limit(200).toList();

        for (var transfer : stale) {
            cluster.clients.submitOnce(node, List.of(transfer), Nanos.millis(200), _ -> {});
            cluster.runFor(ofMillis(2));
        }

        cluster.runFor(ofSeconds(1));
        cluster.healAndCheck();
        assertThat(stale.stream().flatMap(sent -> cluster.clients.outcomes(sent.id()).stream()))
                .hasSameSizeAs(stale)
                .allMatch(Outcome.Refused.class::isInstance);
    }

    @Test
    void aRequestOfThousandsCausesNoTimeout() {
        cluster.limitCapacity(2000);
        var transfers = Stream.generate(cluster.world::harmless).limit(2000).toList();

        cluster.clients.submitOnce(node, transfers, _ -> {});

        cluster.healAndCheck();
        assertThat(cluster.rows()).hasSameSizeAs(transfers).noneMatch(Row::timedOut);
    }

    @Test
    void theLinesOfALargeRequestSitOutAShortStall() {
        var transfers = Stream.generate(cluster.world::harmless).limit(2000).toList();
        cluster.clients.submitOnce(node, transfers, _ -> {});
        cluster.runFor(ofMillis(30));

        cluster.hosts.forEach(host -> cluster.faults.stall(host, "write", Nanos.seconds(2)));

        cluster.healAndCheck();
        assertThat(cluster.rows()).hasSameSizeAs(transfers);
    }

    @Test
    void theLookUpOfUetrsIsNotTakenForAQueueThatSlowsALargeRequest() {
        long plainNanos = timeOfALargeRequest(transfer -> transfer);
        long withLookUpsNanos = timeOfALargeRequest(transfer -> transfer.with(
                transfer.print(),
                new Reading(
                        Reading.ResendTime.SAME,
                        false,
                        false,
                        null,
                        List.of(Name.of("U" + transfer.id())),
                        List.of())));

        assertThat(withLookUpsNanos).isLessThan(plainNanos * 3 / 2);
    }

    private static long timeOfALargeRequest(UnaryOperator<Transfer> form) {
        var slow = SimulatedCluster.withSeed(4);
        slow.hosts.forEach(host -> slow.faults.slowNetwork(host, Nanos.millis(8)));
        for (int i = 0; i < 100; i++) {
            slow.clients.submit(slow.scheduler.pick(slow.hosts), List.of(slow.world.harmless()));
            slow.runFor(ofMillis(20));
        }
        var transfers =
                Stream.generate(slow.world::harmless).limit(3000).map(form).toList();
        long sentNanos = slow.scheduler.now();
        slow.clients.submitOnce(slow.followers().getFirst(), transfers, _ -> {});
        slow.runUntil("it is answered", slow.clients::areIdle);
        long tookNanos = slow.scheduler.now() - sentNanos;
        slow.healAndCheck();
        assertThat(slow.rows()).hasSize(3100).noneMatch(Row::timedOut);
        return tookNanos;
    }

    @Test
    void aBurstAtOneIdleNodeIsNeitherRefusedNorLate() {
        cluster.limitCapacity(20_000);
        var transfers = Stream.generate(cluster.world::harmless).limit(800).toList();

        transfers.stream()
                .gather(Gatherers.windowFixed(100))
                .forEach(request -> cluster.clients.submitOnce(node, request, _ -> {}));

        cluster.healAndCheck();
        assertThat(cluster.rows()).hasSameSizeAs(transfers).noneMatch(Row::timedOut);
    }

    @Test
    void theFirstSecondOfAFloodIsDecidedInTimeForTheMostPart() {
        cluster.limitCapacity(2000);

        cluster.flood(20_000, ofSeconds(1));
        cluster.runFor(ofSeconds(1));

        cluster.healAndCheck();
        long timeouts = cluster.rows().stream().filter(Row::timedOut).count();
        assertThat(cluster.rows().size() - timeouts).isGreaterThan(1600).isGreaterThan(4 * timeouts);
    }

    @Test
    void underTenTimesItsCapacityTheClusterRefusesDecidesTheRestInTimeAndRecovers() {
        int capacity = 2000;
        cluster.limitCapacity(capacity);

        var sent = cluster.flood(10 * capacity, ofSeconds(4));
        cluster.runFor(ofSeconds(5));

        var late = sent.subList(sent.size() / 2, sent.size()).stream()
                .flatMap(transfer -> cluster.clients.outcomes(transfer.id()).stream())
                .toList();
        var rows = late.stream()
                .flatMap(outcome ->
                        outcome instanceof Outcome.Decided(var row, boolean _) ? Stream.of(row) : Stream.empty())
                .toList();
        assertThat(late).anyMatch(Outcome.Refused.class::isInstance);
        assertThat(rows)
                .as("what was let in once the flood had stood for 2 s")
                .hasSizeGreaterThan(capacity)
                .noneMatch(Row::timedOut);
        assertThat(cluster.decide(node, cluster.world.harmless()).decision()).isEqualTo(Decision.APPROVE);
        cluster.healAndCheck();
    }
}
