package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import ringwatch.base.files.Volume;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Row;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.cluster.reads.FailureLog;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Table;

/** Disks come back empty, old or corrupt, and are slow or full. Besides what each story asserts, every checker watches it. */
class BadDisksTest {
    private final SimulatedCluster cluster = SimulatedCluster.withSeed(3);
    private final Faults faults = cluster.faults;
    private final Host first = cluster.hosts.get(0);
    private final Host second = cluster.hosts.get(1);

    @Test
    void twoEmptyDisksCatchUpAfterTheLogIsTrimmed() {
        var ring = cluster.openRing(8);
        cluster.awaitTrim();

        faults.emptyDisk(first);
        faults.emptyDisk(second);

        assertTheRingCloses(ring);
    }

    @Test
    void aRebuiltNodeCountsAsACopyFromTheMomentThatItIsReady() {
        var ring = cluster.openRing(8);
        var rebuilt = cluster.hosts.get(2);
        cluster.awaitTrim();
        faults.emptyDisk(rebuilt).run();
        cluster.runUntil("it is ready", rebuilt::isReady);

        var status = new ArrayList<NodeStatus>();
        rebuilt.call(node -> CompletableFuture.completedFuture(node.status()), answer -> answer.ifPresent(status::add));
        cluster.runUntil("it has answered", () -> !status.isEmpty());
        assertThat(status.getFirst().durableShards())
                .isNotEmpty()
                .isEqualTo(status.getFirst().wholeShards());

        faults.emptyDisk(first);
        faults.emptyDisk(second);
        cluster.hosts.forEach(faults::kill);
        assertTheRingCloses(ring);
    }

    @Test
    void anOldDiskThatTheLogIsTrimmedPastIsRebuilt() {
        var backup = faults.backUp(first);
        var ring = cluster.openRing(8);
        cluster.awaitTrim();

        faults.rollBack(first, backup);

        assertTheRingCloses(ring);
        assertThat(first.wipes).isOne();
    }

    @Test
    void anOldDiskIsKeptIfSomeMemberStillHasTheEntriesThatItLacks() {
        cluster.hosts.stream().filter(host -> !host.equals(second)).forEach(faults::hoardLog);
        var backup = faults.backUp(first);
        var ring = cluster.openRing(8);
        cluster.runUntil("one member has trimmed", () -> second.logMember.floor > 0);

        faults.rollBack(first, backup).run();
        cluster.runUntil("it is ready", first::isReady);

        assertTheRingCloses(ring);
        assertThat(first.wipes).isZero();
    }

    @Test
    void theWholeClusterStartsTogetherWithOneEmptyDiskAndOneOld() {
        var backup = faults.backUp(second);
        var ring = cluster.openRing(8);
        cluster.awaitTrim();

        cluster.hosts.forEach(faults::kill);
        faults.emptyDisk(first);
        faults.rollBack(second, backup);

        assertTheRingCloses(ring);
    }

    @Test
    void corruptFilesAndFactsAreFoundAndTakenFromOtherCopies() {
        var ring = cluster.openRing(8);
        cluster.awaitTrim();

        for (int flips = 0; flips < 50; flips++) {
            faults.corruptFile(first);
        }
        faults.corruptFacts(second);

        assertTheRingCloses(ring);
        assertThat(List.of(first.wipes, second.wipes)).containsOnly(1);
    }

    @Test
    void factsThatAreOlderThanTheCheckpointGiveNoResendASecondRow() {
        var backup = faults.backUp(first);
        var ring = cluster.openRing(8);
        cluster.awaitTrim();

        faults.rollBackFacts(first, backup).run();
        cluster.runUntil("it is ready", first::isReady);
        cluster.hosts.stream().skip(1).forEach(host -> faults.stall(host, "write", Nanos.millis(200)));
        ring.openingLegs().forEach(leg -> cluster.submit(first, leg));

        assertTheRingCloses(ring);
        assertThat(first.wipes).isOne();
    }

    @Test
    void aNodeThatIsGivenAnothersFolderStopsInsteadOfDroppingItsShards() {
        cluster.openRing(8);
        cluster.awaitTrim();
        var theirs = faults.backUp(second);

        var restart = faults.rollBack(first, theirs);

        assertThatThrownBy(() -> {
                    restart.run();
                    cluster.runFor(ofSeconds(1));
                })
                .hasMessageContaining("belongs to another node");
    }

    static Stream<Arguments> everyHarmToEveryFile() {
        return Stream.of(Checkpoint.FILE, "edges-", FilterFiles.HEAD)
                .flatMap(name -> Stream.of("older", "empty", "missing", "bit").map(harm -> Arguments.of(name, harm)));
    }

    @ParameterizedTest
    @MethodSource("everyHarmToEveryFile")
    void aNodeHealsFromAnyHarmToOneKindOfFileAndCanDoWithoutItsFilter(String name, String harm) {
        cluster.openRing(8);
        cluster.awaitTrim();
        var backup = faults.backUp(first);
        var ring = cluster.openRing(8);
        cluster.awaitTrim();

        faults.changeFiles(first, file -> file.startsWith(name), file -> switch (harm) {
            case "older" -> backup.disk().read(file);
            case "empty" -> Optional.of(new byte[0]);
            case "bit" -> first.drive.disk.read(file).map(BadDisksTest::withABitChanged);
            default -> Optional.empty();
        });

        assertTheRingCloses(ring);
        assertThat(first.wipes).isEqualTo(name.equals(FilterFiles.HEAD) ? 0 : 1);
    }

    @Test
    void aTransferThatNoCopyHasFailsOnlyTheReadThatNeedsIt() {
        var ring = cluster.openRing(3);
        cluster.awaitTrim();
        var lost = ring.legs().getFirst();
        var keys = new Keys(first.config.keySeed(), first.config.shards());
        long position = cluster.witness.first(lost.id()).orElseThrow().position();
        faults.loseEverywhere(
                new FactStore.Fact(keys.shard(lost.id()), Table.TRANSFERS, FactKey.of(position), FactKey.NONE));

        cluster.clients.submitOnce(first, List.of(ring.closingLeg()), _ -> {});
        cluster.runFor(ofSeconds(2));

        assertThat(cluster.hosts).anyMatch(host -> host.failures(FailureLog.Work.QUESTION) > 0);
        assertThat(cluster.hosts).allMatch(host -> host.wipes == 0 && host.isReady());
    }

    @Test
    void evidenceThatIsInNoCacheIsReadBesideTheChecks() {
        var ring = cluster.openRing(8);
        cluster.flood(200, ofSeconds(1));
        cluster.awaitTrim();
        cluster.hosts.forEach(host -> host.drive.facts.files.setCached(false));

        assertTheRingCloses(ring);

        assertThat(cluster.hosts).anyMatch(host -> host.drive.facts.files.misses() > 0);
        assertThat(cluster.rows()).noneMatch(Row::timedOut);
    }

    @Test
    void aSlowDiskOnAFollowerCausesNoTimeout() {
        faults.slowDisk(cluster.followers().getFirst(), Nanos.millis(500), Nanos.millis(50));

        var sent = cluster.flood(100, ofSeconds(2));
        cluster.runFor(ofSeconds(3));

        assertThat(cluster.rows()).hasSameSizeAs(sent).noneMatch(Row::timedOut);
        cluster.healAndCheck();
    }

    @Test
    void aSlowDiskOnTheLeaderCostsTimeButNoAlert() {
        var ring = cluster.openRing(5);

        faults.slowDisk(cluster.leader(), Nanos.millis(300), Nanos.millis(1));
        cluster.save(List.of(ring.closingLeg()));
        cluster.runFor(ofSeconds(4));

        assertThat(cluster.alertsFor(ring.closingLeg())).hasSize(1);
        cluster.healAndCheck();
    }

    @Test
    void fullDisksRefuseUntilThereIsRoomAgain() {
        var ring = cluster.openRing(3);

        cluster.hosts.forEach(faults::fillDisk);
        cluster.runFor(ofSeconds(1));

        assertThat(cluster.submit(first, ring.closingLeg())).isInstanceOf(Outcome.Refused.class);
        assertTheRingCloses(ring);
    }

    @Test
    void aFullVolumeOfTheFactsOrOfTheLogRefusesToo() {
        var ring = cluster.openRing(3);

        first.drive.freeBytesForFacts = Volume.RESERVE_BYTES;
        cluster.runFor(ofSeconds(1));
        assertThat(cluster.submit(first, ring.closingLeg())).isInstanceOf(Outcome.Refused.class);

        first.drive.freeBytesForFacts = Volume.RESERVE_BYTES + 1;
        first.drive.freeBytesForLog = Volume.RESERVE_BYTES;
        cluster.runFor(ofSeconds(1));
        assertThat(cluster.submit(first, ring.closingLeg())).isInstanceOf(Outcome.Refused.class);

        first.drive.freeBytesForLog = Volume.RESERVE_BYTES + 1;
        cluster.runFor(ofSeconds(1));
        assertThat(cluster.submit(first, cluster.world.harmless())).isNotInstanceOf(Outcome.Refused.class);
        first.drive.mend();
        assertTheRingCloses(ring);
    }

    @Test
    void aNodeFetchesNothingWhileWhatItSetAsideIsInTheWay() {
        var ring = cluster.openRing(8);
        cluster.awaitTrim();

        faults.emptyDisk(first).run();
        first.drive.awaitsRoom = true;
        cluster.runFor(ofSeconds(20));
        assertThat(first.isReady()).isFalse();

        first.drive.mend();
        assertTheRingCloses(ring);
    }

    @Test
    void aNodeWhoseHeapStaysFullRefusesUntilThereIsRoomAgain() {
        var ring = cluster.openRing(3);

        first.heapIsFull = true;
        cluster.runFor(ofSeconds(2));

        assertThat(cluster.submit(first, ring.closingLeg())).isInstanceOf(Outcome.Refused.class);
        first.heapIsFull = false;
        assertTheRingCloses(ring);
    }

    private static byte[] withABitChanged(byte[] bytes) {
        bytes[bytes.length / 2] ^= 1;
        return bytes;
    }

    private void assertTheRingCloses(World.Ring ring) {
        faults.healAll();
        cluster.save(List.of(ring.closingLeg()));
        cluster.healAndCheck();
        assertThat(cluster.alertsFor(ring.closingLeg())).hasSize(1);
    }
}
