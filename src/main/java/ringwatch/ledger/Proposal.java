package ringwatch.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.model.Chunk;
import ringwatch.model.Event;
import ringwatch.wire.Codec;

/** What a node can ask the log to record. Recording one twice changes nothing. Add new kinds at the end. */
public sealed interface Proposal {
    Codec<Proposal> CODEC = Codec.of(Proposal.class);

    /** Events to save. It counts only as its sender's next batch, and if it is a chunk, only the first time. */
    record Batch(BatchId id, @Nullable Chunk chunk, Events events) implements Proposal {
        public Batch(BatchId id, @Nullable Chunk chunk, List<Event> events) {
            this(id, chunk, chunk == null ? new Events.Plain(events) : Events.packed(events));
        }
    }

    /** The committed notice: for every shard, some copy holds everything through a position. It lists the void positions above {@code from}. */
    record Notice(long from, long through, long[] voids) implements Proposal {}

    /** Checks that a node has finished. The first for a position wins. */
    record Verdicts(int checker, List<Verdict> verdicts) implements Proposal {}

    /** Batches whose time is up: what is still undecided in them is decided as a timeout. */
    record Expired(List<BatchId> batches) implements Proposal {}

    /** The next placement. It counts only if its version follows the current one. */
    record Place(Placement placement) implements Proposal {}

    /** Three disks hold every shard through this index, so the log may forget up to it. */
    record Trim(long throughIndex) implements Proposal {}
}
