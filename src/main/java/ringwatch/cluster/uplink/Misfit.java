package ringwatch.cluster.uplink;

import com.esotericsoftware.kryo.io.Input;
import java.util.Optional;
import ringwatch.base.wire.FormatTag;
import ringwatch.base.wire.Formats;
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

    public static Optional<Misfit> of(byte[] proposal, int formatInForce) {
        if (formatOf(proposal) > Math.max(formatInForce, Formats.WRITTEN.oldest())) {
            return Optional.of(TOO_NEW);
        }
        return proposal.length > MAX_BYTES ? Optional.of(TOO_LARGE) : Optional.empty();
    }

    private static int formatOf(byte[] proposal) {
        return FormatTag.pass(new Input(proposal));
    }
}
