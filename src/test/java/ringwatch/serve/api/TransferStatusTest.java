package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.PaymentOutcome.Kind;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.sink.Movement;
import ringwatch.pipeline.sink.OutcomeSink;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.OutcomeHistory;
import ringwatch.serve.casework.TransferFile;
import ringwatch.serve.iso.Status;

class TransferStatusTest {
    private static final Name ID = Name.of("T1");
    private static final Transfer TRANSFER = new Transfer(ID, Name.of("A"), Name.of("B"), 100, 1, false, null);

    @ParameterizedTest
    @CsvSource({
        "approved rejected,             UNDONE,  RJCT, rejected",
        "held release rejected,         UNDONE,  RJCT, rejected",
        "approved settled returnedAll,  UNDONE,  ACSC, returned",
        "approved returnedAll settled,  UNDONE,  ACSC, returned",
        "held settled,                  PAID,    ACSC, settled",
        "held reject settled,           PAID,    ACSC, settled",
        "held reject returnedPart,      PAID,    ACSC, returned",
        "undecided settled,             PAID,    ACSC, settled",
        "held reject,                   UNDONE,  RJCT, reject",
        "approved,                      PAID,    ACCP, approve",
        "held release,                  PAID,    ACCP, release",
        "imported,                      PAID,    ACCP, history",
        "held,                          WAITING, PDNG, hold",
        "timedOut,                      WAITING, PDNG, review",
        "undecided,                     WAITING, PDNG, undecided"
    })
    void aPacs002SaysWhetherTheMoneyMoved(String story, Movement money, Status.Code code, String reason) {
        var file = after(List.of(story.split(" ")));

        var status = TransferStatusRoutes.statusOf(file);

        assertThat(file.movement()).isEqualTo(money);
        assertThat(status.code()).isEqualTo(code);
        assertThat(status.reason()).isEqualTo(reason);
    }

    private static TransferFile after(List<String> story) {
        var actions = new ArrayList<History.Entry>();
        var outcomes = new ArrayList<OutcomeSink.Told>();
        for (var step : story.subList(1, story.size())) {
            switch (step) {
                case "release" -> actions.add(resolution(Action.Verb.RELEASE));
                case "reject" -> actions.add(resolution(Action.Verb.REJECT));
                case "settled" -> outcomes.add(outcome(Kind.SETTLED, 0, false));
                case "rejected" -> outcomes.add(outcome(Kind.REJECTED, 0, true));
                case "returnedPart" -> outcomes.add(outcome(Kind.RETURNED, 30, false));
                case "returnedAll" -> outcomes.add(outcome(Kind.RETURNED, 100, true));
                default -> throw new IllegalArgumentException(step);
            }
        }
        return new TransferFile(
                stored(story.getFirst()),
                List.of(),
                List.of(),
                new History(actions),
                new OutcomeHistory(outcomes, null));
    }

    private static StoredTransfer stored(String how) {
        return switch (how) {
            case "imported" -> new StoredTransfer(1, new Event.History(TRANSFER), null);
            case "undecided" -> new StoredTransfer(1, new Event.Live(TRANSFER), null);
            case "approved" -> decided();
            case "held" -> decided(Reason.RING);
            case "timedOut" -> decided(Reason.TIMEOUT);
            default -> throw new IllegalArgumentException(how);
        };
    }

    private static StoredTransfer decided(Reason... reasons) {
        return new StoredTransfer(1, new Event.Live(TRANSFER), new Row(ID, 1, List.of(reasons), 1, 0));
    }

    private static History.Entry resolution(Action.Verb verb) {
        return new History.Entry(2, new Action(Action.Target.TRANSFER, ID, verb, "ana", 1, "why", 0, 0), true);
    }

    private static OutcomeSink.Told outcome(Kind kind, long amountMinor, boolean undoes) {
        return new OutcomeSink.Told(
                3, new PaymentOutcome(ID, 1, kind, "", amountMinor, "", undoes, "north", 1, 0, 0, 0));
    }
}
