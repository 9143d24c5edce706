package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Retention;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.store.edges.RunEdgeStore;
import ringwatch.store.edges.ShardEdit;

/** Stores that are hurt as an earlier release could, and then upgraded. In the end {@link CopiesAgree} counts every node's edges. */
class LostEdgesTest {
    private final SimulatedCluster hub = SimulatedCluster.withSeed(1);
    private final Host hurt = hub.followers().getFirst();

    /** All five are, after a restore of a backup that was read from a hurt copy. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void aRingIsFoundThoughSoManyNodesHadLostItsLegs(int nodes) {
        flood(hub);
        long before = hub.witness.saved.size();
        var ring = hub.openRing(8);
        stopForUpgrade(hub);
        hub.hosts.stream().limit(nodes).forEach(host -> lose(host, position -> position > before));

        hub.faults.healAll();
        hub.runUntil("all are ready", () -> hub.hosts.stream().allMatch(Host::isReady));
        hub.runUntilCalm();

        hub.decide(hub.hosts.getFirst(), ring.closingLeg());
        hub.healAndCheck();
        assertThat(hub.alertsFor(ring.closingLeg())).hasSize(1);
        assertThat(hub.hosts).filteredOn(host -> host.wasMended).hasSize(nodes);
    }

    @Test
    void aCopyThatLostItsWholePastGetsItsFactsBackToo() {
        flood(hub);
        stopForUpgrade(hub);
        hurt.drive.facts.drop(hub.witness.placement().shardsOf(hurt.id).nextSetBit(0));
        lose(hurt, _ -> true);

        hub.healAndCheck();

        assertThat(hub.hosts).filteredOn(host -> host.wasMended).containsExactly(hurt);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNodeThatComesAfterTheOthersHaveForgottenMoreIsMendedOnlyIfItIsHurt(boolean isHurt) {
        hub.retain(new Retention(12_000_000, 12_000_000));
        flood(hub);
        hub.runFor(ofSeconds(7));
        long before = hub.witness.saved.size();
        flood(hub);
        var starts = stopForUpgrade(hub);
        lose(hurt, position -> isHurt && position > before + 50);
        assertThat(hub.witness.cutoff.edges()).isLessThan(before);

        starts.forEach(Runnable::run);
        hub.runFor(ofMillis(1));
        hub.faults.stall(hurt, "upgrade", Nanos.seconds(5));
        hub.runUntil("the others serve", () -> hub.hosts.stream().anyMatch(Host::isReady));
        hub.faults.kill(hurt);
        hub.runUntil("the first flood is forgotten", () -> hub.witness.cutoff.edges() >= before);
        flood(hub);
        hub.healAndCheck();

        assertThat(hurt.wasMended).isEqualTo(isHurt);
    }

    @Test
    void anyHolesAreMendedThoughNodesAreKilledMeanwhileAndNoSoundNodeIsMended() {
        assertThat(Seeds.failuresAmong(Long.getLong("firstSeed", 0), Long.getLong("seeds", 10), LostEdgesTest::run))
                .isEmpty();
    }

    private static void run(long seed) {
        var hub = new SimulatedCluster(seed, Shape::draw);
        var dice = hub.scheduler;
        var sound = hub.hosts.stream().filter(_ -> dice.chance(0.6)).toList();
        var _ = Seeds.play(seed, hub, _ -> {
            hub.runUntilCalm();
            var transfers = Stream.generate(hub.world::transfer).limit(150).toList();
            hub.save(transfers);
            hub.clients.submitOnce(
                    hub.leader(),
                    transfers.stream().limit(20).map(hub.world::rivalOf).toList(),
                    _ -> {});
            hub.runFor(ofSeconds(1));
            var starts = stopForUpgrade(hub);
            for (var host : hub.hosts) {
                long from = dice.between(0, hub.witness.saved.size());
                long through = from + dice.between(0, 50);
                lose(host, position -> !sound.contains(host) && position >= from && position <= through);
            }
            starts.forEach(Runnable::run);
            for (int kills = 0; kills < 4; kills++) {
                hub.runFor(ofMillis(dice.between(100, 1000)));
                hub.faults.kill(dice.pick(hub.hosts)).run();
            }
        });
        assertThat(sound).as("seed %d", seed).noneMatch(host -> host.wasMended);
    }

    private static void flood(SimulatedCluster hub) {
        hub.flood(1000, ofMillis(300));
        hub.runFor(ofSeconds(1));
    }

    /** Gives what starts each node. */
    private static List<Runnable> stopForUpgrade(SimulatedCluster hub) {
        hub.awaitTrim();
        hub.shrinkPages();
        hub.hosts.forEach(host -> host.isOfEarlierRelease = true);
        return hub.hosts.stream().map(hub.faults::kill).toList();
    }

    private static void lose(Host host, LongPredicate positions) {
        var drive = host.drive;
        var last = Checkpoint.open(drive.disk, drive.facts, host.config, host.id);
        var keys = new Keys(host.config.keySeed(), host.config.shards());
        var edges = RunEdgeStore.open(drive.disk, keys, last.manifest());
        for (int shard : last.wholeShards()) {
            new ShardEdit(edges, shard, last.ledger().announcedThrough()).remove(positions);
        }
        new Checkpoint(last.cluster(), last.ledger(), edges.freeze().get(), last.wholeShards())
                .writeTo(drive.disk, drive.facts);
    }
}
