package ringwatch.pipeline.check.pass;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Saved;

final class UndoingsTest {
    private static final Name ID = Name.of("T");
    private static final Event OTHER = new Event.HighRisk("KP", false);

    private final Undoings undoings = new Undoings(100);
    private long position;

    @Test
    void onlyWhatIsRejectedOrReturnedInFullIsInDoubt() {
        saveOthers(4);
        save(outcome(1, PaymentOutcome.Kind.SETTLED, false));
        save(outcome(2, PaymentOutcome.Kind.RETURNED, true));
        save(rejection(3));

        assertThat(standingAmong(1, 2, 3, 4)).containsExactly(1L, 4L);
        assertThat(undoings.surelyStands(1, position + 1)).isFalse();
    }

    @Test
    void nothingIsKnownOfWhatCameBeforeAGap() {
        position = 10;
        saveOthers(2);
        assertThat(standingAmong(10, 11)).containsExactly(11L);

        position++;
        saveOthers(2);
        assertThat(standingAmong(11, 13, 14)).containsExactly(14L);
    }

    @Test
    void aRejectionThatNamesNoPositionMayMeanAnyBeforeIt() {
        saveOthers(1);
        save(rejection(0));
        saveOthers(1);

        assertThat(standingAmong(1, 3)).containsExactly(3L);
    }

    @Test
    void whatItForgetsForWantOfRoomIsInDoubt() {
        saveOthers(200_000);
        LongStream.of(1, 70_000, 140_000, 199_000).forEach(savedAt -> save(rejection(savedAt)));

        assertThat(standingAmong(1, 2, 70_000, 70_001, 199_000, 199_001)).containsExactly(70_001L, 199_001L);
    }

    private List<Long> standingAmong(long... transfers) {
        return LongStream.of(transfers)
                .filter(savedAt -> undoings.surelyStands(savedAt, position))
                .boxed()
                .toList();
    }

    private void saveOthers(int count) {
        LongStream.range(0, count).forEach(_ -> save(OTHER));
    }

    private void save(Event event) {
        undoings.onSaved(List.of(new Saved(++position, event)));
    }

    private static Event outcome(long savedAt, PaymentOutcome.Kind kind, boolean undoes) {
        return new Event.OutcomeTold(new PaymentOutcome(ID, savedAt, kind, "", 0, "", undoes, "bank", 1, 0, 0, 0));
    }

    private static Event rejection(long savedAt) {
        return new Event.Acted(
                new Action(Action.Target.TRANSFER, ID, Action.Verb.REJECT, "ann", 1, "", 0, 0).forTransferAt(savedAt));
    }
}
