package ringwatch.cluster.uplink;

import com.esotericsoftware.kryo.io.Input;
import java.util.List;
import java.util.Optional;
import ringwatch.base.model.Precondition;
import ringwatch.base.wire.FormatTag;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.ledger.Permit;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.log.ReplicatedLog;

/** Why the log cannot take a proposal. Its sender asks before it numbers a batch, and the leader asks again. */
public enum Misfit {
    TOO_LARGE,

    /** Its format is not in force. In the log, it would stop the nodes that cannot read it for good. */
    TOO_NEW;

    /** The leader adds proposals to an entry while it is smaller than this. */
    public static final int FULL_ENTRY_BYTES = 512 << 10;

    /** It leaves room for a nearly full entry, and half as much again for the lengths and the leader's own proposals. */
    static final int MAX_BYTES = ReplicatedLog.MAX_ENTRY_BYTES - FULL_ENTRY_BYTES * 3 / 2;

    private static final Permit OF_NO_TERM = new Permit(-1, 0, null);

    public static Optional<Misfit> of(byte[] proposal, int formatInForce) {
        if (formatOf(proposal) > formatInForce) {
            return Optional.of(TOO_NEW);
        }
        return proposal.length > MAX_BYTES ? Optional.of(TOO_LARGE) : Optional.empty();
    }

    /**
     * What the log can take for a proposal. Release 0.2.0 numbers batches that do not fit, and no later batch of that sender would
     * count if one were dropped. So an empty one lapses in its place.
     */
    public static Optional<byte[]> fit(byte[] proposal, int formatInForce) {
        if (of(proposal, formatInForce).isEmpty()) {
            return Optional.of(proposal);
        } else if (formatOf(proposal) <= Formats.NEWEST
                && Proposal.CODEC.decode(proposal) instanceof Proposal.Amended unfit) {
            var empty = new Proposal.Batch(unfit.batch().id(), null, List.of());
            return Optional.of(Proposal.CODEC.encode(new Proposal.Amended(empty, OF_NO_TERM, Precondition.NONE)));
        }
        return Optional.empty();
    }

    private static int formatOf(byte[] proposal) {
        return FormatTag.pass(new Input(proposal));
    }
}
