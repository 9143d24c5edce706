package ringwatch.ledger;

import java.util.List;
import ringwatch.log.ReplicatedLog;
import ringwatch.model.Invariant;
import ringwatch.wire.Codec;

/** One entry of the log as the leader writes it. The proposals stay packed, so the leader does no work for each event. */
public record Envelope(int format, long wallMicros, List<byte[]> proposals) {
    private static final int FORMAT = 4;
    private static final Codec<Envelope> CODEC = Codec.of(Envelope.class);

    /** An entry, unpacked and ready for the ledger. */
    public record Opened(long index, long term, long wallMicros, List<Proposal> proposals, int bytes) {}

    public Envelope {
        Invariant.check(format == FORMAT, "the log's format is one that this release reads", format);
    }

    public static byte[] seal(long wallMicros, List<byte[]> proposals) {
        return CODEC.encode(new Envelope(FORMAT, wallMicros, proposals));
    }

    public static Opened open(ReplicatedLog.Entry entry) {
        var envelope = CODEC.decode(entry.bytes());
        var proposals = envelope.proposals.stream().map(Proposal.CODEC::decode).toList();
        return new Opened(entry.index(), entry.term(), envelope.wallMicros, proposals, entry.bytes().length);
    }
}
