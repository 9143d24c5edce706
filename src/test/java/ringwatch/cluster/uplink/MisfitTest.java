package ringwatch.cluster.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.ledger.BatchId;
import ringwatch.cluster.ledger.Permit;
import ringwatch.cluster.ledger.Proposal;

class MisfitTest {
    @Test
    void aProposalOfALaterFormatStaysOutOfTheLog() {
        var proposal = Proposal.CODEC.encode(new Proposal.ResetStamps(1));
        proposal[2] = Formats.NEWEST;

        assertThat(Misfit.of(proposal, Formats.NEWEST)).isEmpty();
        assertThat(Misfit.of(proposal, Formats.NEWEST - 1)).contains(Misfit.TOO_NEW);
    }

    @Test
    void soDoesOneThatIsTooLarge() {
        assertThat(Misfit.of(flags(1), Formats.NEWEST)).isEmpty();
        assertThat(Misfit.of(flags(50_000), Formats.NEWEST)).contains(Misfit.TOO_LARGE);
    }

    private static byte[] flags(int count) {
        List<Event> events = Collections.nCopies(count, new Event.Flagged(Name.of("M".repeat(100)), Flag.MULE, false));
        var batch = new Proposal.Batch(new BatchId(7, 1), null, events);
        return Proposal.CODEC.encode(
                new Proposal.Amended(batch, new Permit(1, Long.MAX_VALUE, null), Precondition.NONE));
    }
}
