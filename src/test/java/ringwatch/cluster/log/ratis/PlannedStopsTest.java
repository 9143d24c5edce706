package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four members start without a. They go on if they were stopped in order, and never if a disk of theirs went back since. */
class PlannedStopsTest extends OnMembers {
    private List<Integer> four;

    @BeforeEach
    void meet() {
        four = List.of(b, c, d, e);
        awaitAcquainted(FIVE);
    }

    @Test
    void fourGoOnAfterAllWereStoppedAtOnce() {
        members.shutDown(FIVE);
        members.start(four);

        members.commit("saved", four);
        members.start(a);
        assertLogHolds(FIVE, "first", "saved");
    }

    @Test
    void fourGoOnAfterAllWereStoppedOneByOneAndKeepWhatTheLastThreeSaved() {
        members.shutDown(List.of(e));
        members.shutDown(List.of(d));
        members.commit("saved", List.of(a, b, c));
        List.of(a, b, c).forEach(node -> members.shutDown(List.of(node)));
        members.start(four);

        assertLogHolds(four, "first", "saved");
    }

    @Test
    void fourGoOnAfterEachOfTheirStopsWhileOneStaysDead() {
        members.stop(a);
        for (var text : List.of("second", "third")) {
            members.commit(text, four);
            awaitAcquainted(four);
            members.shutDown(four);
            members.start(four);
        }

        assertLogHolds(four, "first", "second", "third");
    }

    @Test
    void twoComeBackFromAPlannedStopWhileOneIsDead() {
        members.stop(a);
        members.shutDown(List.of(b, c));
        members.start(List.of(b, c));

        assertLogHolds(four, "first");
    }

    @Test
    void twoDisksThatGoBackToAStopOfAllAreNotBelieved() throws IOException {
        members.shutDown(FIVE);
        members.photograph(b);
        members.photograph(c);
        members.start(FIVE);
        awaitAcquainted(FIVE);
        members.shutDown(List.of(d, e));

        saveOnThreeAndLoseItOnTwo();
        assertFourWaitForTheHolder(four);
    }

    /** As for a backup of their machines. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoDisksThatWereCopiedAtStopsOfTheirOwnAreNotBelieved(boolean othersStop) throws IOException {
        for (int node : List.of(b, c)) {
            members.shutDown(List.of(node));
            members.photograph(node);
            members.start(node);
            awaitAcquainted(FIVE);
        }
        if (othersStop) {
            members.shutDown(List.of(d, e));
        } else {
            members.cutOff(List.of(d, e));
        }

        saveOnThreeAndLoseItOnTwo();
        assertFourWaitForTheHolder(othersStop ? four : List.of(b, c));
    }

    /** The two that only answered have not passed, and their logs are still as they were at the stop. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void membersThatOnlyAnsweredAnEarlierStartTellOfIt(boolean areKilled) throws IOException {
        members.shutDown(FIVE);
        members.photograph(b);
        members.photograph(c);
        members.drop(List.of(d, e), FIVE);
        members.start(FIVE);
        members.awaitCounting(List.of(a, b, c));
        if (areKilled) {
            members.stop(List.of(d, e));
        }

        saveOnThreeAndLoseItOnTwo();
        assertFourWaitForTheHolder(areKilled ? four : List.of(b, c));
    }

    @Test
    void emptiedDisksAreNotBelieved() throws IOException {
        members.shutDown(List.of(d, e));
        members.commit("saved", List.of(a, b, c));
        members.shutDown(List.of(a, b, c));
        members.wipe(b);
        members.wipe(c);

        assertFourWaitForTheHolder(four);
    }

    @Test
    void oldLogsBesideTheNotesOfTheLastStopAreNotBelieved() throws IOException {
        members.photograph(b);
        members.photograph(c);
        members.shutDown(List.of(d, e));
        members.commit("saved", List.of(a, b, c));
        members.shutDown(List.of(a, b, c));
        for (int node : List.of(b, c)) {
            var note = Files.readAllBytes(noteOf(node));
            members.rollBack(node);
            Files.write(noteOf(node), note);
        }

        assertFourWaitForTheHolder(four);
    }

    @Test
    void aMemberThatHadNotPassedTheGuardLeavesNoNote() throws IOException {
        members.photograph(b);
        members.photograph(c);
        members.shutDown(List.of(d, e));
        saveOnThreeAndLoseItOnTwo();
        members.start(four);
        members.await("b has asked", () -> members.log(b).state().waitingFor().equals(List.of(a)));
        members.shutDown(four);

        assertThat(noteOf(b)).doesNotExist();
        assertFourWaitForTheHolder(four);
    }

    private void saveOnThreeAndLoseItOnTwo() throws IOException {
        members.commit("saved", List.of(a, b, c));
        members.shutDown(List.of(a, b, c));
        members.rollBack(b);
        members.rollBack(c);
        members.heal();
    }

    private void assertFourWaitForTheHolder(List<Integer> stopped) {
        members.start(stopped);
        members.assertNoLeader(four);
        members.start(a);
        assertLogHolds(FIVE, "first", "saved");
    }

    private Path noteOf(int node) {
        var group = members.file(node, "");
        return group.resolveSibling(group.getFileName() + ".stopped");
    }

    private void awaitAcquainted(List<Integer> nodes) {
        members.awaitCounting(nodes);
        members.await(
                nodes + " know each other",
                () -> nodes.stream()
                        .allMatch(node -> nodes.stream()
                                .allMatch(other ->
                                        other.equals(node) || members.log(node).knows(members.log(other)))));
    }
}
