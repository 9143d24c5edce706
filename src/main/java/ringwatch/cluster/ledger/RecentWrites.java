package ringwatch.cluster.ledger;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Precondition;

/**
 * The {@link WriteSet} of each batch of the last minute. That is enough, because a precondition is read just before its batch is
 * offered. Rows and all else, imported or not, are kept in four lanes, so that no flood of one sort hides the others.
 * Chunks that hold only accounts, or only identifiers, have a further lane each. Files of both kinds can then load side by side.
 *
 * <p>The bounds decide which batches are saved, so they are part of the format.
 */
public final class RecentWrites {
    static final long KEPT_MICROS = 60_000_000;

    /** In each lane. */
    static final int KEPT_WRITES = 1 << 18;

    private static final int ROWS = 0;
    private static final int OTHERS = 1;
    private static final int IMPORTED = 2;
    private static final int ACCOUNTS = 4;
    private static final int IDENTIFIERS = 5;
    private static final int LANES = 6;

    /** The source of what is no chunk. */
    private static final long NO_FILE = 0;

    /**
     * One lane's part of a batch's write set.
     *
     * @param through the batch's last position
     * @param writes none once it is forgotten
     */
    public record Batch(int lane, long source, long through, long[] writes) {}

    /** A batch in its lane. The hashes of an import's rows are worked out only if someone asks, as hardly anyone does. */
    private record Kept(long source, long through, int count, Supplier<long[]> writes) {}

    private final List<Lane> lanes =
            IntStream.range(0, LANES).mapToObj(Lane::new).toList();

    RecentWrites(List<Batch> state) {
        state.forEach(batch -> lanes.get(batch.lane)
                .add(new Kept(batch.source, batch.through, batch.writes.length / WriteSet.WIDTH, batch::writes)));
    }

    /** A chunk is not held against those of its own file, which import orders itself. */
    boolean allow(Precondition precondition, Events events, @Nullable Chunk chunk) {
        long source = sourceOf(chunk);
        long readAt = precondition.readAt();
        WriteSet claims = null;
        for (var lane : lanes) {
            if (lane.mayConcern(events, precondition) && lane.hasOthersAbove(readAt, source)) {
                claims = claims != null ? claims : WriteSet.claimsOf(events, precondition.reads());
                if (!lane.allows(lane.holdsRows() ? claims.rows() : claims.others, source, readAt)) {
                    return false;
                }
            }
        }
        return true;
    }

    void note(WriteSet writes, @Nullable Chunk chunk, long lastPosition) {
        int first = chunk == null ? 0 : IMPORTED;
        int ofRows = chunk == null ? ROWS : laneOfChunk(writes.columns());
        lanes.get(ofRows).add(writes.rowCount(), writes::rowWrites, sourceOf(chunk), lastPosition);
        lanes.get(first + OTHERS)
                .add(writes.others.size() / WriteSet.WIDTH, writes::otherWrites, sourceOf(chunk), lastPosition);
    }

    void forgetThrough(LongSupplier position) {
        for (var lane : lanes) {
            while (!lane.batches.isEmpty() && lane.batches.getFirst().through <= position.getAsLong()) {
                lane.forgetOldest();
            }
        }
    }

    List<Batch> state() {
        return lanes.stream().flatMap(Lane::state).toList();
    }

    private static int laneOfChunk(@Nullable Events rows) {
        return rows instanceof Events.Accounts
                ? ACCOUNTS
                : rows instanceof Events.Identifiers ? IDENTIFIERS : IMPORTED + ROWS;
    }

    private static long sourceOf(@Nullable Chunk chunk) {
        return chunk == null ? NO_FILE : WriteSet.sourceOf(chunk);
    }

    private static final class Lane {
        private final int number;
        private final ArrayDeque<Kept> batches = new ArrayDeque<>();

        /** The last forgotten batch of each of the last two sources. So no file's own flood counts against it. */
        private final ArrayDeque<Kept> forgotten = new ArrayDeque<>();

        private int count;

        Lane(int number) {
            this.number = number;
        }

        boolean holdsRows() {
            return number != OTHERS && number != IMPORTED + OTHERS;
        }

        /** False only if nothing that is ever here can conflict with the events, which then need no hashing. */
        boolean mayConcern(Events events, Precondition precondition) {
            return !(events instanceof ReferenceRows && precondition.reads().isEmpty())
                    || (holdsRows() && (number < ACCOUNTS || number == laneOfChunk(events)));
        }

        boolean hasOthersAbove(long position, long source) {
            return !othersAbove(batches, position, source).isEmpty() || hasForgottenOthersAbove(position, source);
        }

        private boolean hasForgottenOthersAbove(long position, long source) {
            return !othersAbove(forgotten, position, source).isEmpty();
        }

        private static List<Kept> othersAbove(ArrayDeque<Kept> batches, long position, long source) {
            var others = new ArrayList<Kept>();
            for (var batch : batches.reversed()) {
                if (batch.through <= position) {
                    break;
                } else if (source == NO_FILE || batch.source != source) {
                    others.add(batch);
                }
            }
            return others;
        }

        void add(int writes, Supplier<long[]> hashes, long source, long through) {
            if (writes > 0) {
                add(new Kept(source, through, writes, hashes));
            }
        }

        void add(Kept batch) {
            if (batch.count == 0) {
                forgotten.add(batch);
                return;
            }
            batches.add(batch);
            count += batch.count;
            while (count > KEPT_WRITES) {
                forgetOldest();
            }
        }

        void forgetOldest() {
            var oldest = batches.remove();
            count -= oldest.count;
            forgotten.removeIf(batch -> batch.source == oldest.source);
            forgotten.add(new Kept(oldest.source, oldest.through, 0, () -> new long[0]));
            if (forgotten.size() > 2) {
                forgotten.remove();
            }
        }

        boolean allows(LongArrayList claims, long source, long readAt) {
            var wanted = WriteSet.lastValues(claims);
            if (wanted.isEmpty()) {
                return true;
            }
            for (var batch : othersAbove(batches, readAt, source)) {
                long[] saved = batch.writes.get();
                for (int i = 0; i < saved.length; i += WriteSet.WIDTH) {
                    if (batch.through - saved[i + 2] > readAt
                            && wanted.getOrDefault(saved[i], saved[i + 1]) != saved[i + 1]) {
                        return false;
                    }
                }
            }
            return !hasForgottenOthersAbove(readAt, source);
        }

        Stream<Batch> state() {
            return Stream.concat(forgotten.stream(), batches.stream())
                    .map(batch -> new Batch(number, batch.source, batch.through, batch.writes.get()));
        }
    }
}
