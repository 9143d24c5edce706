package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import ringwatch.KnownBug;

/** In most of these an entry is committed on a, b and c alone, and then some of those forget it. */
class OldDisksTest extends OnMembers {
    enum Disk {
        OLD,
        EMPTY
    }

    @ParameterizedTest
    @EnumSource
    void aVoterThatForgotAnEntryElectsNobodyWithoutIt(Disk disk) throws IOException {
        commitOnThree();
        members.stop(List.of(a, b, c));
        forget(c, disk);
        members.heal();
        members.start(c);

        members.assertNoLeader(List.of(c, d, e));
        members.await(
                "c names the missing",
                () -> Set.copyOf(members.log(c).state().waitingFor()).equals(Set.of(a, b)));
        members.start(List.of(a, b));
        assertLogHolds(FIVE, "first", "saved");
    }

    @ParameterizedTest
    @CsvSource({"OLD,", "EMPTY,", "OLD,OLD", "EMPTY,EMPTY"})
    void aClusterThatStartsTogetherWaitsForTheLateHolderOfAnEntry(Disk first, Disk second) throws IOException {
        commitOnThree();
        members.stop(FIVE);
        forget(c, first);
        if (second != null) {
            forget(b, second);
        }
        members.heal();
        var early = second == null ? List.of(c, d, e) : List.of(b, c, d, e);
        members.start(early);

        members.assertNoLeader(early);
        members.start(second == null ? List.of(a, b) : List.of(a));
        assertLogHolds(FIVE, "first", "saved");
    }

    @Test
    void membersThatHaveSeenALongerLogElectNoShorterOne() throws IOException {
        commitOnThree();
        members.stop(List.of(a, b, c));
        members.rollBack(b);
        members.rollBack(c);
        members.heal();
        // The only holder answers the others' guards, but they hear none of its own requests.
        members.drop(List.of(a), FIVE);
        members.start(List.of(a, b, c));

        members.assertNoLeader(FIVE);
        members.heal();
        assertLogHolds(FIVE, "first", "saved");
    }

    @Test
    void anOldDiskGivesADeposedLeaderNoAcknowledgementAndNoSecondVote() throws IOException {
        var before = end(c);
        members.photograph(c);
        members.stop(a);
        var rest = List.of(b, d, e);
        members.stop(c);
        members.commit("saved", rest);
        var now = end(b);
        members.rollBack(c);
        members.drop(rest, List.of(c));
        members.start(c);
        members.await("c has learned the term", () -> members.log(c).state().term() >= now.term());
        members.watch(() -> assertThat(members.log(c).state().counts()).isFalse());

        try (var deposed = members.script(a, c)) {
            assertThat(deposed.append(before.term(), before).join())
                    .as("acknowledged")
                    .isFalse();
            assertThat(deposed.winsVote(now.term(), now)).as("voted").isFalse();
        }
        members.heal();
        assertLogHolds(List.of(b, c, d, e), "first", "saved");
    }

    @Test
    void threeThatHaveNoLeaderAreMovedToAHigherTermBeforeTheyAreBelieved() {
        members.stop(List.of(c));
        members.drop(List.of(a, b, d, e), FIVE);
        members.stop(a);
        long term = members.log(b).state().term();
        members.start(c);

        members.awaitCounting(List.of(c));
        for (int node : List.of(b, d, e)) {
            assertThat(members.log(node).state().term()).isGreaterThan(term);
        }
    }

    @ParameterizedTest
    @EnumSource
    void anIdleLeaderRefillsAFollowerThatForgotWhileAnotherIsDown(Disk disk) throws IOException {
        members.photograph(c);
        members.commit("saved", FIVE);
        members.stop(List.of(c, e));
        forget(c, disk);
        members.start(c);

        members.awaitCounting(List.of(c));
        members.stop(d);
        assertLogHolds(List.of(a, b, c), "first", "saved");
    }

    @Test
    void aMemberThatMayHaveVotedForASilentOneOutwaitsTheLongestElection() {
        members.stop(List.of(c, e));
        var sinceStart = new Stopwatch();
        members.start(c);

        members.awaitCounting(List.of(c));

        assertThat(sinceStart.passed(Timers.LONGEST_ELECTION)).isTrue();
    }

    @Test
    void aMemberThatReturnsWithAHigherTermThanTheLeaderIsNotShutOut() {
        var end = end(c);
        members.drop(List.of(a), List.of(c));
        try (var candidate = members.script(b, c)) {
            assertThat(candidate.winsVote(end.term() + 5, end)).isTrue();
        }
        members.stop(c);
        members.heal();
        members.start(c);

        assertLogHolds(FIVE, "first");
    }

    @Test
    void aStartWithoutOneMemberWaitsUntilItIsDeclaredLost() {
        members.stop(FIVE);
        var rest = List.of(b, c, d, e);
        members.start(rest);
        members.await(
                "all wait for a",
                () -> rest.stream()
                        .allMatch(node -> members.log(node).state().waitingFor().equals(List.of(a))));

        rest.forEach(node -> members.log(node).declareLost(a));
        assertLogHolds(rest, "first");
    }

    @Test
    void aLaterStartSaysThatItMustBeToldAgain() {
        var rest = List.of(b, c, d, e);
        members.stop(a);
        rest.forEach(node -> members.log(node).declareLost(a));
        assertThat(members.log(b).mayWaitFor(a)).isFalse();
        members.commit("saved", rest);
        members.stop(rest);
        members.start(rest);

        assertThat(members.log(b).mayWaitFor(a))
                .as("before it has asked anyone")
                .isTrue();
        members.await("b waits", () -> members.log(b).state().waitingFor().equals(List.of(a)));
        assertThat(members.log(b).mayWaitFor(a)).isTrue();
    }

    /** Only d has a sound disk and has heard of the return. */
    @Test
    void oldDisksBringBackNoDeclarationThatHasEnded() throws IOException {
        var rest = List.of(b, c, d, e);
        goOnWithout(a, rest);
        members.photograph(b);
        members.photograph(c);
        members.stop(e);
        members.wipe(a);
        members.drop(List.of(d), FIVE);
        members.start(a);
        members.awaitCounting(List.of(a));
        members.stop(d);
        members.commit("saved", List.of(a, b, c));
        members.stop(List.of(a, b, c));
        members.rollBack(b);
        members.rollBack(c);
        members.heal();
        members.start(rest);

        members.assertNoLeader(rest);
        members.start(a);
        assertLogHolds(FIVE, "first", "saved");
    }

    /** Neither d nor e hears from a after its return. Both have caught up, so at the end only two disks are bad. */
    @Test
    void disksThatHaveCaughtUpKeepNoDeclarationThatHasEnded() throws IOException {
        var rest = List.of(b, c, d, e);
        goOnWithout(a, rest);
        members.photograph(b);
        members.photograph(c);
        members.photograph(d);
        members.stop(e);
        members.wipe(a);
        members.start(a);
        members.awaitCounting(List.of(a));

        members.cutOff(List.of(a));
        members.start(e);
        members.awaitCounting(rest);
        members.stop(d);
        members.rollBack(d);
        members.start(d);
        members.awaitCounting(rest);

        members.stop(List.of(d, e));
        members.heal();
        members.commit("saved", List.of(a, b, c));
        members.stop(List.of(a, b, c));
        members.rollBack(b);
        members.rollBack(c);
        members.start(rest);
        awaitPassedOrWaitingFor(a, rest);

        members.assertNoLeader(rest);
        members.start(a);
        assertLogHolds(FIVE, "first", "saved");
    }

    /** All stop first, so that each guard has acted on the declaration when this returns. */
    private void goOnWithout(int lost, List<Integer> rest) {
        members.stop(FIVE);
        members.start(rest);
        rest.forEach(node -> members.log(node).declareLost(lost));
        members.awaitCounting(rest);
    }

    private void awaitPassedOrWaitingFor(int missing, List<Integer> rest) {
        members.await(
                "each has passed the guard or waits",
                () -> rest.stream()
                        .map(node -> members.log(node).state())
                        .allMatch(state -> state.counts() || state.waitingFor().equals(List.of(missing))));
    }

    /** To the four, this is the same as two old disks and a late holder of an entry, where they must wait. */
    @Test
    @KnownBug(
            value =
                    "With five seats, after all members were killed, the log waits for a dead one until it is declared lost",
            failsWith = "leaders among the four")
    void fourMembersGoOnByThemselvesAfterAllHaveStopped() {
        members.stop(FIVE);
        var rest = List.of(b, c, d, e);
        members.start(rest);
        awaitPassedOrWaitingFor(a, rest);

        Members.pause(Duration.ofSeconds(2));
        assertThat(members.leaders(rest)).as("leaders among the four").isNotEmpty();
    }

    /** To the three, this is the same as an old disk whose forgotten entry is on the two that are away. */
    @Test
    @KnownBug(
            value = "While only three of five members are left, one's restart stops the log",
            failsWith = "members that it waits for")
    void oneOfTheLastThreeMembersRestarts() {
        members.stop(List.of(d, e));
        var rest = List.of(a, b, c);
        members.commit("saved", rest);

        members.stop(c);
        members.start(c);
        members.await("c has passed the guard or waits", () -> {
            var state = members.log(c).state();
            return state.counts() || !state.waitingFor().isEmpty();
        });

        assertThat(members.log(c).state().waitingFor())
                .as("members that it waits for")
                .isEmpty();
        assertLogHolds(rest, "first", "saved");
    }

    @Test
    void fiveEmptyFoldersStartNoSecondLog() throws IOException {
        members.stop(FIVE);
        for (int node : FIVE) {
            members.wipe(node);
        }
        members.start(FIVE);

        members.assertNoLeader(FIVE);
        members.await("a says why", () -> members.log(a).state().waitingFor().equals(FIVE));
    }

    private void commitOnThree() throws IOException {
        members.photograph(b);
        members.photograph(c);
        members.cutOff(List.of(d, e));
        members.commit("saved", List.of(a, b, c));
    }

    private void forget(int node, Disk disk) throws IOException {
        switch (disk) {
            case OLD -> members.rollBack(node);
            case EMPTY -> members.wipe(node);
        }
    }
}
