package ringwatch.cluster.ledger;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
     * Whether a batch above a position contradicts these events. A chunk is not held against other chunks, which import orders itself.
     *
     * @param own the last positions of batches that do not count
     */
    public Finding against(Events events, boolean isChunk, long since, Set<Long> own) {
        var relevant = lanes.subList(0, isChunk ? IMPORTED : lanes.size());
        return relevant.stream().allMatch(lane -> lane.lastPosition() <= since)
                ? Finding.CLEAR
                : against(Traces.of(events), relevant, since, own);
    }

    /** False also if it was read too long ago to tell. */
    boolean isUntouched(Name subject, long since) {
        return against(Traces.untouched(subject), lanes, since, Set.of()) == Finding.CLEAR;
    }

    void note(Events events, boolean isChunk, long lastPosition) {
        var traces = Traces.of(events);
        int first = isChunk ? IMPORTED : 0;
        lanes.get(first + ROWS).add(traces.rows, lastPosition);
        lanes.get(first + OTHERS).add(traces.others, lastPosition);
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

    private static Finding against(Traces traces, List<Lane> lanes, long since, Set<Long> own) {
        return Collections.max(lanes.stream()
                .map(lane -> lane.against(lane.number % IMPORTED == ROWS ? traces.rows : traces.others, since, own))
                .toList());
    }

    private static final class Lane {
        private final int number;
        private final ArrayDeque<Event.Traced> batches = new ArrayDeque<>();
        private long forgottenThrough;
        private int count;

        Lane(int number) {
            this.number = number;
        }

        long lastPosition() {
            return batches.isEmpty() ? forgottenThrough : batches.getLast().through();
        }

        void add(LongArrayList traces, long through) {
            if (!traces.isEmpty()) {
                add(new Event.Traced(number, through, traces.toLongArray()));
            }
        }

        void add(Event.Traced batch) {
            if (batch.traces().length == 0) {
                forgottenThrough = batch.through();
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
            forgottenThrough = oldest.through();
        }

        Finding against(LongArrayList traces, long since, Set<Long> own) {
            if (lastPosition() <= since) {
                return Finding.CLEAR;
            }
            var wishes = Traces.wishes(traces);
            if (wishes.isEmpty()) {
                return Finding.CLEAR;
            }
            for (var batch : batches.reversed()) {
                if (batch.through() <= since) {
                    break;
                }
                long[] saved = own.contains(batch.through()) ? new long[0] : batch.traces();
                for (int i = 0; i < saved.length; i += Traces.WIDTH) {
                    if (batch.through() - saved[i + 2] > since
                            && wishes.getOrDefault(saved[i], saved[i + 1]) != saved[i + 1]) {
                        return Finding.CONTRADICTED;
                    }
                }
            }
            return forgottenThrough > since ? Finding.TOO_LONG_AGO : Finding.CLEAR;
        }

        /** What is forgotten stands first, as a batch with no traces. */
        Stream<Event.Traced> state() {
            var forgotten = Stream.of(new Event.Traced(number, forgottenThrough, new long[0]));
            return Stream.concat(forgotten.filter(_ -> forgottenThrough > 0), batches.stream());
        }
    }
}
