package ringwatch.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import ringwatch.base.model.Invariant;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.log.ReplicatedLog;

/** One entry of the log as the leader writes it. The proposals stay packed, so the leader does no work for each event. */
public record Envelope(int format, long wallMicros, List<byte[]> proposals) {
    /** The format that 0.1.0 wrote. Its bytes are alike, but a change of term in it means more: see {@link Ledger}. */
    public static final int FORMAT_0_1_0 = 4;

    private static final int FORMAT = 6;
    private static final Codec<Envelope> CODEC = Codec.of(Envelope.class);

    /** An entry, unpacked and ready for the ledger. */
    public record Opened(int format, long index, long term, long wallMicros, List<Proposal> proposals, int bytes) {
        public Opened(long index, long term, long wallMicros, List<Proposal> proposals, int bytes) {
            this(FORMAT, index, term, wallMicros, proposals, bytes);
        }

        /** Empty in the formats before 6. */
        Optional<Proposal.Uptime> uptime() {
            return !proposals.isEmpty() && proposals.getLast() instanceof Proposal.Uptime uptime
                    ? Optional.of(uptime)
                    : Optional.empty();
        }
    }

    public Envelope {
        Invariant.check(
                format >= FORMAT_0_1_0 && format <= FORMAT, "the log's format is one that this release reads", format);
    }

    public static byte[] seal(long wallMicros, List<byte[]> proposals) {
        return CODEC.encode(new Envelope(FORMAT, wallMicros, proposals));
    }

    public static Opened open(ReplicatedLog.Entry entry) {
        var envelope = CODEC.decode(entry.bytes());
        var proposals = new ArrayList<Proposal>(envelope.proposals.size());
        envelope.proposals.forEach(proposal -> proposals.add(Proposal.CODEC.decode(proposal)));
        return new Opened(
                envelope.format, entry.index(), entry.term(), envelope.wallMicros, proposals, entry.bytes().length);
    }
}
