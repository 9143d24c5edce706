package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;
import static ringwatch.cluster.log.ratis.Members.SPARE;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With six seats a commit takes four disks, and the guard can do without one more member. */
class SixSeatsTest extends OnMembers {
    private static final int F = SPARE;

    private List<Integer> six;

    @BeforeEach
    void addTheSixth() {
        six = List.of(a, b, c, d, e, F);
        members.start(F);
        members.moveSeats(six);
    }

    @Test
    void twoAreLostWhileAThirdRestarts() {
        members.stop(c);
        members.stop(List.of(a, F));
        members.start(c);

        assertLogHolds(List.of(b, c, d, e), "first");
    }

    @Test
    void twoCrashBesideADeadOne() {
        members.stop(F);
        members.stop(List.of(b, c));
        members.start(List.of(b, c));

        assertLogHolds(FIVE, "first");
    }

    /** The entry is on a, b, c and d. Only d still has it when they start. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fiveGoOnAfterAPowerCutAndKeepWhatTwoOfThemForgot(boolean isOneEmpty) throws IOException {
        commitOnFour();
        members.stop(six);
        members.rollBack(b);
        if (isOneEmpty) {
            members.wipe(c);
        } else {
            members.rollBack(c);
        }
        members.heal();
        var rest = List.of(b, c, d, e, F);
        members.start(rest);

        assertLogHolds(rest, "first", "saved");
    }

    @Test
    void theSixthMayBeEmptyAfterAPowerCutThoughItsLogListsNoSeats() throws IOException {
        members.stop(six);
        members.wipe(F);
        var rest = List.of(b, c, d, e, F);
        members.start(rest);

        assertLogHolds(rest, "first");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fourWaitForTheLateHoldersOfAnEntry(boolean isPlanned) throws IOException {
        commitOnFour();
        if (isPlanned) {
            members.shutDown(six);
        } else {
            members.stop(six);
        }
        members.rollBack(b);
        members.rollBack(c);
        members.heal();
        var early = List.of(b, c, e, F);
        members.start(early);

        members.assertNoLeader(early);
        members.await(
                "b names the missing",
                () -> Set.copyOf(members.log(b).state().waitingFor()).equals(Set.of(a, d)));
        members.start(d);
        assertLogHolds(List.of(b, c, d, e, F), "first", "saved");
    }

    /** The silent one may lead, and hold the forgotten acknowledgements of two. */
    @Test
    void fiveThatHaveJustStartedLeaveTheTermOfASilentOneBeforeAnyPasses() {
        members.stop(six);
        var rest = List.of(b, c, d, e, F);
        members.drop(List.of(c, d, e, F), six);
        members.start(rest);
        members.await("c has read its term", () -> members.log(c).state().term() > 0);
        long term = members.log(c).state().term();

        members.awaitCounting(List.of(b));

        assertThat(rest).allMatch(node -> members.log(node).state().term() > term);
    }

    @Test
    void anotherMemberMayFailOnceOneOfTwoAbsentSeatsIsGivenUp() {
        members.stop(List.of(e, F));
        members.seat(FIVE);
        members.await(
                "five are left",
                () -> List.of(a, b, c, d).stream()
                        .allMatch(node -> members.log(node).seats().size() == 5));

        members.stop(d);

        assertLogHolds(List.of(a, b, c), "first");
    }

    private void commitOnFour() throws IOException {
        members.photograph(b);
        members.photograph(c);
        var four = List.of(a, b, c, d);
        members.drop(four, List.of(e, F));
        members.drop(List.of(e, F), four);
        members.commit("saved", four);
    }
}
