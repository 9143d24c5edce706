package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Row;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.serve.archive.MemoryShelf;
import ringwatch.serve.backup.Replay;
import ringwatch.store.Table;

/** A restored cluster's checkers hold it to all that the old one had saved, decided and raised. */
class ArchiveTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
    private static final long SEEDS = Long.getLong("seeds", 24);

    /** Seeds differ in imports, retention, changes of the members, and whether the restore stops at a position. */
    @Test
    void anArchiveThatIsCutOffAnywhereInAStormRestoresOntoAClusterOfAnySize() {
        var replayed = new AtomicLong();

        assertThat(Seeds.failuresAmong(FIRST_SEED, SEEDS, seed -> replayed.addAndGet(loseAllInAStorm(seed))))
                .isEmpty();
        assertThat(replayed.get()).isGreaterThan(20 * SEEDS);
    }

    @Test
    void aReplayGivesEveryTableAndTheLedgerAsALaterBackupHasThem() {
        var cluster = SimulatedCluster.withSeed(1);
        var story = new EveryTable(cluster);
        var archiver = SimulatedArchiver.following(cluster);
        story.write("before");
        var early = backUp(cluster);
        story.write("after");
        var grant = new Grant("0".repeat(64), "ada", Grant.Role.ANALYST);
        cluster.clients.save(cluster.leader(), null, List.of(new Event.TokenGranted(grant)));
        cluster.retain(new Retention(1L << 40, 1L << 41));
        cluster.runUntil("it is saved", cluster.clients::areIdle);
        var witnessed = new TreeMap<Long, LedgerState>();
        cluster.witness.onApplied = () -> {
            var state = cluster.witness.ledger.state();
            witnessed.put(state.index(), state);
        };
        var late = backUp(cluster);
        cluster.runFor(ofSeconds(1));

        var ledger = early.continueWith(archiver.shelf, Replay.TO_THE_END).ledger();
        var replayed = SimulatedCluster.restoredFrom(early, 2);
        var copied = SimulatedCluster.restoredFrom(late, 2);

        assertThat(ledger)
                .usingRecursiveComparison()
                .ignoringFields(
                        "index",
                        "seen.batches",
                        "archives",
                        "parcels.floorIndex",
                        "aging.clockMicros",
                        "aging.leaderMicros",
                        "aging.marks")
                // The replay ends at a later entry, where the two clocks may round the other way.
                .withEqualsForFields((Long a, Long b) -> Math.abs(a - b) <= 1, "aging.dates.wallAheadMicros")
                .isEqualTo(late.snapshot().ledger());
        assertThat(ledger)
                .usingRecursiveComparison()
                .comparingOnlyFields("aging.dates.wallAheadMicros")
                .isEqualTo(witnessed.get(ledger.index()));
        assertThat(replayed.witness.ledger.grants()).contains(grant.withDisabled(true));
        replayed.runUntilCalm();
        copied.runUntilCalm();
        var facts = new EveryTable(replayed).facts();
        assertThat(facts).isEqualTo(new EveryTable(copied).facts());
        assertThat(facts.get(Table.ACTIONS)).hasSize(8);
    }

    /** The ledger refuses a change by the writes of the last minute, so a backup that lacked those would save it in the replay. */
    @Test
    void aChangeThatWasRefusedForOneBeforeTheBackupIsRefusedAgain() {
        var cluster = SimulatedCluster.withSeed(2);
        var archiver = SimulatedArchiver.following(cluster);
        var account = Name.of("A");
        cluster.clients.save(cluster.leader(), null, List.of(new Event.Flagged(account, Flag.MULE, false)));
        cluster.runUntil("it is saved", cluster.clients::areIdle);
        var backup = backUp(cluster);
        cluster.runFor(ofSeconds(1));

        var ledger = new Ledger(
                backup.continueWith(archiver.shelf, Replay.TO_THE_END).ledger());

        var removal = new Events.Plain(List.of(new Event.Flagged(account, Flag.MULE, true)));
        assertThat(ledger.holds(Precondition.at(0), removal, null)).isFalse();
        assertThat(ledger.holds(Precondition.at(1), removal, null)).isTrue();
    }

    @Test
    void aRestoreEndsInTheMiddleOfARequestAndKeepsTheTimeoutsThatWereTold() {
        var cluster = SimulatedCluster.withSeed(3);
        var archiver = SimulatedArchiver.following(cluster);
        var backup = backUp(cluster);
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "check", Nanos.millis(300)));
        cluster.save(Stream.generate(cluster.world::harmless).limit(9).toList());
        cluster.runFor(ofSeconds(1));

        assertThat(backup.continueWith(archiver.shelf, 4).ledger().lastPosition())
                .isEqualTo(4);
        var restored = SimulatedCluster.restoredFrom(backup, 3);
        restored.healAndCheck();

        assertThat(restored.rows()).isEqualTo(cluster.rows().subList(0, 4)).allMatch(Row::timedOut);
    }

    @Test
    void aPositionThatCannotBeRestoredIsRefusedWithThoseThatCan() {
        var cluster = SimulatedCluster.withSeed(4);
        var archiver = SimulatedArchiver.following(cluster);
        cluster.save(List.of(cluster.world.harmless()));
        var backup = backUp(cluster);
        cluster.clients.save(
                cluster.leader(), null, List.of(new Event.HighRisk("KP", false), new Event.HighRisk("IR", false)));
        cluster.runFor(ofSeconds(1));

        assertThatThrownBy(() -> backup.continueWith(archiver.shelf, 0))
                .hasMessageContaining("The backup reaches position 1");
        assertThatThrownBy(() -> backup.continueWith(archiver.shelf, 2))
                .hasMessageContaining("--until 1 to leave it out, or 3 to keep it");
        assertThatThrownBy(() -> backup.continueWith(archiver.shelf, 4)).hasMessageContaining("ends at position 3");
    }

    @Test
    void importedRowsThatNoNoticeHadCoveredAreRestoredToo() {
        var cluster = ParcelsTest.inParcels(SimulatedCluster.withSeed(5));
        var archiver = SimulatedArchiver.following(cluster);
        var backup = backUp(cluster);
        var ring = cluster.world.ring(5);
        cluster.hosts.forEach(host -> cluster.faults.stall(host, "write", Nanos.seconds(2)));
        new ParcelsTest.Loader(cluster).load(ring.openingLegs());
        cluster.runFor(ofMillis(500));

        var ledger = backup.continueWith(archiver.shelf, Replay.TO_THE_END).ledger();
        var restored = SimulatedCluster.restoredFrom(backup, 5);
        restored.runUntilCalm();

        assertThat(ledger.parcels().unannounced()).hasSize(1);
        assertThat(restored.decide(restored.hosts.getLast(), ring.closingLeg()).reasons())
                .contains(Reason.RING);
        restored.healAndCheck();
    }

    @Test
    void itIsAFifthOfASecondBehindAndUnderTwoWhileEachNodeFreezesInTurn() {
        var cluster = SimulatedCluster.withSeed(6);
        var archiver = SimulatedArchiver.following(cluster);
        var savedNanos = new TreeMap<Long, Long>();
        var mostLagNanos = new AtomicLong();
        cluster.witness.onSaved = _ -> savedNanos.put(cluster.witness.ledger.index(), cluster.scheduler.now());
        cluster.scheduler.every(Nanos.millis(1), () -> {
            var oldest = savedNanos.higherEntry(archiver.copiedIndex);
            mostLagNanos.accumulateAndGet(oldest == null ? 0 : cluster.scheduler.now() - oldest.getValue(), Math::max);
        });
        cluster.flood(200, ofSeconds(27));

        cluster.runFor(ofSeconds(2));
        assertThat(mostLagNanos.get()).isBetween(1L, Nanos.millis(200));

        for (var host : cluster.hosts) {
            cluster.scheduler.after(Nanos.seconds(3), cluster.faults.freeze(host));
            cluster.runFor(ofSeconds(5));
        }
        assertThat(mostLagNanos.get()).isBetween(Nanos.millis(200), Nanos.seconds(2));
    }

    @Test
    void theLogWaitsForAStoppedArchiveUntilItsBoundAndThenTheArchiveIsRefused() {
        var cluster = SimulatedCluster.withSeed(7);
        var archiver = SimulatedArchiver.following(cluster);
        archiver.kill();
        cluster.runFor(ofSeconds(10));
        assertThat(cluster.witness.trimmedThrough).isBetween(1L, archiver.copiedIndex);
        archiver.start();
        cluster.awaitTrim();
        assertThat(archiver.refusals).isEmpty();

        archiver.kill();
        long bound = archiver.copiedIndex + SimulatedMachine.ENTRIES_FOR_ARCHIVES;
        while (cluster.witness.trimmedThrough < archiver.copiedIndex && cluster.log.lastIndex() < 2 * bound) {
            cluster.runFor(ofMillis(100));
        }
        // It says how far it is once a second, and the leader looks and trims as often.
        assertThat(cluster.log.lastIndex()).isBetween(bound - 500, bound + 1000);

        archiver.start();
        cluster.runUntil("it is refused", () -> !archiver.refusals.isEmpty());
        assertThat(archiver.refusals).singleElement().asString().contains("would have a gap");
        cluster.healAndCheck();
    }

    /** Simulated clusters share one id, as does a cluster with itself after all its disks were set back. */
    @Test
    void anotherHistoryOfTheSameClusterIsRefused() {
        var first = SimulatedCluster.withSeed(8);
        var shelf = SimulatedArchiver.following(first).shelf;
        var second = SimulatedCluster.withSeed(9);
        second.hosts.forEach(second.faults::hoardLog);
        second.runUntil("it is past the archive's start", () -> second.log.lastIndex() > first.log.lastIndex());
        var backup = backUp(second);
        first.runUntil("it is far ahead", () -> first.log.lastIndex() > second.log.lastIndex() + 500);
        var archiver = new SimulatedArchiver(second, shelf.copy());

        archiver.start();
        second.runUntil("it is the longer", () -> second.log.lastIndex() > first.log.lastIndex());
        archiver.start();
        second.runFor(ofSeconds(1));

        assertThat(archiver.refusals)
                .satisfiesExactly(
                        whileShorter -> assertThat(whileShorter).contains("another history", "its log ends before"),
                        onceLonger -> assertThat(onceLonger).contains("another history", "is not the archive's"));
        assertThat(archiver.shelf.files).containsExactlyEntriesOf(shelf.files);
        assertThat(second.witness.ledger.archives().state().archives()).isEmpty();
        assertThatThrownBy(() -> backup.continueWith(shelf, Replay.TO_THE_END)).hasMessageContaining("another history");
    }

    private static SimulatedBackup backUp(SimulatedCluster cluster) {
        var backup = new SimulatedBackup(cluster);
        backup.start();
        cluster.runUntil("the backup is done", backup::isDone);
        return backup;
    }

    /** Gives how many events came from the archive. */
    private static long loseAllInAStorm(long seed) {
        boolean resizes = seed % 4 == 1;
        boolean forgets = seed % 3 == 0;
        var old = new SimulatedCluster(seed, scheduler -> Shape.draw(scheduler).withLatecomers(resizes ? 1 : 0));
        var scheduler = old.scheduler;
        var archiver = SimulatedArchiver.following(ParcelsTest.inParcels(old));
        var backup = new SimulatedBackup(old);
        var cutOff = new ArrayList<MemoryShelf>();
        scheduler.after(scheduler.between(0, Nanos.millis(700)), backup::start);
        scheduler.after(
                scheduler.between(Nanos.millis(700), Nanos.seconds(4)), () -> cutOff.add(archiver.shelf.copy()));
        archiver.sufferFor(Nanos.seconds(4));
        new ParcelsTest.Loader(old).spreadOver(Nanos.seconds(3));
        Consumer<Mischief> storm = resizes ? Mischief::playResizing : Mischief::play;
        long sentNanos = scheduler.now() + Nanos.seconds(4);
        Seeds.play(seed, old, mischief -> {
            if (forgets) {
                mischief.changeRetentionDuring(storm);
            } else {
                storm.accept(mischief);
            }
            old.faults.healAll();
            old.runUntil("the backup and the import are done", () -> backup.isDone() && scheduler.now() > sentNanos);
            old.runFor(forgets ? RestoringTest.ERASING_HELD : Duration.ZERO);
        });
        assertThat(archiver.refusals).as("seed %d", seed).isEmpty();

        var shelf = seed % 5 == 0 ? archiver.shelf : cutOff.getFirst();
        long from = backup.snapshot().ledger().lastPosition();
        var survey = backup.continueWith(shelf, Replay.TO_THE_END);
        var live = old.witness.saved.subList((int) from, (int) survey.ledger().lastPosition()).stream()
                .filter(saved -> saved.event() instanceof Event.Live)
                .toList();
        if (seed % 2 == 0 && !live.isEmpty()) {
            long until = scheduler.pick(live).position();
            survey = backup.continueWith(shelf, until);
            assertThat(survey.ledger().lastPosition()).isEqualTo(until);
        }
        var shared = survey.shared();
        var restored = SimulatedCluster.restoredFrom(backup, ~seed);
        assertThat(restored.witness.saved).as("seed %d", seed).isEqualTo(old.witness.saved.subList(0, (int)
                shared.lastPosition()));
        assertThat(restored.witness.rows).as("seed %d", seed).isSubsetOf(old.witness.rows);

        Seeds.play(seed, restored, mischief -> {
            if (forgets) {
                mischief.changeRetentionDuring(Mischief::play);
            } else {
                mischief.play();
            }
        });
        assertThat(restored.rows().subList(0, (int) shared.rows()))
                .as("the rows of seed %d", seed)
                .isEqualTo(old.rows().subList(0, (int) shared.rows()));
        assertThat(restored.alerts().subList(0, (int) shared.alerts()))
                .as("the alerts of seed %d", seed)
                .isEqualTo(old.alerts().subList(0, (int) shared.alerts()));
        return shared.lastPosition() - from;
    }
}
