package ringwatch.pipeline.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.iso.Messages.document;
import static ringwatch.serve.iso.Messages.toAccount;
import static ringwatch.serve.iso.Messages.transaction;
import static ringwatch.serve.iso.Messages.transfers;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.NameHolder;

class ClaimsTest {
    @Test
    void aLineLosesItsIdOnlyToOneThatWasSaved() {
        assertThat(secondAfter(new Outcome.Undecided(7))).isInstanceOf(Outcome.Conflict.class);
        assertThat(List.of(new Outcome.Refused("busy"), new Outcome.Unknown(), new Outcome.Conflict(true)))
                .map(ClaimsTest::secondAfter)
                .hasOnlyElementsOfType(Outcome.Refused.class);
    }

    private static Outcome secondAfter(Outcome ofFirst) {
        var message = transfers(document("M", transaction("T", "5"), toAccount("T", "A1", "North")));
        var submission = new Submission(new Sender("hub"), message, 0);
        submission.letInNext(0);
        var claims = new Claims(7);
        claims.onFound(message.getLast().payee(), new NameHolder(List.of()));

        assertThat(claims.nextRound(
                        List.of(submission.letInNext(0)),
                        1,
                        Map.of(),
                        (ticket, outcome) -> submission.answer(ticket.line, outcome)))
                .isEmpty();

        submission.answer(0, ofFirst);
        return submission.result.getNow(List.of()).getLast();
    }
}
