package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;

import java.util.List;
import org.junit.jupiter.api.Test;

class ManySeatsTest extends OnMembers {
    private static final List<Integer> SPARES = List.of(5, 6, 7, 8, 9);

    @Override
    int nodes() {
        return 10;
    }

    @Test
    void allFiveSeatsMoveWhenNoneOfTheirHoldersIsNamed() {
        members.start(SPARES);

        members.moveSeats(SPARES);

        members.stop(FIVE);
        assertLogHolds(SPARES, "first");
    }

    @Test
    void aNewcomerThatIsDownHoldsUpNoOtherAndIsNotSaidToHaveASeat() {
        members.start(6);

        members.seat(List.of(a, b, c, 5, 6));

        members.await("a seat has moved", () -> members.log(a).seats().contains(6));
        assertThat(members.log(a).seats()).doesNotContain(5);
    }
}
