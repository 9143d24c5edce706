package ringwatch.serve.archive;

import java.util.List;
import ringwatch.base.model.Member;
import ringwatch.base.model.Since;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.ledger.Archives;
import ringwatch.cluster.log.ReplicatedLog;

/** A node's answer to a {@link Request}. Add new kinds at the end. */
public sealed interface Answer {
    Sealed<Answer> SEALED = new Sealed<>(Answer.class, 1);

    /** Another node may answer, or this one later. */
    record Unavailable(String cause) implements Answer {}

    record OtherCluster(String id) implements Answer {}

    /**
     * Some entries from the node's own seat, and what its ledger said just before.
     *
     * @param isFull more may be waiting
     */
    record Page(
            List<ReplicatedLog.Entry> entries,
            boolean isFull,
            long ledgerIndex,
            long trimmedThrough,
            List<Integer> seats,
            int leader)
            implements Answer {}

    /** A parcel's file, which the node has not checked. */
    record Contents(byte[] sealed) implements Answer {}

    /** The node lacks the file. It is open if the ledger, as of its index, counts on it. */
    record NoParcel(boolean isOpen, long ledgerIndex, long trimmedThrough) implements Answer {}

    /** As of a moment after the request came. */
    record Standing(
            Archives.State archives,
            List<Member> members,
            @Since(5) int format) implements Answer {}
}
