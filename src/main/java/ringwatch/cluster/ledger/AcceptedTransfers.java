package ringwatch.cluster.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Gathers and stamps those of one proposal's live transfers that count. It makes no object for a batch or a transfer. */
final class AcceptedTransfers {
    /** Few are smaller, so lists that are sized by it seldom grow. */
    private static final int SMALL_TRANSFER_BYTES = 52;

    private final byte[] packed;
    private final long lastPosition;
    private final Stamps stamps;
    private final Ending ending;
    private final Stamps.@Nullable Refusal unstamped;
    private final LongArrayList senders = new LongArrayList();
    private final LongArrayList sequences = new LongArrayList();
    private final IntArrayList sizes = new IntArrayList();
    private final IntArrayList offsets;
    private final LongArrayList times;

    /** They get the positions after {@code lastPosition}. */
    AcceptedTransfers(byte[] packed, long lastPosition, Stamps stamps, Ending ending) {
        this.packed = packed;
        this.lastPosition = lastPosition;
        this.stamps = stamps;
        this.ending = ending;
        unstamped = stamps.refusal();
        offsets = new IntArrayList(packed.length / SMALL_TRANSFER_BYTES);
        times = new LongArrayList(packed.length / SMALL_TRANSFER_BYTES);
    }

    /** Reads to the end of the batch, whether it counts or not. One that is too late counts as empty. */
    void read(LiveBatches batch, boolean counts, boolean isInTime) {
        int before = offsets.size();
        for (int i = 0; i < batch.size; i++) {
            int offset = batch.passTransfer();
            if (counts
                    && isInTime
                    && (unstamped == null || !batch.needsStamp)
                    && ending.admitsAfter(lastPosition + offsets.size())) {
                offsets.add(offset);
                times.add(batch.needsStamp ? stamps.next() : 0);
            }
        }
        if (counts) {
            senders.add(batch.sender);
            sequences.add(batch.sequence);
            sizes.add(offsets.size() - before);
        }
    }

    Events.Live transfers() {
        return new Events.Live(packed, offsets.toIntArray(), times.elements());
    }

    Change.Accepted savedAs(SavedEvents events) {
        return new Change.Accepted(
                senders.toLongArray(), sequences.toLongArray(), sizes.toIntArray(), events, unstamped);
    }
}
