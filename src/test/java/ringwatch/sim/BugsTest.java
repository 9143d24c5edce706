package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Reason;
import ringwatch.cluster.reads.FailureLog;
import ringwatch.serve.query.Read;

/** Every node has the same bug. Besides what each story asserts, every checker watches it. */
class BugsTest {
    private final SimulatedCluster cluster = SimulatedCluster.withSeed(6);

    @ParameterizedTest
    @EnumSource
    void anExceptionCostsOnlyItsOwnCheckWhichStaysOwed(BuggyCheck.Place place) {
        var leg = cluster.openRing(4).closingLeg();
        var mend = cluster.faults.plant(new BuggyCheck.Bug(leg.id(), place, () -> {
            throw new ArithmeticException("planted");
        }));

        assertThat(cluster.decide(cluster.leader(), leg).reasons()).containsExactly(Reason.TIMEOUT);
        cluster.runFor(ofSeconds(9));

        assertThat(cluster.hosts).allMatch(Host::isReady);
        assertThat(failures(place == BuggyCheck.Place.IN_ANSWERING ? FailureLog.Work.QUESTION : FailureLog.Work.CHECK))
                .isGreaterThanOrEqualTo(3);
        assertThat(cluster.decide(cluster.leader(), cluster.world.harmless()).decision())
                .isEqualTo(Decision.APPROVE);
        assertThat(cluster.alertsFor(leg)).isEmpty();
        mend.run();
        cluster.healAndCheck();
        assertThat(cluster.alertsFor(leg)).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource
    void aBrokenInvariantStillStopsTheNode(BuggyCheck.Place place) {
        var transfer = cluster.world.harmless();
        cluster.faults.plant(new BuggyCheck.Bug(transfer.id(), place, () -> Invariant.check(false, "planted")));

        assertThatThrownBy(() -> cluster.submit(cluster.leader(), transfer)).hasCauseInstanceOf(Invariant.Broken.class);
    }

    @Test
    void anExceptionCostsOnlyItsOwnRead() {
        cluster.openRing(4);
        var node = cluster.leader();
        var answers = new ArrayList<Read<?>>();
        node.mayFail = true;

        // No route lets a negative limit through, and the query does not expect one.
        node.call(service -> service.results().decisions(2, -1), answer -> answer.ifPresent(answers::add));
        cluster.runFor(ofSeconds(1));

        assertThat(answers).singleElement().isInstanceOf(Read.Unavailable.class);
        assertThat(failures(FailureLog.Work.READ)).isOne();
        cluster.healAndCheck();
    }

    private long failures(FailureLog.Work work) {
        return cluster.hosts.stream().mapToLong(host -> host.failures(work)).sum();
    }
}
