package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Retention;

/** Shards of many pages are rebuilt, moved and restored. Besides what each story asserts, every checker watches it. */
class RebuildingTest {
    private static final Shape ONE_SHARD = new Shape(5, 0, 1, ofMillis(500), ofMinutes(10));

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aShardIsRebuiltFromCopiesOfWhichOnlyOneHasErased(long seed) {
        var cluster = withSmallPages(seed, ONE_SHARD);
        var copies = copiesOf(cluster);
        var ring = forgetWithoutErasingOn(cluster, copies.get(1));
        var rebuilt = copies.get(2);

        var thaw = cluster.faults.freeze(copies.get(1));
        cluster.faults.emptyDisk(rebuilt);
        rebuilt.start();
        cluster.runUntil("a page is stored", () -> hasRun(rebuilt));
        thaw.run();
        cluster.faults.kill(copies.get(0));
        cluster.runUntil("it is rebuilt", rebuilt::isReady);

        assertTheRingCloses(cluster, ring);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aBackupFromCopiesThatHaveErasedDifferentlyRestores(long seed) {
        var cluster = withSmallPages(seed, ONE_SHARD);
        var ring = forgetWithoutErasingOn(cluster, copiesOf(cluster).get(1));
        var backup = new SimulatedBackup(cluster);

        backup.start();
        cluster.runUntil("the backup is done", backup::isDone);

        assertTheRingCloses(SimulatedCluster.restoredFrom(backup, seed), ring);
    }

    @Test
    void aMoveEndsOnlyWhenTheNewCopyIsInACheckpoint() {
        var cluster = withSmallPages(1, Shape.FIVE_NODES.withLatecomers(1));
        var ring = cluster.openRing(8);
        cluster.awaitTrim();
        var operator = new Operator(cluster);
        var newcomer = cluster.hosts.getLast();

        operator.addLatecomers();
        cluster.runUntil("it holds shards", () -> wholeShardsOf(newcomer) > 0);
        cluster.runUntil("it holds all that it gets", () -> wholeShardsOf(newcomer) == 4);
        cluster.faults.stall(newcomer, "upkeep", Nanos.seconds(5));
        cluster.runFor(ofSeconds(4));

        assertThat(cluster.witness.isMovingShards()).isTrue();
        assertTheRingCloses(cluster, ring);
    }

    @Test
    void aNodeThatStartsAgainAnswersForNoShardWhileItReplays() {
        var cluster = withSmallPages(1, Shape.FIVE_NODES);
        var ring = cluster.openRing(8);
        cluster.awaitTrim();
        var slow = cluster.followers().getFirst();
        var restart = cluster.faults.kill(slow);
        cluster.flood(200, ofSeconds(1));
        cluster.runFor(ofSeconds(1));

        cluster.faults.slowDisk(slow, Drive.USUAL_SYNC_NANOS, Nanos.millis(5));
        restart.run();
        cluster.runFor(ofMillis(500));

        assertThat(wholeShardsOf(slow)).isZero();
        assertTheRingCloses(cluster, ring);
    }

    /** A longer search sets {@code -DfirstSeed} and {@code -Dseeds}. */
    @Test
    void randomRunsWithSmallPagesKeepEveryPromise() {
        assertThat(Seeds.failuresAmong(
                        Long.getLong("firstSeed", 0), Long.getLong("seeds", 24), Seeds::runWithSmallPages))
                .isEmpty();
    }

    private static SimulatedCluster withSmallPages(long seed, Shape shape) {
        var cluster = new SimulatedCluster(seed, _ -> shape);
        cluster.shrinkPages();
        cluster.runUntilCalm();
        return cluster;
    }

    /** Gives a ring that is open, and kept. */
    private static World.Ring forgetWithoutErasingOn(SimulatedCluster cluster, Host late) {
        cluster.save(Stream.generate(cluster.world::past).limit(60).toList());
        cluster.awaitTrim();
        cluster.faults.stall(late, "upkeep", Nanos.seconds(15));
        cluster.retain(new Retention(1, Retention.FOREVER));
        cluster.runUntil("they are forgotten", () -> cluster.witness.cutoff.edges() >= 60);
        cluster.retain(Retention.KEEP_ALL);
        cluster.runFor(ofSeconds(1));
        cluster.save(Stream.generate(cluster.world::harmless).limit(60).toList());
        var ring = cluster.openRing(8);
        cluster.runFor(ofSeconds(2));
        assertThat(copiesOf(cluster))
                .filteredOn(host -> !host.equals(late))
                .allMatch(host -> edgesOn(host) < edgesOn(late));
        return ring;
    }

    private static List<Host> copiesOf(SimulatedCluster cluster) {
        return cluster.witness.placement().copies().getFirst().stream()
                .map(cluster.hosts::get)
                .toList();
    }

    private static boolean hasRun(Host host) {
        return host.drive.disk.list().stream().anyMatch(name -> name.endsWith(".run"));
    }

    private static long edgesOn(Host host) {
        return host.status().orElseThrow().edges();
    }

    private static int wholeShardsOf(Host host) {
        return host.status().map(status -> status.wholeShards().length).orElse(0);
    }

    private static void assertTheRingCloses(SimulatedCluster cluster, World.Ring ring) {
        cluster.faults.healAll();
        cluster.save(List.of(ring.closingLeg()));
        cluster.healAndCheck();
        assertThat(cluster.alertsFor(ring.closingLeg())).hasSize(1);
    }
}
