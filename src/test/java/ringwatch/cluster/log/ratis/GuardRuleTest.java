package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GuardRuleTest {
    private static final Place OLD = new Place(2, 10);
    private static final Place NEW = new Place(3, 7);
    private static final Seating SEATING = new Seating(0, seats(0, 1, 2, 3, 4), List.of());

    @Test
    void fourOthersSettleItWhetherOrNotTheyCount() {
        assertThat(rule(
                        GuardRule.NO_FENCE,
                        started(1, OLD),
                        started(2, NEW),
                        started(3, OLD),
                        started(4, Place.NOWHERE)))
                .isEqualTo(new GuardRule.Floor(3, NEW));
    }

    @Test
    void threeOthersAreTooFewUnlessAllOfThemCount() {
        assertThat(rule(GuardRule.NO_FENCE, leader(1, 3), follower(2, 3), started(3, NEW)))
                .isEqualTo(new GuardRule.Unheard(List.of(4)));
    }

    @Test
    void threeThatCountMustAllHaveReachedTheFence() {
        assertThat(rule(GuardRule.NO_FENCE, follower(1, 3), follower(2, 3), follower(3, 3)))
                .isEqualTo(new GuardRule.Fence(4));
        assertThat(rule(4, follower(1, 4), follower(2, 4), follower(3, 3))).isEqualTo(new GuardRule.Fence(5));
        assertThat(rule(4, follower(1, 4), follower(2, 4), follower(3, 4))).isEqualTo(new GuardRule.Floor(4, NEW));
    }

    @Test
    void threeInTheTermOfALeaderThatReportedNeedNoFence() {
        assertThat(rule(GuardRule.NO_FENCE, leader(1, 3), follower(2, 3), follower(3, 3)))
                .isEqualTo(new GuardRule.Floor(3, NEW));
        assertThat(rule(GuardRule.NO_FENCE, leader(1, 3), follower(2, 3), follower(3, 4)))
                .isEqualTo(new GuardRule.Fence(5));
        assertThat(rule(GuardRule.NO_FENCE, leader(1, 4), follower(2, 4), follower(3, 3)))
                .isEqualTo(new GuardRule.Fence(5));
    }

    /** With three, one could forget the fence, and then hear only the others. */
    @Test
    void aNewcomerFencesAMajorityOfSix() {
        var six = new Seating(0, seats(1, 2, 3, 4, 5, 6), List.of());

        assertThat(survey(4, follower(1, 4), follower(2, 4), follower(3, 4)).rule(six))
                .isEqualTo(new GuardRule.Unheard(List.of(4, 5, 6)));
        assertThat(survey(4, follower(1, 4), follower(2, 4), follower(3, 4), follower(4, 4))
                        .rule(six))
                .isEqualTo(new GuardRule.Floor(4, NEW));
    }

    @Test
    void threeEmptyDisksMayHaveHeldACommitSoTheOtherTwoWait() {
        var nothing = Place.NOWHERE;
        assertThat(rule(
                        GuardRule.NO_FENCE,
                        started(1, OLD),
                        started(2, nothing),
                        started(3, nothing),
                        started(4, nothing)))
                .isEqualTo(new GuardRule.Emptied(List.of(2, 3, 4)));
    }

    @Test
    void soMayTwoEmptyDisksAndOneThatIsDeclaredLost() {
        var heard = Map.of(1, started(1, OLD), 2, started(2, Place.NOWHERE), 3, started(3, Place.NOWHERE));

        assertThat(new GuardRule(started(0, OLD), heard, Set.of(4), GuardRule.NO_FENCE).rule(SEATING))
                .isEqualTo(new GuardRule.Emptied(List.of(2, 3)));
    }

    @Test
    void markersThatWerePutBackExcuseNoEmptyDiskOnceTheLogHasBegun() {
        assertThat(rule(GuardRule.NO_FENCE, started(1, OLD), founder(2), founder(3), founder(4)))
                .isEqualTo(new GuardRule.Emptied(List.of(2, 3, 4)));
    }

    @Test
    void foundersGoOnFromAFirstEntryThatWasNeverCommitted() {
        var first = new Place(1, 0);
        var heard = Map.of(1, founder(1), 2, founder(2), 3, founder(3), 4, founder(4));

        assertThat(new GuardRule(started(0, first), heard, Set.of(), GuardRule.NO_FENCE).rule(SEATING))
                .isEqualTo(new GuardRule.Floor(1, first));
    }

    /** Node 5 may lead, with acknowledgements that two of these have forgotten. */
    @Test
    void allFiveAreFencedWhileMostLackTheEndOfAMove() {
        var ended = new Seating(NEW.index(), SEATING.current(), List.of());
        var moving = new Seating(6, SEATING.current(), seats(0, 1, 2, 3, 5));
        LongFunction<GuardRule> round = fence -> survey(
                fence,
                report(1, fence, NEW, ended),
                report(2, fence, new Place(3, 6), moving),
                report(3, fence, new Place(3, 6), moving),
                report(4, fence, new Place(3, 6), moving));

        assertThat(round.apply(GuardRule.NO_FENCE).rule(ended)).isEqualTo(new GuardRule.Fence(4));
        assertThat(round.apply(4).rule(ended)).isEqualTo(new GuardRule.Floor(4, NEW));
    }

    @Test
    void declaringMembersLostNeverLeavesFewerThanThree() {
        var one = Map.of(1, started(1, OLD));
        assertThat(new GuardRule(started(0, OLD), one, Set.of(2, 3, 4), GuardRule.NO_FENCE).rule(SEATING))
                .isInstanceOf(GuardRule.Unheard.class);
    }

    @Test
    void duringAMoveBothSetsOfSeatsMustBeHeard() {
        var moving = new Seating(5, seats(0, 1, 2, 3, 5), SEATING.current());
        var survey = survey(GuardRule.NO_FENCE, started(1, OLD), started(2, OLD), started(3, OLD), started(5, OLD));
        assertThat(survey.rule(moving)).isEqualTo(new GuardRule.Unheard(List.of(4)));
    }

    @Test
    void aLongerLogOfANodeWithoutASeatRaisesNoFloorThatNoMemberCouldReach() {
        assertThat(rule(
                        GuardRule.NO_FENCE,
                        started(1, OLD),
                        started(2, OLD),
                        started(3, OLD),
                        started(4, OLD),
                        started(5, NEW)))
                .isEqualTo(new GuardRule.Floor(2, OLD));
    }

    @Test
    void aLogMustReachEachLandmarkByTermAndNotOnlyByIndex() {
        var healed = new GuardReport(
                4,
                0,
                Place.NOWHERE,
                SEATING,
                new Landmark(NEW, seats(0, 1, 2, 3, 4, 5)),
                Acquaintance.UNKNOWN,
                false,
                false,
                false);

        assertThat(rule(GuardRule.NO_FENCE, started(1, OLD), started(2, OLD), started(3, OLD), healed))
                .isEqualTo(new GuardRule.Outdated(List.of(4), List.of(5)));
        assertThat(rule(GuardRule.NO_FENCE, started(1, OLD), started(2, OLD), started(3, NEW), healed))
                .isEqualTo(new GuardRule.Floor(3, NEW));
    }

    @Test
    void aLogIsGivenUpOnceAllOthersOrThreeThatCountLackItsEntries() {
        var starting = survey(GuardRule.NO_FENCE, started(1, NEW), started(2, NEW), started(3, NEW));
        var running = survey(GuardRule.NO_FENCE, leader(1, 3), follower(2, 3), follower(3, 3));

        assertThat(starting.mayYetMend(SEATING, Set.of(1, 2, 3))).containsExactly(4);
        assertThat(starting.mayYetMend(SEATING, Set.of(1, 2, 3, 4))).isEmpty();
        assertThat(running.mayYetMend(SEATING, Set.of(1, 2))).containsExactly(3, 4);
        assertThat(running.mayYetMend(SEATING, Set.of(1, 2, 3))).isEmpty();
    }

    @Test
    void anyNodeMayMendItIfTheSeatsMayHaveMoved() {
        var seen = new Landmark(NEW, seats(0, 1, 2, 3, 4, 5, 6));
        var spare = new GuardReport(
                5,
                0,
                Place.NOWHERE,
                new Seating(-1, List.of(), List.of()),
                seen,
                Acquaintance.UNKNOWN,
                false,
                false,
                false);
        var lacking = Set.of(1, 2, 3, 4);

        assertThat(survey(GuardRule.NO_FENCE, started(1, OLD), spare).mayYetMend(SEATING, lacking))
                .containsExactly(6);
        assertThat(survey(GuardRule.NO_FENCE, started(1, NEW), spare).mayYetMend(SEATING, lacking))
                .isEmpty();
    }

    private static GuardRule.Ruling rule(long fence, GuardReport... others) {
        return survey(fence, others).rule(SEATING);
    }

    private static GuardRule survey(long fence, GuardReport... others) {
        return new GuardRule(
                started(0, OLD),
                Stream.of(others).collect(Collectors.toMap(GuardReport::node, report -> report)),
                Set.of(),
                fence);
    }

    private static GuardReport started(int node, Place last) {
        return new GuardReport(
                node, last.term(), last, SEATING, Landmark.NONE, Acquaintance.UNKNOWN, false, false, false);
    }

    private static GuardReport report(int node, long term, Place last, Seating seating) {
        return new GuardReport(node, term, last, seating, Landmark.NONE, Acquaintance.UNKNOWN, false, false, false);
    }

    private static GuardReport founder(int node) {
        return new GuardReport(
                node, 0, Place.NOWHERE, SEATING, Landmark.NONE, Acquaintance.UNKNOWN, true, false, false);
    }

    private static GuardReport follower(int node, long term) {
        return new GuardReport(node, term, NEW, SEATING, Landmark.NONE, Acquaintance.UNKNOWN, false, true, false);
    }

    private static GuardReport leader(int node, long term) {
        return new GuardReport(node, term, NEW, SEATING, Landmark.NONE, Acquaintance.UNKNOWN, false, true, true);
    }

    private static List<Seat> seats(int... nodes) {
        return IntStream.of(nodes)
                .mapToObj(node -> new Seat(node, "node" + node))
                .toList();
    }
}
