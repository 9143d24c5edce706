package ringwatch.cluster.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Agreement;

class ClusterClockTest {
    private static final long NOW = 1_800_000_000_000_000L;
    private static final long HOUR = 3_600_000_000L;

    @Test
    void aFormerMembersClockStandsInUntilItsSuccessorIsHeard() {
        var seats = new ArrayList<>(List.of(0, 1, 2, 3, 4));
        var clock = new ClusterClock(() -> NOW, () -> seats);
        seats.forEach(member -> clock.hear(member, member < 2 ? NOW + HOUR : NOW, 0, 0));

        seats.set(4, 5);

        assertThat(clock.read(0)).isEqualTo(new ClusterClock.Time(NOW, Agreement.AGREED));
        assertThat(clock.read(Nanos.seconds(3)).agreement()).isEqualTo(Agreement.UNHEARD);
        clock.hear(5, NOW - HOUR, 0, 0);
        assertThat(clock.read(0).agreement()).isEqualTo(Agreement.DISPUTED);
    }

    @Test
    void threeOfSixAreEnoughUnlessTheOtherThreeAgreeToo() {
        var clock = new ClusterClock(() -> NOW, () -> List.of(0, 1, 2, 3, 4, 5));
        List.of(0, 1, 2).forEach(member -> clock.hear(member, NOW - (1 + member) * HOUR, 0, 0));
        List.of(3, 4, 5).forEach(member -> clock.hear(member, NOW, 0, 0));
        assertThat(clock.read(0)).isEqualTo(new ClusterClock.Time(NOW, Agreement.AGREED));

        List.of(0, 1, 2).forEach(member -> clock.hear(member, NOW - HOUR, 0, 0));

        assertThat(clock.read(0).agreement()).isEqualTo(Agreement.DISPUTED);
    }

    @Test
    void aSeatThatMovesWithinASiteGivesItsWrongTimeNoThirdClock() {
        var seats = new ArrayList<>(List.of(0, 1, 2, 3, 4));
        var clock = new ClusterClock(() -> NOW, () -> seats);
        seats.subList(0, 4).forEach(member -> clock.hear(member, member < 2 ? NOW + HOUR : NOW, 0, 0));

        seats.set(0, 5);
        clock.hear(5, NOW + HOUR, 0, 0);

        assertThat(clock.read(0).agreement()).isEqualTo(Agreement.DISPUTED);
        clock.hear(0, NOW + HOUR, 0, 0);
        assertThat(clock.read(0).agreement()).isEqualTo(Agreement.DISPUTED);
    }
}
