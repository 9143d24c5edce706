package ringwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Subject;
import ringwatch.pipeline.check.Graded;

/** Whole clusters under the graded policy. The checkers hold every row and alert to the oracle's strength. */
class GradedPolicyTest {
    private static final int CHANGES = 40;

    @Test
    void randomRunsKeepEveryPromiseWhileSettingsChangeAndTransfersAreRejected() {
        Set<String> seen = new ConcurrentSkipListSet<>();

        var failures = Seeds.failuresAmong(Long.getLong("firstSeed", 0), Long.getLong("seeds", 60), seed -> {
            boolean resizes = seed % 3 == 0;
            var cluster = new SimulatedCluster(
                    seed, scheduler -> Shape.draw(scheduler).withLatecomers(resizes ? 1 : 0));
            changeAndReject(cluster);
            Seeds.play(seed, cluster, mischief -> {
                if (seed % 3 == 1) {
                    mischief.changeRetentionDuring(Mischief::play);
                } else if (resizes) {
                    mischief.playResizing();
                } else {
                    mischief.play();
                }
            });
            cluster.witness.alerts.forEach(alert -> seen.add(
                    alert.evidence().strength() + " " + alert.evidence().kind()));
        });

        assertThat(failures).isEmpty();
        for (var reason : List.of(Reason.RING, Reason.NEAR_MULE, Reason.HIGH_RISK_FLOW)) {
            assertThat(seen).contains("strong " + reason, "weak " + reason);
        }
    }

    @Test
    void aRejectionInABackupStillUndoesItsLeg() {
        var source = SimulatedCluster.withSeed(1);
        var broken = source.openRing(4);
        var whole = source.openRing(4);
        var rejected = source.witness.first(broken.legs().get(1).id()).orElseThrow();
        send(source, Graded.change(Graded.DEFAULTS));
        send(source, Graded.reject(subjectOf(rejected)));
        source.runUntil("both are saved", source.clients::areIdle);
        var backup = new SimulatedBackup(source);
        backup.start();
        source.runUntil("the backup is done", backup::isDone);

        var cluster = SimulatedCluster.restoredFrom(backup, 2);
        cluster.runUntilCalm();

        assertThat(cluster.decide(cluster.leader(), whole.closingLeg()).reasons())
                .containsExactly(Reason.RING);
        assertThat(cluster.decide(cluster.leader(), broken.closingLeg()).weakReasons())
                .containsExactly(Reason.RING);
        cluster.healAndCheck();
    }

    /** These follow saved transfers closely, so that they race the next ones' checks. */
    static void changeAndReject(SimulatedCluster cluster) {
        var scheduler = cluster.scheduler;
        int[] left = {CHANGES};
        send(cluster, Graded.change(Graded.DEFAULTS));
        cluster.witness.onSaved = cluster.witness.onSaved.andThen(saved -> {
            if (saved.event() instanceof Event.Live && scheduler.chance(0.3) && left[0]-- > 0) {
                scheduler.after(0, () -> {
                    var any = subjectOf(scheduler.pick(List.copyOf(cluster.witness.byPosition.values())));
                    send(
                            cluster,
                            scheduler.chance(0.3)
                                    ? Graded.change(Graded.anyRules(
                                            scheduler.random, 50, scheduler.pick(List.of(800L, 1001L, 1024L))))
                                    : Graded.anyAction(scheduler.random, any));
                });
            }
        });
    }

    private static void send(SimulatedCluster cluster, Event event) {
        cluster.clients.save(cluster.scheduler.pick(cluster.hosts), null, List.of(event));
    }

    private static Subject subjectOf(Witness.First first) {
        return new Subject(first.position(), first.transfer(), Policy.DEFAULT);
    }
}
