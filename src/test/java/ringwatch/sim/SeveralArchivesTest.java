package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Archives;
import ringwatch.serve.backup.Replay;

/** Each archive stands alone. */
class SeveralArchivesTest {
    @Test
    void aDeadArchiveThatPassesTheBoundTakesNoOtherWithIt() {
        var cluster = SimulatedCluster.withSeed(1, Shape.FIVE_NODES);
        var dead = SimulatedArchiver.following(cluster);
        dead.kill();
        var hourly = SimulatedArchiver.following(cluster);
        while (cluster.witness.trimmedThrough <= dead.copiedIndex) {
            if (hourly.copiedIndex > dead.copiedIndex + SimulatedMachine.ENTRIES_FOR_ARCHIVES / 2) {
                hourly.kill();
            }
            cluster.runFor(ofMillis(100));
        }
        cluster.runFor(ofSeconds(2));

        assertCatchesUp(cluster, hourly);
    }

    @Test
    void aCopyThatIsBroughtUpToDateLeavesTheLogToItsOriginal() {
        var cluster = SimulatedCluster.withSeed(2, Shape.FIVE_NODES);
        var original = SimulatedArchiver.following(cluster);
        original.kill();

        assertCatchesUp(cluster, new SimulatedArchiver(cluster, original.shelf.copy()));
        cluster.runFor(ofSeconds(8));

        assertCatchesUp(cluster, original);
        assertThat(known(cluster)).hasSize(2);
    }

    /** As 0.2.0 left it. */
    @Test
    void aCopyOfAnArchiveWithoutAPlaceLeavesTheLogToItsOriginal() {
        var cluster = SimulatedCluster.withSeed(2, Shape.FIVE_NODES);
        var original = SimulatedArchiver.following(cluster);
        original.kill();
        original.shelf.claimed = "";

        assertCatchesUp(cluster, new SimulatedArchiver(cluster, original.shelf.copy()));
        cluster.runFor(ofSeconds(8));

        assertCatchesUp(cluster, original);
    }

    /** It has its original's place, as on a clone of the whole volume. */
    @Test
    void aCopyThatCannotWriteHasNotCaughtUpWhenItsOriginalHas() {
        var cluster = SimulatedCluster.withSeed(3, Shape.FIVE_NODES);
        SimulatedArchiver.following(cluster).kill();
        var original = SimulatedArchiver.following(cluster);
        var copy = new SimulatedArchiver(cluster, original.shelf.copy());
        copy.shelf.place = original.shelf.place;
        cluster.runFor(ofSeconds(2));

        copy.start();
        copy.shelf.tears = _ -> 0;
        cluster.runFor(ofSeconds(4));
        assertThat(copy.hasCaughtUp).isFalse();

        copy.shelf.tears = null;
        cluster.runUntil("the copy has caught up", () -> copy.hasCaughtUp);
        assertThat(known(cluster)).hasSize(3);
    }

    /** Each is ahead whenever it reports. */
    @Test
    void aCloneThatKeptStepWithItsOriginalIsNotOutrunOnceItStops() {
        var cluster = SimulatedCluster.withSeed(3, Shape.FIVE_NODES);
        var original = SimulatedArchiver.following(cluster);
        var clone = new SimulatedArchiver(cluster, original.shelf.copy());
        clone.shelf.place = original.shelf.place;
        cluster.runFor(ofMillis(300));
        clone.start();
        cluster.runFor(ofSeconds(4));

        clone.kill();
        cluster.runFor(ofSeconds(8));

        assertCatchesUp(cluster, clone);
    }

    @Test
    void aCloneLeavesTheLogToAnOriginalThatHasNotRunSince() {
        var cluster = SimulatedCluster.withSeed(2, Shape.FIVE_NODES);
        var original = SimulatedArchiver.following(cluster);
        original.kill();
        var clone = new SimulatedArchiver(cluster, original.shelf.copy());
        clone.shelf.place = original.shelf.place;

        clone.start();
        cluster.runFor(ofSeconds(8));

        assertCatchesUp(cluster, original);
    }

    @Test
    void aRestartOnTheSameMountHoldsNoLog() {
        var cluster = SimulatedCluster.withSeed(2, Shape.FIVE_NODES);
        var archiver = SimulatedArchiver.following(cluster);
        long stoppedAt = archiver.copiedIndex;

        archiver.start();
        cluster.runFor(ofSeconds(8));

        assertThat(cluster.witness.trimmedThrough).isGreaterThan(stoppedAt);
    }

    @Test
    void afterARemountTheLogIsHeldOnlyUpToTheBoundAndNoOtherArchiveIsListed() {
        var cluster = SimulatedCluster.withSeed(2, Shape.FIVE_NODES);
        var archiver = SimulatedArchiver.following(cluster);
        long stoppedAt = archiver.copiedIndex;
        archiver.shelf.mount = "after a reboot";

        archiver.start();
        while (archiver.copiedIndex < stoppedAt + SimulatedMachine.ENTRIES_FOR_ARCHIVES) {
            cluster.runFor(ofSeconds(1));
        }
        cluster.runFor(ofSeconds(8));

        assertThat(cluster.witness.trimmedThrough).isGreaterThan(stoppedAt);
        assertThat(known(cluster)).hasSize(1);
        assertCatchesUp(cluster, archiver);
    }

    @Test
    void anOriginalThatMayNotExistKeepsNoNodeFromLeaving() {
        var cluster = ParcelsTest.inParcels(SimulatedCluster.withSeed(2, Shape.SIX_IMPATIENT_NODES));
        var archiver = SimulatedArchiver.following(cluster);
        archiver.shelf.mount = "after a reboot";
        assertCatchesUp(cluster, archiver);
        long forkedBy = archiver.copiedIndex;
        new ParcelsTest.Loader(cluster)
                .load(Stream.generate(cluster.world::harmless).limit(50).toList());
        cluster.runFor(ofSeconds(1));
        int keeper =
                cluster.witness.ledger.parcels().open().getFirst().keepers().getLast();

        new Operator(cluster).remove(keeper);
        cluster.runUntil("it has left", () -> cluster.witness.placement().left().contains(keeper));

        assertThat(cluster.witness.ledger.index()).isLessThan(forkedBy + SimulatedMachine.ENTRIES_FOR_ARCHIVES);
    }

    @Test
    void anArchiverWhoseDiskIsFullStillShowsThatItRuns() {
        var cluster = SimulatedCluster.withSeed(4, Shape.FIVE_NODES);
        var archiver = SimulatedArchiver.following(cluster);
        cluster.runFor(ofMillis(500));
        archiver.shelf.tears = _ -> 0;
        cluster.runFor(ofSeconds(3));
        var before = known(cluster);

        cluster.runFor(ofSeconds(2));

        assertThat(known(cluster)).hasSize(1).isNotEqualTo(before);
    }

    @Test
    void anArchiveAndItsCopyThatAreInterruptedEachHaveAllThatTheyReport() {
        assertThat(Seeds.failuresAmong(0, 12, SeveralArchivesTest::interruptBoth))
                .isEmpty();
    }

    private static void interruptBoth(long seed) {
        var cluster = ParcelsTest.inParcels(SimulatedCluster.withSeed(seed, Shape.FIVE_NODES));
        SimulatedArchiver.following(cluster).kill();
        var original = SimulatedArchiver.following(cluster);
        var backup = new SimulatedBackup(cluster);
        backup.start();
        cluster.runUntil("the backup is done", backup::isDone);
        var copy = new SimulatedArchiver(cluster, original.shelf.copy());
        copy.shelf.place = seed % 2 == 0 ? original.shelf.place : "elsewhere";
        var both = List.of(original, copy);
        copy.start();
        both.forEach(archiver -> archiver.sufferFor(Nanos.seconds(3)));
        new ParcelsTest.Loader(cluster).spreadOver(Nanos.seconds(4));
        cluster.flood(20, ofSeconds(4));

        for (int step = 0; step < 40; step++) {
            cluster.runFor(ofMillis(200));
            for (var archiver : both) {
                if (archiver.hasCaughtUp) {
                    assertThat(backup.continueWith(archiver.shelf, Replay.TO_THE_END)
                                    .ledger()
                                    .lastPosition())
                            .isGreaterThanOrEqualTo(archiver.savedBeforeStart);
                }
            }
        }
        both.forEach(archiver -> assertCatchesUp(cluster, archiver));
    }

    private static void assertCatchesUp(SimulatedCluster cluster, SimulatedArchiver archiver) {
        archiver.start();
        cluster.runUntil("the archiver is done", () -> archiver.hasCaughtUp || !archiver.refusals.isEmpty());
        assertThat(archiver.refusals).isEmpty();
    }

    private static List<Archives.Archive> known(SimulatedCluster cluster) {
        return cluster.witness.ledger.archives().state().archives();
    }
}
