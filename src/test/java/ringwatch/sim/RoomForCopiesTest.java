package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.files.Volume;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Retention;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.pipeline.ingest.Outcome;

/** Where a lost node's copies go when graph nodes, or their room, are scarce. */
class RoomForCopiesTest {
    private static final Shape THREE_GRAPH_NODES = new Shape(8, 5, 8, ofMillis(500), ofSeconds(1));
    private static final Shape FIVE = new Shape(5, 0, 8, ofMillis(500), ofSeconds(1));

    /** Enough to take transfers, and too little for further copies. */
    private static final long LITTLE_BYTES = Volume.RESERVE_BYTES + (70 << 20);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void copiesThatAreLentToLogOnlyNodesAnswerNoCheckAndAreGivenBack(int lost) {
        var hub = SimulatedCluster.withSeed(lost, THREE_GRAPH_NODES);
        var ring = hub.openRing(6);
        hub.keepBusyFor(ofSeconds(15));

        hub.hosts.subList(8 - lost, 8).forEach(hub.faults::kill);
        awaitLoan(hub);
        hub.runFor(ofSeconds(5));

        assertThat(hub.decide(hub.hosts.get(5), ring.closingLeg()).reasons()).containsExactly(Reason.RING);
        hub.faults.healAll();
        hub.runUntil("all are given back", () -> !hub.witness.placement().lendsCopies());
        hub.healAndCheck();
    }

    @Test
    void whatWasTrimmedSurvivesOnTheLentCopiesWhenTheOtherTwoDisksAreLost() {
        var hub = SimulatedCluster.withSeed(1, THREE_GRAPH_NODES);
        var ring = hub.openRing(6);
        hub.faults.kill(hub.hosts.get(7));
        hub.keepBusyFor(ofSeconds(2));
        awaitLoan(hub);

        hub.hosts.subList(5, 7).forEach(hub.faults::emptyDisk);
        hub.faults.healAll();

        hub.save(List.of(ring.closingLeg()));
        hub.runUntil("all are given back", () -> !hub.witness.placement().lendsCopies());
        hub.healAndCheck();
        assertThat(hub.alertsFor(ring.closingLeg())).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {LITTLE_BYTES, Drive.USUAL_FREE_BYTES})
    void aGraphNodeThatReturnsAfterALoanIsReadyOnlyWithItsShards(long freeBytes) {
        var hub = SimulatedCluster.withSeed(1, THREE_GRAPH_NODES);
        var ring = hub.openRing(6);
        var away = hub.hosts.get(5);
        var start = hub.faults.kill(away);
        awaitLoan(hub);

        away.drive.freeBytes = freeBytes;
        start.run();
        hub.runUntil("it is ready", away::isReady);

        assertThat(away.status().orElseThrow().wholeShards()).hasSize(8);
        hub.runUntil("all are given back", () -> !hub.witness.placement().lendsCopies());
        hub.hosts.subList(6, 8).forEach(hub.faults::kill);
        hub.runFor(ofSeconds(3));
        assertThat(hub.decide(away, ring.closingLeg()).reasons()).containsExactly(Reason.RING);
        away.drive.mend();
        hub.healAndCheck();
    }

    @Test
    void aLogOnlyNodeKeepsHalfOfItsRoomForTheLog() {
        var hub = SimulatedCluster.withSeed(1, THREE_GRAPH_NODES);
        hub.hosts.getFirst().drive.freeBytes = Drive.USUAL_FREE_BYTES / 3;

        hub.faults.kill(hub.hosts.get(7));
        awaitLoan(hub);

        assertThat(hub.witness.placement().shardsOf(0).isEmpty()).isTrue();
    }

    @Test
    void aLogThatALostNodeHasPinnedDoesNotKeepItsCopiesFromBeingLent() {
        var hub = SimulatedCluster.withSeed(1, THREE_GRAPH_NODES);
        for (var host : hub.hosts.subList(0, 5)) {
            host.drive.freeBytesForLog = Drive.USUAL_FREE_BYTES / 3;
            host.logMember.storedBytes = Drive.USUAL_FREE_BYTES - host.drive.freeBytesForLog;
        }

        hub.faults.kill(hub.hosts.get(7));

        awaitLoan(hub);
    }

    /** It answers and takes checkpoints, so it is not gone. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGraphNodeWithNoRoomForItsOwnShardsDoesNotPinTheLog(boolean anotherDies) {
        var hub = SimulatedCluster.withSeed(1, new Shape(9, 5, 8, ofMillis(500), ofSeconds(1)));
        var ring = hub.openRing(6);
        var small = hub.hosts.get(5);
        hub.awaitTrim();
        var start = hub.faults.emptyDisk(small);
        small.drive.freeBytes = LITTLE_BYTES;
        small.drive.awaitsRoom = true;
        start.run();
        if (anotherDies) {
            hub.faults.kill(hub.hosts.get(8));
        }
        hub.runFor(ofSeconds(3));

        hub.awaitTrim();
        small.drive.mend();
        hub.faults.healAll();
        hub.save(List.of(ring.closingLeg()));
        hub.healAndCheck();
        assertThat(hub.alertsFor(ring.closingLeg())).hasSize(1);
    }

    /** An operator may count on a ready node's disk, and so lose the other two. */
    @Test
    void anEmptiedNodeWithLittleRoomIsNotReadyWhileAShardOfItsIsOnTwoDisks() {
        var cluster = SimulatedCluster.withSeed(1, FIVE);
        cluster.openRing(6);
        cluster.awaitTrim();
        var emptied = cluster.hosts.getFirst();
        var own = cluster.witness.placement().shardsOf(emptied.id);
        cluster.hosts.forEach(host -> host.drive.awaitsRoom = true);
        cluster.faults.kill(cluster.hosts.getLast());
        cluster.runUntil("shards move", () -> cluster.witness.placement().moving() > 0);

        var start = cluster.faults.emptyDisk(emptied);
        emptied.drive.freeBytes = LITTLE_BYTES;
        start.run();
        cluster.runFor(ofSeconds(8));
        emptied.drive.awaitsRoom = false;
        cluster.runUntil("it is ready", emptied::isReady);

        assertThat(emptied.status().orElseThrow().durableShards())
                .contains(own.stream().toArray());
        cluster.hosts.forEach(host -> host.drive.mend());
        cluster.healAndCheck();
    }

    @Test
    void norWhenTheLeaderHasNeverHeardFromTheNodeThatWasToFetchIt() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(9, 5, 8, ofMillis(500), ofSeconds(1)));
        cluster.openRing(6);
        cluster.awaitTrim();
        var emptied = cluster.hosts.get(5);
        var own = cluster.witness.placement().shardsOf(emptied.id);
        cluster.hosts.subList(0, 5).forEach(host -> host.drive.freeBytes = LITTLE_BYTES);
        cluster.hosts.forEach(host -> host.drive.awaitsRoom = true);
        cluster.faults.kill(cluster.hosts.get(8));
        cluster.runUntil("shards move", () -> cluster.witness.placement().moving() > 0);
        cluster.faults.kill(cluster.hosts.get(7));
        for (var member : cluster.hosts.subList(0, 5)) {
            cluster.faults.kill(member).run();
            cluster.runUntil("it is back", member::isReady);
        }

        var start = cluster.faults.emptyDisk(emptied);
        emptied.drive.freeBytes = LITTLE_BYTES;
        start.run();
        cluster.runFor(ofSeconds(8));

        assertThat(emptied.isReady()).isFalse();
        assertThat(cluster.witness.placement().shardsOf(emptied.id).stream().toArray())
                .contains(own.stream().toArray());
        cluster.hosts.forEach(host -> host.drive.mend());
        cluster.healAndCheck();
    }

    @Test
    void aGraphNodeHasNotLeftWhileItsCopiesAreOnlyLent() {
        var hub = SimulatedCluster.withSeed(1, THREE_GRAPH_NODES.withLatecomers(1));
        var operator = new Operator(hub);
        hub.faults.kill(hub.hosts.get(7));
        var start = hub.faults.kill(hub.hosts.get(8));
        awaitLoan(hub);

        operator.addLatecomers();
        hub.runUntil("it is a member", operator::isSatisfied);
        operator.remove(7);
        hub.runFor(ofSeconds(5));

        assertThat(operator.isSatisfied()).isFalse();
        start.run();
        hub.runUntil("it has left", operator::isSatisfied);
        assertThat(hub.witness.placement().shardsOf(8).cardinality()).isEqualTo(8);
    }

    @Test
    void survivorsWithLittleRoomTakeNoCopiesUntilTheyHaveMore() {
        var cluster = SimulatedCluster.withSeed(1, FIVE);
        var before = cluster.witness.placement().copies();
        cluster.hosts.forEach(host -> host.drive.freeBytes = LITTLE_BYTES);

        cluster.hosts.subList(3, 5).forEach(cluster.faults::kill);
        cluster.runFor(ofSeconds(8));

        assertThat(cluster.witness.placement().copies()).isEqualTo(before);
        cluster.decide(cluster.hosts.getFirst(), cluster.world.harmless());
        cluster.hosts.forEach(host -> host.drive.mend());
        cluster.runUntil(
                "they are rebuilt",
                () -> cluster.witness.placement().shardsOf(4).isEmpty());
        cluster.healAndCheck();
    }

    /** Waiting would use up more of the room than the copies can. */
    @Test
    void smallDisksTakeCopiesOnceThePinnedLogIsLargerThanWhatIsLeft() {
        var cluster = SimulatedCluster.withSeed(1, FIVE);
        cluster.openRing(6);
        for (var host : cluster.hosts) {
            var start = cluster.faults.kill(host);
            host.drive.freeBytes = LITTLE_BYTES;
            start.run();
            cluster.runUntil("it is ready", host::isReady);
        }
        cluster.faults.kill(cluster.hosts.getLast());
        cluster.runFor(ofSeconds(8));
        assertThat(cluster.witness.placement().shardsOf(4).isEmpty()).isFalse();

        cluster.hosts.forEach(host -> host.logMember.storedBytes = LITTLE_BYTES - Volume.RESERVE_BYTES);

        cluster.runUntil(
                "each has room",
                () -> cluster.hosts.subList(0, 4).stream()
                        .allMatch(host -> host.status().orElseThrow().takesCopies()));
        assertThat(cluster.hosts.subList(0, 4))
                .as("room for more than one at a time")
                .allMatch(host -> host.status().orElseThrow().spareShards() > 1);
        cluster.runUntil(
                "they are rebuilt",
                () -> cluster.witness.placement().shardsOf(4).isEmpty());
    }

    @Test
    void aCopyThatUsesUpItsNodesRoomIsCalledOffAndGoesToAnother() {
        var cluster = SimulatedCluster.withSeed(1, FIVE);
        var ring = cluster.openRing(6);
        var small = cluster.hosts.getFirst();
        var own = cluster.witness.placement().shardsOf(small.id);
        small.drive.awaitsRoom = true;
        cluster.faults.kill(cluster.hosts.getLast());
        cluster.runUntil(
                "it is given more",
                () -> !cluster.witness.placement().shardsOf(small.id).equals(own));

        small.drive.freeBytes = LITTLE_BYTES;
        cluster.runFor(ofMillis(300));
        small.drive.awaitsRoom = false;
        cluster.runFor(ofSeconds(8));

        assertThat(cluster.witness.placement().shardsOf(small.id)).isEqualTo(own);
        assertThat(cluster.witness.placement().moving()).isZero();
        assertThat(cluster.decide(small, ring.closingLeg()).reasons()).containsExactly(Reason.RING);
        small.drive.mend();
        cluster.healAndCheck();
    }

    /** Each holds four or five shards, so one more would fill it. */
    @Test
    void aCopyThatDoesNotFitInMemoryNeverTakesASurvivorIntoItsMargin() {
        var cluster = SimulatedCluster.withSeed(1, FIVE);
        var survivors = survivorsWithMemory(cluster, 115);

        for (int i = 0; i < 800; i++) {
            cluster.runFor(ofMillis(10));
            assertThat(survivors).allMatch(host -> host.edgeMemoryUsed() <= host.edgeMemoryBytes * 9 / 10);
        }
    }

    /** Each holds twelve shards, has room for two more, and would be given three. */
    @Test
    void survivorsTakeTheCopiesThatFitThoughNotAllDo() {
        var cluster = SimulatedCluster.withSeed(1, FIVE.withShards(20));
        var survivors = survivorsWithMemory(cluster, 134);

        for (int i = 0; i < 400; i++) {
            cluster.runFor(ofMillis(10));
            assertThat(survivors)
                    .allMatch(host ->
                            cluster.witness.placement().shardsOf(host.id).cardinality()
                                    <= host.status().orElseThrow().wholeShards().length + 2);
        }
        cluster.runUntil(
                "each has two more",
                () -> survivors.stream()
                        .allMatch(host -> host.status().orElseThrow().durableShards().length == 14));
    }

    private static List<Host> survivorsWithMemory(SimulatedCluster cluster, int percentOfUsed) {
        cluster.flood(400, ofSeconds(10));
        cluster.runFor(ofSeconds(12));
        cluster.hosts.forEach(host -> host.edgeMemoryBytes = host.edgeMemoryUsed() * percentOfUsed / 100);
        cluster.faults.kill(cluster.hosts.getLast());
        return cluster.hosts.subList(0, 4);
    }

    @Test
    void nodesThatCalledCopiesOffAndHaveRoomAgainCostNoEdge() {
        var cluster = SimulatedCluster.withSeed(1, FIVE);
        cluster.flood(100, ofSeconds(10));
        cluster.runFor(ofSeconds(12));
        var before = cluster.witness.placement();
        var survivors = cluster.hosts.subList(0, 4);
        survivors.forEach(host -> host.drive.awaitsRoom = true);
        cluster.faults.kill(cluster.hosts.getLast());
        cluster.runUntil(
                "two are given more",
                () -> survivors.stream()
                                .filter(host -> !cluster.witness
                                        .placement()
                                        .shardsOf(host.id)
                                        .equals(before.shardsOf(host.id)))
                                .count()
                        >= 2);
        survivors.forEach(host -> host.drive.freeBytes = LITTLE_BYTES);
        cluster.runFor(ofMillis(300));
        survivors.forEach(host -> host.drive.awaitsRoom = false);
        cluster.runFor(ofMillis(700));
        survivors.forEach(host -> host.drive.mend());
        cluster.runFor(ofMillis(300));

        cluster.retain(Retention.KEEP_ALL.withShortestEdges(2_000_000));
        cluster.runFor(ofSeconds(5));

        assertThat(cluster.witness.cutoff.edges()).isZero();
    }

    @Test
    void ingestRefusesRatherThanFillTheDiskOfAThirdNode() {
        var cluster = SimulatedCluster.withSeed(1);
        var healthy = cluster.hosts.getFirst();
        cluster.faults.fillDisk(cluster.hosts.get(2));
        cluster.faults.kill(cluster.hosts.get(3));
        cluster.runFor(ofSeconds(3));
        cluster.decide(healthy, cluster.world.harmless());

        cluster.faults.kill(cluster.hosts.get(4));
        cluster.runFor(ofSeconds(3));

        assertThat(cluster.submit(healthy, cluster.world.harmless())).isInstanceOf(Outcome.Refused.class);
        cluster.healAndCheck();
    }

    @Test
    void aRetentionOnANearlyFullDiskDoesNotRewriteAllRunsBeforeItDeletesAny() {
        var cluster = SimulatedCluster.withSeed(1, Shape.FIVE_NODES.withShards(20));
        var drive = cluster.hosts.getFirst().drive;
        cluster.flood(400, ofSeconds(4));
        cluster.runFor(ofSeconds(8));
        int files = filesButTheFilters(drive);
        drive.freeBytes = 1000;

        cluster.retain(new Retention(7_000_000, Retention.FOREVER));

        int most = files;
        int filterFiles = drive.disk.list().size() - files;
        for (int i = 0; i < 500; i++) {
            cluster.runFor(ofMillis(10));
            most = Math.max(most, filesButTheFilters(drive));
            assertThat(drive.disk.list().size() - filesButTheFilters(drive))
                    .as("files of the filter")
                    .isLessThanOrEqualTo(filterFiles);
        }
        assertThat(most).isBetween(files + 1, files + 2);
    }

    /** A nearly full disk gives up the mule filter's files, which would hide as many new runs. */
    private static int filesButTheFilters(Drive drive) {
        return (int) drive.disk.list().stream()
                .filter(name -> !name.startsWith(FilterFiles.HEAD))
                .count();
    }

    private static void awaitLoan(SimulatedCluster hub) {
        long lastSeen = hub.log.lastIndex();
        hub.runUntil(
                "the lost copies are lent, and the log is trimmed",
                () -> hub.witness.trimmedThrough > lastSeen
                        && hub.witness.placement().lendsCopies()
                        && hub.witness.placement().moving() == 0);
    }
}
