package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three seats have moved, from a, b and c to the spares. Of those three only c saw it, and the others' logs name the first five. */
class FormerMembersTest extends OnMembers {
    private static final List<Integer> SPARES = List.of(5, 6, 7);

    @Override
    int nodes() {
        return 8;
    }

    @Test
    void oneThatHasHealedFromAnEmptyDiskKeepsTwoOldDisksFromStartingASecondLog() throws IOException {
        var seats = moveThreeSeats();
        members.wipe(c);
        members.start(c);
        members.catchUp(c, d);
        members.stop(c);
        members.stop(seats);
        members.rollBack(d);
        members.rollBack(e);

        members.start(FIVE);
        members.assertNoLeader(FIVE);
        members.await(
                "d names the missing", () -> members.log(d).state().waitingFor().equals(SPARES));
        members.start(SPARES);
        assertLogHolds(seats, "first", "saved");
    }

    @Test
    void declaringTwoMembersLostStartsNoSecondLogWhileOtherNodesAreLate() throws IOException {
        members.stop(moveThreeSeats());
        members.rollBack(c);
        var former = List.of(a, b, c);
        members.start(former);
        former.forEach(node -> members.log(node).remember(0, 0, members.all()));
        Stream.of(d, e).forEach(gone -> former.forEach(node -> members.log(node).declareLost(gone)));

        members.assertNoLeader(former);
        members.await(
                "a names the missing", () -> members.log(a).state().waitingFor().equals(SPARES));
        members.start(SPARES);
        Stream.of(d, e).forEach(gone -> SPARES.forEach(node -> members.log(node).declareLost(gone)));
        assertLogHolds(SPARES, "first", "saved");
        assertThat(members.leaders(former)).isEmpty();
    }

    @Test
    void theLogGoesOnWithoutALostMemberOnceEveryNodeWithoutASeatHasAnsweredOrIsLostToo() {
        members.catchUp(b, b);
        members.stop(FIVE);
        var rest = List.of(b, c, d, e);
        members.start(rest);
        members.start(List.of(5, 6));
        rest.forEach(node -> members.log(node).declareLost(a));

        members.await(
                "c waits for the last",
                () -> members.log(c).state().waitingFor().equals(List.of(7)));
        rest.forEach(node -> members.log(node).declareLost(7));
        assertLogHolds(rest, "first");
    }

    @Test
    void logsThatEndBelowWhatANodeWithoutASeatHasSeenElectNobody() throws IOException {
        for (int node : FIVE) {
            members.photograph(node);
        }
        members.commit("saved", FIVE);
        members.start(5);
        members.catchUp(5, a);
        members.stop(FIVE);
        for (int node : FIVE) {
            members.rollBack(node);
        }
        members.start(FIVE);

        members.assertNoLeader(FIVE);
        members.await(
                "a names the rest",
                () -> Set.copyOf(members.log(a).state().waitingFor()).equals(Set.of(6, 7)));
    }

    /** Returns the seats. Node c is stopped, as are a and b. */
    private List<Integer> moveThreeSeats() throws IOException {
        for (int node : List.of(c, d, e)) {
            members.photograph(node);
        }
        members.stop(List.of(a, b));
        members.start(SPARES);
        members.moveSeats(List.of(c, d, e, 5, 6));
        members.stop(c);
        var seats = List.of(d, e, 5, 6, 7);
        members.moveSeats(seats);
        members.commit("saved", seats);
        return seats;
    }
}
