package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.cluster.log.ratis.GuardModel.Counters;
import ringwatch.cluster.log.ratis.GuardModel.Faults;

/** The real {@link GuardRule} in every order of events. With {@code -Dguard.deep}, moves meet every kind of fault too, which takes long. */
class GuardModelTest {
    private static final Faults OLDEST_DISKS = new Faults(2, false);

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6})
    void twoBadDisksAtOnceLoseNoEntryAndMakeNoSecondLeader(int seats) {
        assertThat(breach(oneEntry(seats), new Faults(2, true), GuardRule::rule))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6})
    void followersMayCountIfTheyForgetWhatAMemberSaidBeforeItAskedThem(int seats) {
        Function<Counters, Optional<String>> breach = counters -> new GuardModel(
                        oneEntry(seats), new Faults(2, true), GuardRule::rule, GuardModel.Franchise.OURS)
                .countedBy(counters)
                .findBreach();

        assertThat(breach.apply(Counters.FOLLOWERS)).isEmpty();
        assertThat(breach.apply(Counters.CREDULOUS_FOLLOWERS))
                .hasValueSatisfying(story -> assertThat(story).startsWith("A leader lacks a committed entry"));
    }

    /** Digits are nodes. */
    @ParameterizedTest
    @CsvSource({"01234,0123", "0123,01234", "01234,012345", "012345,01234", "0123,1234"})
    void norDoTheyWhileSeatsMove(String from, String to) {
        assertThat(breach(move(from, to), new Faults(2, Boolean.getBoolean("guard.deep")), GuardRule::rule))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6})
    void threeBadDisksAreTooMany(int seats) {
        assertThat(breach(oneEntry(seats), new Faults(3, false), GuardRule::rule))
                .isPresent();
    }

    /** So no rule lets five seats go on after a power cut with one dead, or six with two. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6})
    void doingWithoutOneMoreMemberLosesAnEntry(int seats) {
        GuardModel.Rule hasty = (round, seating) -> {
            var ruling = round.rule(seating);
            var silent = IntStream.range(0, seats)
                    .filter(node ->
                            node != round.own().node() && !round.others().containsKey(node))
                    .boxed()
                    .toList();
            return ruling instanceof GuardRule.Unheard && silent.size() == Math.max(1, seats - 4)
                    ? new GuardRule(round.own(), round.others(), Set.copyOf(silent), round.fence()).rule(seating)
                    : ruling;
        };

        assertThat(breach(oneEntry(seats), OLDEST_DISKS, hasty)).isPresent();
    }

    @Test
    void withoutTheFenceASilentLeaderOfSixCommitsWhatTheOthersLack() {
        GuardModel.Rule unfenced =
                (round, seating) -> new GuardRule(round.own(), round.others(), Set.of(), 1).rule(seating);

        assertThat(breach(oneEntry(6), OLDEST_DISKS, unfenced)).isPresent();
    }

    @ParameterizedTest
    @CsvSource({"01234,012345", "012345,01234", "01234,12345"})
    void ifOnlyThoseAmongAVotersNewestSeatsCouldStandAMoveCouldLeaveNobodyToElect(String from, String to) {
        GuardModel.Franchise asInRatis = (seats, _, candidate) -> Seat.among(seats.current(), candidate);

        assertThat(new GuardModel(move(from, to), new Faults(0, false), GuardRule::rule, asInRatis).findBreach())
                .hasValueSatisfying(breach -> assertThat(breach).startsWith("Nobody can be elected"));
        assertThat(new GuardModel(move(from, to), new Faults(0, false), GuardRule::rule, GuardModel.Franchise.OURS)
                        .findBreach())
                .isEmpty();
    }

    private static List<Seating> move(String from, String to) {
        return List.of(
                new Seating(0, seats(from), List.of()),
                new Seating(1, seats(to), seats(from)),
                new Seating(2, seats(to), List.of()));
    }

    private static Optional<String> breach(List<Seating> script, Faults faults, GuardModel.Rule rule) {
        var model = new GuardModel(script, faults, rule, GuardModel.Franchise.OURS);
        var breach = model.findBreach();
        assertThat(model.worlds()).as("worlds").isGreaterThan(breach.isEmpty() ? 1000 : 0);
        return breach;
    }

    private static List<Seating> oneEntry(int seats) {
        var seating = new Seating(0, seats("012345".substring(0, seats)), List.of());
        return List.of(seating, seating);
    }

    private static List<Seat> seats(String digits) {
        return digits.chars().mapToObj(digit -> new Seat(digit - '0', "")).toList();
    }
}
