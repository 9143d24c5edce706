package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.pipeline.ingest.Outcome;

/** Only the node that read a request knows whether its verdict is in time. */
class DeadlinesTest {
    private static final Shape NINE_NODES = new Shape(9, 0, 8, ofMillis(500), ofMinutes(10));

    /** It has no seat in the log. */
    private static final int OWNER = 7;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void aTransferThatWaitedForAStalledLeaderTimesOut(long seed) {
        var cluster = SimulatedCluster.withSeed(seed, NINE_NODES);

        cluster.faults.stall(cluster.leader(), "front", Nanos.millis(400));

        assertThat(cluster.decide(cluster.hosts.get(OWNER), cluster.world.harmless())
                        .reasons())
                .containsExactly(Reason.TIMEOUT);
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void aTransferThatCouldNotReachTheLeaderTimesOut(long seed) {
        var cluster = SimulatedCluster.withSeed(seed, NINE_NODES);
        var owner = cluster.hosts.get(OWNER);

        var cure = cluster.faults.cutOff(List.of(owner), cluster.hosts, Faults.Way.OUTGOING);
        cluster.scheduler.after(Nanos.millis(seed % 2 == 0 ? 400 : 1000), cure);

        assertThat(cluster.decide(owner, cluster.world.harmless()).reasons()).containsExactly(Reason.TIMEOUT);
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aChangeOfLeaderDoesNotTimeOutWhatWasCheckedInTime(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        var leader = cluster.leader();
        var owner = cluster.followers().getFirst();
        var transfer = cluster.world.harmless();
        var observer = owner.observer;
        owner.observer = seen -> {
            observer.accept(seen);
            cluster.scheduler.after(0, leader::kill);
        };

        var row = cluster.decide(owner, transfer);

        assertThat(cluster.leader()).isNotSameAs(leader);
        assertThat(row.reasons()).isEmpty();
        owner.observer = observer;
        leader.start();
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aTransferWhoseOwnerDiesTimesOutAndStillRaisesItsAlert(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        var leg = cluster.openRing(4).closingLeg();
        var owner = cluster.followers().getFirst();
        cluster.witness.onSaved = _ -> cluster.scheduler.after(0, () -> cluster.faults.kill(owner));
        cluster.clients.submitOnce(owner, List.of(leg), _ -> {});

        cluster.runFor(ofMillis(800));
        assertThat(cluster.witness.rows.getLast()).matches(row -> row.id().equals(leg.id()) && row.timedOut());

        cluster.runFor(ofSeconds(1));
        assertThat(cluster.witness.alerts).anyMatch(alert -> alert.transfer().equals(leg.id()));
        cluster.witness.onSaved = _ -> {};
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void allOfADeadOwnersChecksAreTakenOverThoughTheOthersDisagreeOnWhoIsUp(long seed) {
        var cluster = SimulatedCluster.withSeed(seed, NINE_NODES);
        var hosts = cluster.hosts;
        var legs = Stream.generate(() -> cluster.openRing(3).closingLeg())
                .limit(100)
                .toList();
        cluster.faults.cutOff(List.of(hosts.get(7)), List.of(hosts.get(6), hosts.get(8)), Faults.Way.BOTH);
        cluster.runFor(ofSeconds(3));
        var owner = hosts.get(5);
        cluster.witness.onSaved = _ -> cluster.scheduler.after(0, () -> cluster.faults.kill(owner));

        cluster.clients.submitOnce(owner, legs, _ -> {});
        cluster.runFor(ofSeconds(5));

        assertThat(cluster.witness.alerts)
                .map(alert -> alert.transfer())
                .containsAll(legs.stream().map(leg -> leg.id()).toList());
        cluster.witness.onSaved = _ -> {};
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aNodeThatGetsMoreThanItCanCheckHandsTheRestOn(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        // Node 0 alone could check fewer than 500 a second.
        cluster.hosts.forEach(host -> host.checkNanos = Nanos.micros(700));

        var rows = streamThrough(cluster, cluster.hosts.getFirst(), 1500, () -> {});

        assertThat(rows).hasSize(3000).noneMatch(Row::timedOut);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aNodeThatOnlyKeepsTheLogHasAllCheckedByOthersThoughOneOfThemDies(long seed) {
        var cluster = SimulatedCluster.withSeed(seed, new Shape(9, 2, 8, ofMillis(500), ofMinutes(10)));

        var rows = streamThrough(
                cluster, cluster.hosts.getFirst(), 1000, () -> cluster.faults.kill(cluster.hosts.get(OWNER)));

        assertThat(rows).hasSize(2000).noneMatch(Row::timedOut);
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLeaderThatStallsIsSentNothingTwiceButProbes(long seed) {
        assertThat(bytesOfLogAfterAStallOf(seed, Nanos.millis(120)))
                .isLessThan(bytesOfLogAfterAStallOf(seed, 0) * 5 / 4);
    }

    /** The stall is too short to move the lead. What is counted is 200 ms from its start. */
    private static long bytesOfLogAfterAStallOf(long seed, long stallNanos) {
        var cluster = SimulatedCluster.withSeed(seed);
        var sizes = new ArrayList<Integer>();
        streamThrough(cluster, cluster.followers().getFirst(), 2000, () -> {
            long index = cluster.log.lastIndex();
            cluster.faults.stall(cluster.leader(), "front", stallNanos);
            cluster.scheduler.after(
                    Nanos.millis(200),
                    () -> cluster.log
                            .read(index, cluster.log.lastIndex(), Integer.MAX_VALUE)
                            .entries()
                            .forEach(entry -> sizes.add(entry.bytes().length)));
        });
        assertThat(sizes).isNotEmpty();
        return sizes.stream().mapToLong(size -> size).sum();
    }

    /** For two seconds, in single requests. */
    private static List<Row> streamThrough(SimulatedCluster cluster, Host host, int perSecond, Runnable halfWay) {
        var sent =
                Stream.generate(cluster.world::harmless).limit(2L * perSecond).toList();
        for (int i = 0; i < sent.size(); i++) {
            var request = List.of(sent.get(i));
            cluster.scheduler.after(
                    Nanos.seconds(i) / perSecond, () -> cluster.clients.submitOnce(host, request, _ -> {}));
        }
        cluster.scheduler.after(Nanos.seconds(1), halfWay);
        cluster.runFor(ofSeconds(3));
        return sent.stream()
                .flatMap(transfer -> cluster.clients.outcomes(transfer.id()).stream())
                .filter(Outcome.Decided.class::isInstance)
                .map(outcome -> ((Outcome.Decided) outcome).row())
                .toList();
    }
}
