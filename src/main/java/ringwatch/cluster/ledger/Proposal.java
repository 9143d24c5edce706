package ringwatch.cluster.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Since;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.legacy.Proviso;
import ringwatch.cluster.legacy.Wishes;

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

    /** Written only by 0.1.0, whose leader kept the deadlines: each verdict is in time unless an expiry came first. */
    record Verdicts(int checker, List<Verdict> verdicts) implements Proposal {
        Judged asVouched() {
            var outcomes = new Outcomes.Writer(_ -> Outcomes.ANY_SHARD);
            verdicts.forEach(verdict -> outcomes.add(Outcomes.Kind.VOUCHED, verdict));
            return outcomes.take();
        }
    }

    /** Written only by 0.1.0: what is still undecided in these batches times out. */
    record Expired(List<BatchId> batches) implements Proposal {}

    /** The next placement. It counts only if its version follows the current one. */
    record Place(Placement placement) implements Proposal {}

    /** Three disks hold every shard through this index, so the log may forget up to it. */
    record Trim(long throughIndex) implements Proposal {}

    /** How checks ended, as {@link Outcomes}. For each position the first in the log gives the row, and the first with each reason its alert. */
    record Judged(byte[] packed) implements Proposal {}

    /** The leader's backstop for owners that are gone: what is still undecided through this position times out. */
    record Overdue(long through) implements Proposal {}

    /** Batches that hold only live transfers, or nothing, as {@link LiveBatches}. Each counts only as its sender's next. */
    record Transfers(byte[] packed) implements Proposal {
        public static final long NO_LOOK_UP = Long.MAX_VALUE;

        /** The log calls no younger batch stale. It is part of the format. */
        static final long LIFE_MICROS = 5_000_000;

        public Transfers(BatchId id, List<Transfer> transfers) {
            this(id, transfers, NO_LOOK_UP);
        }

        /** From format 5. It saves nothing if {@link RecentUuids} has forgotten an id that came after the look-up. */
        public Transfers(BatchId id, List<Transfer> transfers, long lookedUpAt) {
            this(LiveBatches.pack(id, transfers, lookedUpAt));
        }
    }

    /**
     * Ends each entry since format 3: the leader's monotonic clock, which can be compared only within a term.
     *
     * @param isServing every shard has a copy that is ready, as far as the leader knows
     * @param agreement on the entry's time of day
     */
    record Uptime(long micros, boolean isServing, @Since(4) Agreement agreement) implements Proposal {
        /** As earlier releases wrote it. */
        Uptime(long micros, boolean isServing) {
            this(micros, isServing, Agreement.UNCHECKED);
        }
    }

    /** Written only in format 3, in place of {@link Amended}. Earlier ones have the batch alone. */
    record Provided(Batch batch, Proviso proviso) implements Proposal {}

    /** Written only in format 3. It takes a batch's place in its sender's order, and saves nothing. */
    record Turn(BatchId id, long ticket, Wishes wishes) implements Proposal {}

    /** Written only in format 4. An operator lets stamps that stand ahead go on from the agreed time. It counts only while this is the last stamp. */
    @Since(4)
    record ResetStamps(long lastStampMicros) implements Proposal {}

    /** A batch that counts only while its permit and its precondition hold. */
    @Since(4)
    record Amended(Batch batch, Permit permit, Precondition precondition) implements Proposal {}

    /**
     * An operator's change of the members, or the start of a backup. Neither may be refused for lack of room, as a batch is.
     *
     * @param placement with one it counts only as a {@link Place} does, and without one only once for its backup or operation
     * @param tokenHash null for the token of the cluster's folder
     */
    @Since(4)
    record Ordered(
            Event event,
            @Nullable Placement placement,
            @Nullable String tokenHash) implements Proposal {}

    /** News of an archive or a backup. */
    @Since(4)
    record Archival(Archives.Note note) implements Proposal {}

    /** A nearly full cluster forgets the edges through a position, as far as its retention allows. It counts only if the last such step ended at {@code after}. */
    @Since(4)
    record MakeRoom(long after, long through) implements Proposal {}
}
