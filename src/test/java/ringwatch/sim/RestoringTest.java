package ringwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.serve.backup.Horizon;

class RestoringTest {
    /** Nodes erase nothing for this long after a backup's last page. */
    static final Duration ERASING_HELD = Duration.ofSeconds(30);

    /** A longer search sets {@code -DfirstSeed} and {@code -Dseeds}. */
    @Test
    void aBackupTakenInAStormBecomesAClusterOfAnySizeThatKeepsEveryPromiseInTheNext() {
        assertThat(Seeds.failuresAmong(Long.getLong("firstSeed", 0), Long.getLong("seeds", 12), RestoringTest::run))
                .isEmpty();
    }

    /** The backup holds a transfer with no decision, and three nodes are killed before any has taken its check over. */
    @Test
    void aCheckThatHasNoOwnerAfterARestoreRunsAsSoonAsTheClusterServes() {
        assertThat(Seeds.failuresAmong(7_001_453, 1, RestoringTest::run)).isEmpty();
    }

    /** Each of these seeds has a retention. */
    @Test
    void aBackupOfManyPagesFromCopiesThatEraseMeanwhileRestores() {
        assertThat(Seeds.failuresAmong(Long.getLong("firstSeed", 0), Long.getLong("seeds", 6), third -> {
                    var old = new SimulatedCluster(3 * third, Shape::draw);
                    old.shrinkPages();
                    run(3 * third, old);
                }))
                .isEmpty();
    }

    @Test
    void transfersThatHaveSomeOfTheirAlertsGetEachOfTheRestOnceThroughStormsAndARestore() {
        assertThat(Seeds.failuresAmong(Long.getLong("firstSeed", 0), Long.getLong("seeds", 12), seed -> {
                    var old = new SimulatedCluster(seed, Shape::draw);
                    old.scheduler.after(Nanos.seconds(4), old.faults.letChecksLinger());
                    run(seed, old);
                }))
                .isEmpty();
    }

    /** The banks are refused while it starts, which with a backlog passed for an overload. */
    @Test
    void aClusterThatIsRestoredWithManyUnfinishedChecksRefusesNobodyOnceItIsReady() {
        var old = SimulatedCluster.withSeed(1);
        old.faults.letChecksLinger();
        old.flood(2000, Duration.ofSeconds(2));
        old.runFor(Duration.ofSeconds(2));
        var backup = new SimulatedBackup(old);
        backup.start();
        old.runUntil("the backup is done", backup::isDone);
        var restored = SimulatedCluster.restoredFrom(backup, 2);
        restored.hosts.forEach(host -> host.checkNanos = Nanos.micros(700));
        new Banks(restored).begin(Banks.ALL, 600, Duration.ofMillis(300));
        restored.runUntil(
                "every node says that it is ready",
                () -> restored.hosts.stream().allMatch(Host::saysItIsReady));

        var banks = new Banks(restored);
        banks.send(800, Duration.ofSeconds(3));

        restored.healAndCheck();
        assertThat(banks.all().refused()).isZero();
        assertThat(banks.all().timeoutShare()).isLessThan(0.001);
    }

    private static void run(long seed) {
        run(seed, new SimulatedCluster(seed, Shape::draw));
    }

    private static void run(long seed, SimulatedCluster old) {
        var backup = new SimulatedBackup(old);
        old.scheduler.after(old.scheduler.between(Nanos.millis(500), Nanos.seconds(3)), backup::start);
        Seeds.play(seed, old, mischief -> {
            storm(seed, mischief);
            old.faults.healAll();
            old.runUntil("the backup is done", backup::isDone);
            old.runFor(forgets(seed) ? ERASING_HELD : Duration.ZERO);
        });

        var restored = SimulatedCluster.restoredFrom(backup, ~seed);
        Seeds.play(seed, restored, mischief -> {
            sendAgain(old, restored);
            storm(seed, mischief);
        });

        var horizon = Horizon.of(backup.snapshot().ledger());
        assertThat(restored.rows().subList(0, (int) horizon.rows()))
                .as("the rows of seed %d", seed)
                .isEqualTo(old.rows().subList(0, (int) horizon.rows()));
        assertThat(restored.alerts().subList(0, (int) horizon.alerts()))
                .as("the alerts of seed %d", seed)
                .isEqualTo(old.alerts().subList(0, (int) horizon.alerts()));
    }

    private static boolean forgets(long seed) {
        return seed % 3 == 0;
    }

    private static void storm(long seed, Mischief mischief) {
        if (forgets(seed)) {
            mischief.changeRetentionDuring(Mischief::play);
        } else {
            mischief.play();
        }
    }

    /** The banks send again what they sent before the backup and since. */
    private static void sendAgain(SimulatedCluster old, SimulatedCluster restored) {
        for (var first : old.witness.firsts.values()) {
            if (RefusedIsNotSaved.asSent(first.payment()) instanceof Event.Live(var transfer)) {
                restored.scheduler.after(
                        restored.scheduler.between(0, Nanos.millis(400)),
                        () -> restored.clients.submit(restored.scheduler.pick(restored.hosts), List.of(transfer)));
            }
        }
    }
}
