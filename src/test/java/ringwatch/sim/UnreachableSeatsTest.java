package ringwatch.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A node is ready, but the log cannot reach it to give it a seat. */
class UnreachableSeatsTest {
    @Test
    void aSpareThatCannotBeSeatedIsPassedOver() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(8, 0, 8, ofSeconds(5), ofSeconds(1)));
        cluster.hosts.get(6).logMember.takesNoSeat = true;

        cluster.faults.kill(cluster.hosts.getFirst());
        cluster.runFor(ofSeconds(75));

        assertThat(cluster.log.seats()).containsExactly(1, 2, 3, 4, 5, 7);
    }

    @Test
    void aSeatThatCannotBeGivenBackHoldsUpNoReplacementAndIsOfferedAgainLater() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(9, 6, 8, ofSeconds(5), ofSeconds(1)));
        var cutOff = cluster.hosts.getFirst();
        var start = cluster.faults.kill(cutOff);
        cluster.runUntil("it is replaced", () -> !cluster.log.seats().contains(cutOff.id));
        cutOff.logMember.takesNoSeat = true;
        start.run();
        cluster.runUntil(
                "it is named", () -> cluster.witness.placement().seats().contains(cutOff.id));

        cluster.faults.kill(cluster.hosts.get(1));
        cluster.runFor(ofSeconds(75));
        assertThat(cluster.log.seats()).containsExactly(2, 3, 4, 5, 6, 7);

        cutOff.logMember.takesNoSeat = false;
        cluster.runFor(ofMinutes(5).plusSeconds(10));
        assertThat(cluster.log.seats()).contains(cutOff.id);
    }
}
