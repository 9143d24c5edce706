package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import ringwatch.base.config.Sites;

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

    /** Otherwise the member that is down would leave first, and the newcomer be its site's third. */
    @Test
    void aNewcomerTakesTheSeatOfItsOwnSiteIfThatHasTwo() {
        var siteOf = Map.of(a, "x", d, "x", 5, "x", b, "y", e, "y", 6, "y", c, "z");
        var sites = new Sites(members.all().stream()
                .map(node -> node.in(siteOf.getOrDefault(node.id(), "z")))
                .toList());
        members.stop(e);
        members.commit("second", List.of(a, b, c, d));
        members.start(5);

        members.seat(List.of(a, b, c, d, 5), List.of(a, b, c, 5, 6), sites);

        members.await("a seat has moved", () -> {
            var seats = members.log(a).seats();
            return seats.contains(5) && seats.size() == 5;
        });
        assertThat(members.log(a).seats()).containsExactlyInAnyOrder(a, b, c, e, 5);
    }

    @Test
    void aNewcomerThatIsDownHoldsUpNoOtherAndIsNotSaidToHaveASeat() {
        members.start(6);

        members.seat(List.of(a, b, c, 5, 6));

        members.await("a seat has moved", () -> members.log(a).seats().contains(6));
        assertThat(members.log(a).seats()).doesNotContain(5);
    }
}
