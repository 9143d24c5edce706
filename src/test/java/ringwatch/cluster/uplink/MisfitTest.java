package ringwatch.cluster.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.ledger.BatchId;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Clusters;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.cluster.ledger.Permit;
import ringwatch.cluster.ledger.Proposal;

class MisfitTest {
    @Test
    void aProposalOfALaterFormatStaysOutOfTheLog() {
        var proposal = Proposal.CODEC.encode(new Proposal.ResetStamps(1));
        assertThat(Misfit.fit(proposal, 4)).containsSame(proposal);
        assertThat(Misfit.fit(proposal, 3)).isEmpty();

        proposal[2] = Formats.NEWEST + 1;

        assertThat(Misfit.fit(proposal, Formats.NEWEST)).isEmpty();
    }

    @Test
    void aNumberedBatchThatIsTooLargeLapsesAndItsSendersNextCounts() {
        var ledger = new Ledger(LedgerState.first(Clusters.of(5, 4)));
        var proposals = Stream.of(flags(1, 50_000), flags(2, 1))
                .map(proposal -> Proposal.CODEC.decode(Misfit.fit(proposal, 4).orElseThrow()))
                .toList();

        var changes = ledger.apply(new Envelope.Opened(4, 1, 1, 1, proposals, 0));

        assertThat(changes).startsWith(new Change.Lapsed(new BatchId(7, 1)));
        assertThat(ledger.lastPosition()).isEqualTo(1);
    }

    private static byte[] flags(long sequence, int count) {
        List<Event> events = Collections.nCopies(count, new Event.Flagged(Name.of("M".repeat(100)), Flag.MULE, false));
        var batch = new Proposal.Batch(new BatchId(7, sequence), null, events);
        return Proposal.CODEC.encode(
                new Proposal.Amended(batch, new Permit(1, Long.MAX_VALUE, null), Precondition.NONE));
    }
}
