package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.mesh.Releases;
import ringwatch.serve.query.Read;

class FinishingAnUpgradeTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void oneCallIsEnoughThoughItsWishIsLostOrOvertaken(int seed) {
        var cluster = SimulatedCluster.inFormat(Formats.NEWEST - 1, seed);
        var answers = new ArrayList<Read<Releases>>();
        cluster.network.degrade(0.2, Nanos.millis(20));

        cluster.followers()
                .getFirst()
                .call(node -> node.controls().raiseFormat(), answer -> answers.add(answer.orElseThrow()));
        cluster.runUntil("it is answered", () -> !answers.isEmpty());

        assertThat(((Read.Found<Releases>) answers.getFirst()).value().format()).isEqualTo(Formats.NEWEST);
    }

    @Test
    void aNodeThatPausesForASecondDoesNotStopIt() {
        var cluster = SimulatedCluster.inFormat(Formats.NEWEST - 1, 1);
        cluster.scheduler.after(
                Nanos.seconds(1), cluster.faults.freeze(cluster.followers().getLast()));
        cluster.runFor(ofMillis(500));

        assertThat(cluster.ask(node -> node.controls().raiseFormat()).format()).isEqualTo(Formats.NEWEST);
    }

    @Test
    void oneThatHasJustDiedDoes() {
        var cluster = SimulatedCluster.inFormat(Formats.NEWEST - 1, 1);
        var dead = cluster.followers().getLast();
        cluster.faults.kill(dead);
        cluster.runFor(ofMillis(500));

        var releases = cluster.ask(node -> node.controls().raiseFormat());

        assertThat(releases.format()).isEqualTo(Formats.NEWEST - 1);
        assertThat(releases.objectionTo(Formats.NEWEST).orElseThrow()).contains("node " + dead.id + " does not answer");
    }
}
