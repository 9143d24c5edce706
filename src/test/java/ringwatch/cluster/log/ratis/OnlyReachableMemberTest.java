package ringwatch.cluster.log.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.cluster.log.ReplicatedLog;

/** One member alone reaches a majority, and its log is behind theirs. */
class OnlyReachableMemberTest extends OnMembers {
    @Test
    void aLeaderThatLostItsLastEntriesLeadsAgain() throws IOException {
        members.photograph(a);
        members.commit("saved", FIVE);
        reachOnly(a);
        members.stop(a);
        members.rollBack(a);

        members.start(a);

        assertLogHolds(FIVE, "first", "saved");
    }

    @Test
    void aFollowerThatIsManyMessagesBehindTakesOverFromADeadLeader() {
        members.cutOff(List.of(e));
        members.fill(List.of(a, b, c, d));
        members.commit("saved", List.of(a, b, c, d));
        reachOnly(e);
        members.stop(a);

        members.reconnect(e);

        assertLogHolds(List.of(b, c, d, e), "first", "saved");
    }

    @Test
    void aDeposedLeaderGivesUpItsLongerLogOfAnOlderTerm() {
        members.cutOff(List.of(a));
        for (int i = 0; i < 3 * Inbox.LONGEST_STEP_BACK; i++) {
            members.log(a).append("never saved".getBytes(UTF_8));
        }
        members.commit("saved", List.of(b, c, d, e));
        reachOnly(a);
        members.await("nobody leads", () -> members.leaders(FIVE).isEmpty());

        members.reconnect(a);

        assertLogHolds(FIVE, "first", "saved");
    }

    @Test
    void anEmptyDiskGetsTheTrimPointToo() throws IOException {
        members.commit("trimmed", FIVE);
        long point = members.tip(a);
        members.commit("saved", FIVE);
        FIVE.forEach(node -> members.log(node).trim(point));
        members.await(
                "all have trimmed",
                () -> FIVE.stream().allMatch(node -> members.log(node).read(0, 1) instanceof ReplicatedLog.Trimmed));
        reachOnly(a);
        members.stop(a);
        members.wipe(a);

        members.start(a);

        assertLogHolds(FIVE, "saved");
    }

    @Test
    void anOldDiskPassesItsGuardAndLeadsWhileAnotherMemberIsDown() throws IOException {
        members.photograph(a);
        members.commit("saved", FIVE);
        reachOnly(a);
        members.stop(List.of(a, e));
        members.rollBack(a);

        members.start(a);

        assertLogHolds(List.of(a, b, c, d), "first", "saved");
    }

    @Test
    void theLastHolderOfAnEntryPassesItOnWhileTwoMembersAreDown() {
        members.cutOff(List.of(d, e));
        members.commit("saved", List.of(a, b, c));
        reachOnly(e);
        members.stop(List.of(a, b));

        members.reconnect(e);

        assertLogHolds(List.of(c, d, e), "first", "saved");
    }

    @Test
    void onlyALongerLogGetsADetourAndNoVoterVotesTwiceByIt() {
        var end = end(b);
        var longer = new Place(end.term(), end.index() + 1);
        long term = end.term() + 10;
        members.drop(FIVE, List.of(a, d, e));
        members.stop(List.of(a, d, e));

        try (var throughB = members.script(d, b);
                var rival = members.script(e, c);
                var rivalThroughB = members.script(e, b)) {
            assertThat(throughB.winsVoteOf(c, term, end)).isFalse();
            assertThat(throughB.winsVoteOf(a, term, longer)).isFalse();
            members.await("c votes through b", () -> throughB.winsVoteOf(c, term, longer));

            assertThat(rival.winsVote(term, longer)).isFalse();
            assertThat(rivalThroughB.winsVoteOf(c, term, longer)).isFalse();
            assertThat(rivalThroughB.winsVote(term, longer)).as("b's own vote").isTrue();
        }
    }

    private void reachOnly(int hub) {
        var others = FIVE.stream().filter(node -> node != hub).toList();
        members.drop(others, others);
    }
}
