package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of five is lost, and no node can take its seat. */
class FourSeatsTest extends OnMembers {
    private List<Integer> four;

    @BeforeEach
    void loseOne() throws IOException {
        members.photograph(b);
        members.photograph(c);
        members.stop(e);
        four = List.of(a, b, c, d);
        members.moveSeats(four);
    }

    @Test
    void noLaterStartWaitsForIt() {
        members.stop(List.of(b, c));
        members.start(List.of(b, c));
        members.commit("after two crashes", four);
        members.stop(four);
        members.start(four);

        assertLogHolds(four, "first", "after two crashes");
    }

    @Test
    void oneOfTheLastThreeRestarts() {
        members.stop(List.of(c, d));
        members.start(c);

        assertLogHolds(List.of(a, b, c), "first");
    }

    @Test
    void theLogKeepsFourSeatsThoughOnlyThreeAreNamedSoTwoCommitNothing() {
        members.stop(d);
        members.seat(List.of(a, b, c));
        members.watch(() -> assertThat(members.log(a).seats()).hasSize(4));

        members.stop(c);

        members.await("no leader", () -> members.leaders(List.of(a, b)).isEmpty());
        members.assertNoLeader(List.of(a, b));
    }

    /** With the lost one back on its own disk, three of those that start believe in five seats. */
    @Test
    void twoDisksFromBeforeTheLossWaitForTheLateHolderOfAnEntry() throws IOException {
        members.stop(d);
        members.commit("saved", List.of(a, b, c));
        members.stop(List.of(a, b, c));
        members.rollBack(b);
        members.rollBack(c);
        var early = List.of(b, c, d, e);
        members.start(early);

        members.assertNoLeader(early);
        members.start(a);
        assertLogHolds(four, "first", "saved");
    }

    @Test
    void itReturnsEmptyAndIsTheFifthAgain() throws IOException {
        members.wipe(e);
        members.start(e);
        members.moveSeats(FIVE);
        members.stop(List.of(a, b));

        assertLogHolds(List.of(c, d, e), "first");
    }
}
