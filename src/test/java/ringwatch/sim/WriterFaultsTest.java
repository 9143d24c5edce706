package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;
import ringwatch.store.AccountView;

/** Writers and checkers crash and stall. Besides what each story asserts, every checker watches it. */
class WriterFaultsTest {
    private final SimulatedCluster cluster = SimulatedCluster.withSeed(2);
    private final Faults faults = cluster.faults;

    @ParameterizedTest
    @EnumSource(names = {"BEFORE_FACTS_ARE_WRITTEN", "AFTER_FACTS_ARE_WRITTEN"})
    void aRingAlertsOnceWhenEveryWriterOfItsLastLegCrashesBeforeAnnouncing(CrashPoint point) {
        var leg = cluster.openRing(5).closingLeg();
        cluster.runFor(ofMillis(100));

        cluster.hosts.forEach(host -> faults.crashAt(host, point, 0));
        cluster.clients.submit(cluster.leader(), List.of(leg));
        cluster.runUntil("its three writers have crashed", () -> cluster.crashesAt(point) >= 3);

        assertThat(cluster.witness.announcedThrough())
                .isLessThan(cluster.witness.first(leg.id()).orElseThrow().position());
        cluster.healAndCheck();
        assertThat(cluster.alertsFor(leg)).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "BEFORE_A_FILE_IS_FINISHED",
                "BEFORE_FACTS_ARE_FLUSHED",
                "BEFORE_A_CHECKPOINT_IS_REPLACED",
                "AFTER_A_CHECKPOINT_IS_REPLACED",
                "BEFORE_A_FILE_IS_DELETED"
            })
    void aCrashInTheMiddleOfACheckpointSpoilsNoData(CrashPoint point) {
        cluster.keepBusyFor(ofSeconds(5));
        cluster.runFor(ofSeconds(1));

        cluster.hosts.forEach(host -> faults.crashAt(host, point, 0));
        cluster.runUntil("a node has crashed", () -> cluster.crashesAt(point) > 0);
        cluster.runFor(ofSeconds(4));

        cluster.healAndCheck();
        assertThat(cluster.hosts).allMatch(host -> host.wipes == 0);
    }

    @Test
    void theFeedDoesNotSayThatNothingIsNewerWhileATimeoutWaitsForItsNotice() {
        cluster.hosts.forEach(host -> faults.stall(host, "write", Nanos.seconds(2)));
        cluster.clients.submit(cluster.leader(), List.of(cluster.world.harmless()));
        cluster.runFor(ofMillis(300));
        var answers = new ArrayList<Read<Results.Page<Row>>>();

        cluster.leader().call(node -> node.results().decisions(0, 10), answer -> answers.add(answer.orElseThrow()));
        cluster.runFor(ofMillis(300));

        assertThat(answers).singleElement().isInstanceOf(Read.Unavailable.class);
        cluster.healAndCheck();
        assertThat(cluster.rows()).singleElement().matches(Row::timedOut);
    }

    @Test
    void aRingAlertsWhenEveryCheckerDiesBetweenItsTimeoutAndItsAlert() {
        var leg = cluster.openRing(4).closingLeg();
        cluster.hosts.forEach(host -> faults.stall(host, "check", Nanos.seconds(10)));
        assertThat(cluster.decide(cluster.leader(), leg).reasons()).containsExactly(Reason.TIMEOUT);

        cluster.runFor(ofSeconds(5));
        assertThat(cluster.alertsFor(leg)).isEmpty();
        assertThat(cluster.witness.trimmedThrough)
                .as("only the checkpoints still owe the check")
                .isPositive();
        cluster.hosts.forEach(faults::kill);

        cluster.healAndCheck();
        assertThat(cluster.alertsFor(leg)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void nobodyNoticesWhenOneWriterStallsForTwoSeconds(int node) {
        cluster.keepBusyFor(ofMillis(2500));
        cluster.runFor(ofMillis(200));

        faults.stall(cluster.hosts.get(node), "write", Nanos.seconds(2));
        cluster.runFor(ofMillis(2300));

        cluster.healAndCheck();
        assertThat(cluster.rows()).isNotEmpty().noneMatch(Row::timedOut);
    }

    @Test
    void aLeaderWhoseBacklogIsFullHandsOverAtOnce() {
        var stuck = cluster.leader();
        var name = Name.of("A".repeat(64));
        List<Event> rows = Collections.nCopies(2000, new Event.Account(name, name, "B".repeat(64), null));

        faults.stall(stuck, "write", Nanos.seconds(4));
        for (int i = 0; i < 120; i++) {
            cluster.clients.save(cluster.followers().get(i % 4), null, rows);
            cluster.runFor(ofMillis(10));
        }
        cluster.runFor(ofMillis(800));

        assertThat(cluster.leader()).isNotSameAs(stuck);
        assertThat(cluster.decide(cluster.leader(), cluster.world.harmless()).decision())
                .isEqualTo(Decision.APPROVE);
    }

    @Test
    void aQuestionInASlowLaneLeavesAStalledWriterAsSoonAsThatIsKnown() {
        var legs = cluster.openRing(8).legs();
        var stalled = cluster.followers().getFirst();
        var answers = new ArrayList<Read<AccountView>>();

        faults.stall(stalled, "write", Nanos.seconds(2));
        legs.forEach(leg ->
                stalled.call(node -> node.results().account(leg.payer()), answer -> answer.ifPresent(answers::add)));
        cluster.runFor(ofMillis(90));

        assertThat(answers).hasSameSizeAs(legs).allMatch(Read.Found.class::isInstance);
        cluster.healAndCheck();
    }

    @Test
    void whenAllWritersStallNothingIsApprovedAndTheRingStillAlertsInTime() {
        var leg = cluster.openRing(5).closingLeg();
        var harmless = cluster.world.harmless();

        cluster.hosts.forEach(host -> faults.stall(host, "write", Nanos.seconds(2)));
        cluster.clients.submit(cluster.leader(), List.of(leg, harmless));
        cluster.runFor(ofMillis(1500));
        assertThat(cluster.submit(cluster.leader(), cluster.world.harmless())).isInstanceOf(Outcome.Refused.class);
        cluster.runFor(ofMillis(3400));

        assertThat(cluster.alertsFor(leg)).hasSize(1);
        assertThat(cluster.decide(cluster.leader(), harmless).reasons()).containsExactly(Reason.TIMEOUT);
        assertThat(cluster.decide(cluster.leader(), leg).decision()).isEqualTo(Decision.REVIEW);
        cluster.healAndCheck();
    }
}
