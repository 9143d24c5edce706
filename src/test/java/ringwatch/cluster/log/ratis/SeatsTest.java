package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.log.ratis.Members.FIVE;
import static ringwatch.cluster.log.ratis.Members.SPARE;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.config.Sites;
import ringwatch.cluster.log.ReplicatedLog;

class SeatsTest extends OnMembers {
    /** The first so many members have trimmed their logs, beginning with the leader. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aSpareTakesADeadMembersSeatAndTheOldHolderReturnsHarmlessly(int trimmed) throws IOException {
        // No other member's request for a vote arrives, so only a can lead.
        members.drop(List.of(b, c, d, e), FIVE);
        members.start(SPARE);
        members.stop(e);
        members.commit("saved", List.of(a, b, c, d));
        long point = members.entries(a).getFirst().index();
        for (int node : List.of(a, b, c, d).subList(0, trimmed)) {
            members.log(node).trim(point);
            members.await("it is trimmed", () -> !members.texts(node).contains("first"));
        }
        assertThat(members.segments(SPARE)).isEmpty();
        var seats = List.of(a, b, c, d, SPARE);
        members.seat(seats);
        members.awaitCounting(seats);
        members.commit("moved", seats);
        assertThat(seats)
                .filteredOn(node -> members.texts(node).contains("first"))
                .hasSize(4 - trimmed);

        members.heal();
        members.start(e);
        members.seat(List.of(e), FIVE);
        members.await(
                "e knows that it has no seat", () -> !members.log(e).state().seated());
        members.stop(List.of(a, b));
        members.commit("on three", List.of(c, d, SPARE));
        members.stop(c);
        members.await("no leader", () -> members.leaders(List.of(d, SPARE)).isEmpty());
        members.assertNoLeader(List.of(d, e, SPARE));
        assertThat(members.texts(SPARE)).containsExactly("saved", "moved", "on three");
    }

    /** Closing would race with the entry that seats it, and a seated member that is closed stops its node. */
    @Test
    void aSpareWhoseLeaderFallsSilentHalfwayThroughJoiningKeepsRunning() {
        var seats = List.of(a, b, c, d, SPARE);
        members.start(SPARE);
        members.seat(List.of(SPARE), seats);
        long term = members.log(a).state().term();
        try (var leader = members.script(a, SPARE)) {
            members.await("the spare follows a leader that then falls silent", () -> leader.heartbeat(term));
            members.await(
                    "it has given up on that leader",
                    () -> members.log(SPARE).state().leader() == ReplicatedLog.NOBODY);
            members.watch(() -> assertThat(leader.isAnswered()).isTrue());
        }

        members.seat(seats);
        assertLogHolds(seats, "first");
    }

    /** The delay lets its election timer run out after it has the trim point, and before it has the seats. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1500})
    void aNewMemberThatLosesItsDiskCatchesUpFromATrimPointOlderThanItsSeat(int delayMillis) throws IOException {
        members.commit("trimmed", FIVE);
        long point = members.tip(a);
        members.fill(FIVE);
        FIVE.forEach(node -> members.log(node).trim(point));
        members.await(
                "it is trimmed",
                () -> FIVE.stream().allMatch(node -> members.texts(node).isEmpty()));
        members.start(SPARE);
        var seats = List.of(a, b, c, d, SPARE);
        members.seat(seats);
        members.awaitCounting(seats);
        members.commit("moved", seats);

        members.stop(SPARE);
        members.wipe(SPARE);
        try (var delay = new Delay("set new configuration", Duration.ofMillis(delayMillis))) {
            members.start(SPARE);
            members.await("it has been told the seats", delay::isOver);
        }

        members.awaitCounting(seats);
        members.stop(List.of(a, b));
        assertLogHolds(List.of(c, d, SPARE), "moved");
    }

    /** Its node may be replaying a placement from a time when a site was lost. */
    @Test
    void aLeaderMovesNoSeatUntilItsNodeHasReachedItsTerm() {
        var seats = List.of(a, b, c, d, SPARE);
        var everyone = List.of(a, b, c, d, e, SPARE);
        long term = members.log(a).state().term();
        members.start(SPARE);

        members.seatAsOf(term - 1, everyone, seats, new Sites(members.all()));
        Members.pause(Duration.ofSeconds(2));
        members.watch(() -> assertThat(members.log(a).seats()).containsExactlyInAnyOrderElementsOf(FIVE));

        members.moveSeats(seats);
    }

    /** Ratis waits ten seconds for a newcomer that is down, and then is asked again. */
    @Test
    void theLeadIsPassedOnWhileASeatWaitsForItsNewcomer() {
        members.seat(List.of(a, b, c, d, e, SPARE));
        Members.pause(Duration.ofSeconds(2));
        // The wish is dropped during an election, or if the heir has been silent.
        members.commit("all keep up", FIVE);
        int leader = members.leader(FIVE);
        int heir = leader == c ? a : c;

        members.log(leader).handOver(heir);

        var since = new Stopwatch();
        members.await("the heir leads", () -> members.leaders(FIVE).equals(List.of(heir)));
        assertThat(since.passed(Duration.ofSeconds(5))).isFalse();
        assertLogHolds(FIVE, "first", "all keep up");
    }

    /** It answers, so Ratis would wait for it for ever. */
    @Test
    void aNewcomerThatGetsNowhereGivesWayToAMemberThatMustLeave() {
        members.letArrive(SPARE, _ -> false);
        members.start(SPARE);
        members.seat(List.of(a, b, c, d, SPARE));
        members.await(
                "the spare is being sent the log",
                () -> members.log(SPARE).state().leader() >= 0);

        members.moveSeats(List.of(a, b, c, d));

        assertLogHolds(List.of(a, b, c, d), "first");
    }

    @Test
    void aFormerLeadersTrimPointMovesNoSeat() {
        var point = new Place(members.log(a).state().term(), members.tip(a));
        int follower = members.handOver() == b ? c : b;
        members.commit("in a later term", FIVE);

        try (var former = members.script(a, follower)) {
            former.install(point.term(), point, List.of(a, b, c, d, SPARE));

            assertThat(former.seats()).isEqualTo(FIVE);
        }
        members.commit("afterwards", FIVE);
    }

    @Test
    void afterAMoveTheGuardWaitsForTheNewMemberEvenIfItsOwnListIsOld() throws IOException {
        members.photograph(c);
        members.start(SPARE);
        var seats = List.of(b, c, d, e, SPARE);
        members.seat(seats);
        members.awaitCounting(seats);
        members.await(
                "the old leader knows that it has no seat",
                () -> !members.log(a).state().seated());
        members.commit("moved", seats);
        members.stop(List.of(a, b, c, d, e, SPARE));
        members.rollBack(c);
        members.wipe(SPARE);

        members.start(FIVE);
        members.await(
                "c waits for the spare",
                () -> members.log(c).state().waitingFor().equals(List.of(SPARE)));
        members.start(SPARE);
        assertLogHolds(seats, "first", "moved");

        members.seat(FIVE);
        members.awaitCounting(FIVE);
        members.commit("back", FIVE);
        members.await(
                "the spare knows that it has no seat",
                () -> !members.log(SPARE).state().seated());
    }
}
