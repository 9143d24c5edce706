package ringwatch.cluster.ledger;

import com.esotericsoftware.kryo.io.Output;
import java.util.ArrayList;
import java.util.List;
import ringwatch.base.wire.Codec;

/**
 * Puts the next entry together on the leader. It joins all nodes' live transfers into one proposal and their outcomes into
 * another, by copying bytes, so that what a node does for an entry does not grow with the number of senders.
 */
public final class EntryBuilder {
    private static final byte TRANSFERS = Proposal.CODEC.encode(new Proposal.Transfers(new byte[0]))[0];
    private static final byte JUDGED = Proposal.CODEC.encode(new Proposal.Judged(new byte[0]))[0];

    private final List<byte[]> proposals = new ArrayList<>();
    private final Output transfers = new Output(Codec.FIRST_BUFFER_BYTES, -1);
    private final Output outcomes = new Output(Codec.FIRST_BUFFER_BYTES, -1);
    private int bytes;

    public void add(Proposal proposal) {
        add(Proposal.CODEC.encode(proposal));
    }

    /** Takes a packed proposal, whose first byte is its kind. */
    public void add(byte[] proposal) {
        bytes += proposal.length;
        if (proposal[0] == TRANSFERS) {
            transfers.writeBytes(((Proposal.Transfers) Proposal.CODEC.decode(proposal)).packed());
        } else if (proposal[0] == JUDGED) {
            outcomes.writeBytes(((Proposal.Judged) Proposal.CODEC.decode(proposal)).packed());
        } else {
            endRuns(); // A sender's batches keep their order, and the backstop stays behind the verdicts.
            proposals.add(proposal);
        }
    }

    public int bytes() {
        return bytes;
    }

    /** Gives the entry, and starts afresh. */
    public byte[] seal(int format, long wallMicros) {
        endRuns();
        var entry = Envelope.seal(format, wallMicros, proposals);
        proposals.clear();
        bytes = 0;
        return entry;
    }

    private void endRuns() {
        if (outcomes.position() > 0) {
            proposals.add(Proposal.CODEC.encode(new Proposal.Judged(outcomes.toBytes())));
            outcomes.reset();
        }
        if (transfers.position() > 0) {
            proposals.add(Proposal.CODEC.encode(new Proposal.Transfers(transfers.toBytes())));
            transfers.reset();
        }
    }
}
