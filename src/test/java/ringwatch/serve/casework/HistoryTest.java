package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Action;
import ringwatch.base.model.Action.Target;
import ringwatch.base.model.Action.Verb;
import ringwatch.base.model.Name;

class HistoryTest {
    @Test
    void aLateCopyOfAClosingWouldUndoATakingThatFollowedIt() {
        var closing = onCase("ana", Verb.FALSE_ALARM, 0);
        var taking = onCase("ana", Verb.TAKE, 0);

        assertThat(History.EMPTY.with(1, taking).undoneIfLate(closing)).isEmpty();
        assertThat(History.EMPTY.with(1, closing).with(2, taking).undoneIfLate(closing))
                .isPresent();
    }

    @Test
    void ofTwoWhoTakeACaseAtOnceTheFirstHasIt() {
        var history = History.EMPTY.with(1, onCase("ana", Verb.TAKE, 0)).with(2, onCase("ben", Verb.TAKE, 0));

        assertThat(history.entries()).map(History.Entry::counts).containsExactly(true, false);
        assertThat(history.owner()).contains("ana");
    }

    @Test
    void aColleagueWhoHasSeenTheLastActionMayTakeOver() {
        var history = History.EMPTY.with(1, onCase("ana", Verb.TAKE, 0)).with(2, onCase("ben", Verb.TAKE, 1));

        assertThat(history.owner()).contains("ben");
        assertThat(history.clashOf(onCase("ana", Verb.CONFIRM, 1))).isPresent();
    }

    @Test
    void notesAndRefusedActionsGetInNobodysWay() {
        var history = History.EMPTY
                .with(1, onCase("ana", Verb.TAKE, 0))
                .with(2, onCase("ben", Verb.NOTE, 0))
                .with(3, onCase("ben", Verb.FALSE_ALARM, 0))
                .with(4, onCase("ana", Verb.CONFIRM, 0));

        assertThat(history.entries()).map(History.Entry::counts).containsExactly(true, true, false, true);
        assertThat(history.closedThrough(_ -> true)).isEqualTo(7);
        assertThat(history.owner()).isEmpty();
        assertThat(history.with(5, onCase("ben", Verb.REOPEN, 4)).closedThrough(_ -> true))
                .isZero();
    }

    @Test
    void onlyReopeningUndoesAConfirmationOfFraud() {
        var history = History.EMPTY.with(1, onCase("ana", Verb.CONFIRM, 0)).with(2, onCase("ben", Verb.FALSE_ALARM, 1));
        var reopened = history.with(3, onCase("ben", Verb.REOPEN, 2));

        assertThat(history.confirmation()).map(History.Entry::position).contains(1L);
        assertThat(reopened.confirmation()).isPresent();
        assertThat(reopened.with(4, onCase("ben", Verb.REOPEN, 3)).confirmation())
                .isEmpty();
    }

    @Test
    void theSameNoteIsAResendOnlyIfItComesSoonAndItsAuthorHadNotSeenTheFirst() {
        var history = History.EMPTY.with(5, onCase("ana", Verb.NOTE, 0));
        var anHourLater = new Action(Target.CASE, Name.of("case"), Verb.NOTE, "ana", 3_600_000_000L, "why", 0, 0);

        assertThat(history.originalOf(onCase("ana", Verb.NOTE, 0))).isPresent();
        assertThat(history.originalOf(onCase("ana", Verb.NOTE, 5))).isEmpty();
        assertThat(history.originalOf(anHourLater)).isEmpty();
    }

    @Test
    void anActionThatRepeatsOneItsAuthorHadSeenIsNoResend() {
        for (var verb : List.of(Verb.TAKE, Verb.PUT_BACK, Verb.CONFIRM, Verb.FALSE_ALARM, Verb.REOPEN)) {
            var history = History.EMPTY.with(5, onCase("ana", verb, 0));

            assertThat(history.originalOf(onCase("ana", verb, 4))).isPresent();
            assertThat(history.originalOf(onCase("ana", verb, 5))).isEmpty();
        }
    }

    @Test
    void oneReopeningUndoesAConfirmationThatWasRepeated() {
        var history = History.EMPTY
                .with(5, onCase("ana", Verb.CONFIRM, 0))
                .with(6, onCase("ana", Verb.CONFIRM, 5))
                .with(7, onCase("ana", Verb.REOPEN, 6));

        assertThat(history.confirmation()).isEmpty();
    }

    private static Action onCase(String by, Verb verb, long seen) {
        return new Action(Target.CASE, Name.of("case"), verb, by, 1, "why", seen, verb.closesCase() ? 7 : 0);
    }
}
