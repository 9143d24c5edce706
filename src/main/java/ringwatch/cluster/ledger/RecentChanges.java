package ringwatch.cluster.ledger;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;

/**
 * The {@link Traces} of the last minute's changes, to tell whether another would undo one of them.
 *
 * <p>Rows and all else, imported or not, are kept in four lanes, so that no flood of one sort hides the others. After an upgrade,
 * nodes differ in what they know of the changes before it. So the log never asks about those.
 */
public final class RecentChanges {
    static final long KEPT_MICROS = 60_000_000;

    /** In each lane. */
    static final int KEPT_TRACES = 1 << 18;

    private static final int ROWS = 0;
    private static final int OTHERS = 1;
    private static final int IMPORTED = 2;

    /** The source of what is no chunk. */
    private static final long NO_FILE = 0;

    /** From the least to the most against a change. */
    public enum Finding {
        CLEAR,
        TOO_LONG_AGO,
        CONTRADICTED
    }

    private final List<Lane> lanes =
            IntStream.range(0, 2 * IMPORTED).mapToObj(Lane::new).toList();

    RecentChanges(List<Saved> kept) {
        for (var saved : kept) {
            if (saved.event() instanceof Event.Traced traced) {
                lanes.get(traced.lane()).add(traced);
            }
        }
    }

    /**
     * Whether a batch above a position contradicts these events. A chunk is not held against those of its own file, which import orders itself.
     *
     * @param own the last positions of batches that do not count
     */
    public Finding against(Events events, @Nullable Chunk chunk, long since, Set<Long> own) {
        long source = sourceOf(chunk);
        return lanes.stream().noneMatch(lane -> lane.hasOthersAbove(since, source))
                ? Finding.CLEAR
                : against(Traces.of(events), source, since, own);
    }

    /** False also if it was read too long ago to tell. */
    boolean isUntouched(Name subject, long since) {
        return against(Traces.untouched(subject), NO_FILE, since, Set.of()) == Finding.CLEAR;
    }

    void note(Events events, @Nullable Chunk chunk, long lastPosition) {
        var traces = Traces.of(events);
        int first = chunk == null ? 0 : IMPORTED;
        lanes.get(first + ROWS).add(traces.rows, sourceOf(chunk), lastPosition);
        lanes.get(first + OTHERS).add(traces.others, sourceOf(chunk), lastPosition);
    }

    void forgetThrough(LongSupplier position) {
        for (var lane : lanes) {
            while (!lane.batches.isEmpty() && lane.batches.getFirst().through() <= position.getAsLong()) {
                lane.forgetOldest();
            }
        }
    }

    /** They are no saved events, and so have no position. */
    Stream<Saved> state() {
        return lanes.stream().flatMap(Lane::state).map(traced -> new Saved(0, traced));
    }

    private static long sourceOf(@Nullable Chunk chunk) {
        return chunk == null ? NO_FILE : Traces.sourceOf(chunk);
    }

    private Finding against(Traces traces, long source, long since, Set<Long> own) {
        return Collections.max(lanes.stream()
                .map(lane ->
                        lane.against(lane.number % IMPORTED == ROWS ? traces.rows : traces.others, source, since, own))
                .toList());
    }

    private static final class Lane {
        private final int number;
        private final ArrayDeque<Event.Traced> batches = new ArrayDeque<>();

        /** The last forgotten batch of each of the last two sources, with no traces. So no file's own flood counts against it. */
        private final ArrayDeque<Event.Traced> forgotten = new ArrayDeque<>();

        private int count;

        Lane(int number) {
            this.number = number;
        }

        boolean hasOthersAbove(long since, long source) {
            return othersAbove(batches, since, source).findAny().isPresent() || hasForgottenOthersAbove(since, source);
        }

        private boolean hasForgottenOthersAbove(long since, long source) {
            return othersAbove(forgotten, since, source).findAny().isPresent();
        }

        private static Stream<Event.Traced> othersAbove(Deque<Event.Traced> batches, long since, long source) {
            return batches.reversed().stream()
                    .takeWhile(batch -> batch.through() > since)
                    .filter(batch -> source == NO_FILE || batch.source() != source);
        }

        void add(LongArrayList traces, long source, long through) {
            if (!traces.isEmpty()) {
                add(new Event.Traced(number, source, through, traces.toLongArray()));
            }
        }

        void add(Event.Traced batch) {
            if (batch.traces().length == 0) {
                forgotten.add(batch);
                return;
            }
            batches.add(batch);
            count += batch.traces().length / Traces.WIDTH;
            while (count > KEPT_TRACES) {
                forgetOldest();
            }
        }

        void forgetOldest() {
            var oldest = batches.remove();
            count -= oldest.traces().length / Traces.WIDTH;
            forgotten.removeIf(batch -> batch.source() == oldest.source());
            forgotten.add(new Event.Traced(number, oldest.source(), oldest.through(), new long[0]));
            if (forgotten.size() > 2) {
                forgotten.remove();
            }
        }

        Finding against(LongArrayList traces, long source, long since, Set<Long> own) {
            if (!hasOthersAbove(since, source)) {
                return Finding.CLEAR;
            }
            var wishes = Traces.wishes(traces);
            if (wishes.isEmpty()) {
                return Finding.CLEAR;
            }
            for (var batch : othersAbove(batches, since, source).toList()) {
                long[] saved = own.contains(batch.through()) ? new long[0] : batch.traces();
                for (int i = 0; i < saved.length; i += Traces.WIDTH) {
                    if (batch.through() - saved[i + 2] > since
                            && wishes.getOrDefault(saved[i], saved[i + 1]) != saved[i + 1]) {
                        return Finding.CONTRADICTED;
                    }
                }
            }
            return hasForgottenOthersAbove(since, source) ? Finding.TOO_LONG_AGO : Finding.CLEAR;
        }

        Stream<Event.Traced> state() {
            return Stream.concat(forgotten.stream(), batches.stream());
        }
    }
}
