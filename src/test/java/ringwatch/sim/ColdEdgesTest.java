package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Reason;
import ringwatch.pipeline.check.lists.CachingNode;
import ringwatch.store.MemoryDisk;

/** No run is in memory. Besides every checker, the machine sees to it that no loop which transfers wait for reads one from the disk. */
class ColdEdgesTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
    private static final long SEEDS = Long.getLong("seeds", 24);

    private final LongAdder reads = new LongAdder();

    @Test
    void everyPromiseHoldsUnderFaults() {
        assertThat(Seeds.failuresAmong(FIRST_SEED, SEEDS, seed -> run(seed, Shape::draw, Mischief::play)))
                .isEmpty();
        assertThat(reads.sum()).isGreaterThan(10 * SEEDS);
    }

    @Test
    void everyPromiseHoldsWhileShardsMoveAndEdgesAreForgotten() {
        Consumer<Mischief> story = mischief -> mischief.changeRetentionDuring(Mischief::playResizing);
        Function<Scheduler, Shape> shape = scheduler -> Shape.draw(scheduler).withLatecomers(1);

        assertThat(Seeds.failuresAmong(FIRST_SEED, SEEDS / 4, seed -> run(seed, shape, story)))
                .isEmpty();
        assertThat(reads.sum()).isPositive();
    }

    @Test
    void everyPromiseHoldsWhereTheSocketsAnswerAndListsAreCached() {
        var nine = new Shape(9, 0, 12, ofMillis(300), ofMinutes(10));

        assertThat(Seeds.failuresAmong(FIRST_SEED, SEEDS / 4, seed -> run(seed, _ -> nine, Mischief::play)))
                .isEmpty();
        assertThat(reads.sum()).isPositive();
    }

    @Test
    void aDiskWhoseReadsHangCostsNoTimeout() {
        var cluster = cold(SimulatedCluster.withSeed(3));
        var ring = cluster.openRing(8);
        cluster.awaitTrim();
        var slow = cluster.followers().getFirst();
        long usualNanos = slow.drive.readNanos;
        slow.drive.readNanos = Nanos.seconds(2);

        assertThat(cluster.decide(slow, ring.closingLeg()).reasons()).containsExactly(Reason.RING);
        assertThat(slow.drive.readsForChecks).isPositive();
        slow.drive.readNanos = usualNanos;
        cluster.healAndCheck();
    }

    @Test
    void rotUnderTwoRunningNodesHidesNoRingAndTheyHeal() {
        var cluster = cold(SimulatedCluster.withSeed(3));
        var ring = cluster.openRing(8);
        cluster.awaitTrim();
        var rotten = rotFollowers(cluster, 2);

        cluster.clients.submitOnce(rotten.getFirst(), List.of(ring.closingLeg()), _ -> {});
        cluster.runUntil("the rot is found", () -> rotten.getFirst().wipes == 1);
        cluster.faults.kill(rotten.getLast());
        cluster.healAndCheck();

        assertThat(cluster.alertsFor(ring.closingLeg())).hasSize(1);
        assertThat(rotten).allMatch(host -> host.wipes == 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBackupOfColdRunsRestoresThoughSomeHaveRotted(boolean haveRotted) {
        var cluster = withSmallPages();
        var ring = cluster.openRing(8);
        cluster.awaitTrim();
        var rotten = rotFollowers(cluster, haveRotted ? 1 : 0);
        var backup = new SimulatedBackup(cluster);

        backup.start();
        cluster.runUntil("the backup is done", backup::isDone);

        cluster.runUntil("the rot is found", () -> rotten.stream().allMatch(host -> host.wipes == 1));
        assertTheRingCloses(cold(SimulatedCluster.restoredFrom(backup, 4)), ring);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEmptyDiskIsRebuiltFromColdRunsThoughSomeHaveRotted(boolean haveRotted) {
        var cluster = withSmallPages();
        var ring = cluster.openRing(8);
        cluster.awaitTrim();
        var rotten = rotFollowers(cluster, haveRotted ? 1 : 0);
        var rebuilt = cluster.followers().getLast();

        cluster.faults.emptyDisk(rebuilt);
        rebuilt.start();
        cluster.runUntil("it is rebuilt", rebuilt::isReady);

        cluster.runUntil("the rot is found", () -> rotten.stream().allMatch(host -> host.wipes == 1));
        assertTheRingCloses(cluster, ring);
    }

    private static SimulatedCluster withSmallPages() {
        var cluster = cold(new SimulatedCluster(3, _ -> Shape.FIVE_NODES));
        cluster.shrinkPages();
        cluster.runUntilCalm();
        cluster.save(Stream.generate(cluster.world::past).limit(200).toList());
        return cluster;
    }

    private static List<Host> rotFollowers(SimulatedCluster cluster, int count) {
        var rotten = cluster.followers().subList(0, count);
        rotten.forEach(host -> host.drive.wasSpoilt = true);
        rotten.forEach(host -> zeroRuns(host.drive.disk));
        return rotten;
    }

    private static void assertTheRingCloses(SimulatedCluster cluster, World.Ring ring) {
        cluster.faults.healAll();
        cluster.save(List.of(ring.closingLeg()));
        cluster.healAndCheck();
        assertThat(cluster.alertsFor(ring.closingLeg())).hasSize(1);
        assertThat(cluster.hosts).anyMatch(host -> host.drive.readsForChecks > 0);
    }

    private static void zeroRuns(MemoryDisk disk) {
        disk.list().stream()
                .filter(name -> name.endsWith(".run"))
                .forEach(name -> disk.replace(name, new byte[disk.read(name).orElseThrow().length]));
    }

    private void run(long seed, Function<Scheduler, Shape> shape, Consumer<Mischief> story) {
        var cluster = cold(new SimulatedCluster(seed, shape));
        cluster.hosts.forEach(host -> host.cacheLimits = CachingNode.TINY);
        cluster.hosts.forEach(host -> host.parcelsAll = seed % 3 == 0);
        var _ = Seeds.play(seed, cluster, mischief -> {
            cluster.save(Stream.generate(cluster.world::past).limit(60).toList());
            cluster.keepBusyFor(ofSeconds(2));
            story.accept(mischief);
        });
        cluster.hosts.forEach(host -> reads.add(host.drive.readsForChecks));
    }

    private static SimulatedCluster cold(SimulatedCluster cluster) {
        cluster.hosts.forEach(host -> host.drive.keepsRunsCold = true);
        return cluster;
    }
}
