package ringwatch.cluster.ledger;

import java.util.List;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.Aging.Mark;
import ringwatch.cluster.ledger.Aging.Progress;

/**
 * Dates imported history back on the clock of {@link Aging}, by how old its own times were when it was saved. A cutoff is a position,
 * so each chunk gets the date of the newest transfer in it or before it.
 */
final class HistoryDates {
    private static final long BEFORE_ALL_MICROS = -2 * Transfer.MAX_TIME_MICROS;

    /**
     * @param newestMicros the date of the newest transfer so far
     * @param wallAheadMicros the wall clock less the other, when three members last agreed on it. An old value makes history younger
     */
    record State(long newestMicros, long wallAheadMicros, List<Mark> marks) {}

    private final Marks marks;
    private long newestMicros;
    private long wallAheadMicros;

    HistoryDates(State state) {
        newestMicros = state.newestMicros;
        wallAheadMicros = state.wallAheadMicros;
        marks = new Marks(state.marks);
    }

    /** For a ledger without transfers. */
    HistoryDates() {
        this(new State(BEFORE_ALL_MICROS, 0, List.of(new Mark(BEFORE_ALL_MICROS, Progress.NONE))));
    }

    void onAgreedTime(long wallMicros, long clockMicros) {
        wallAheadMicros = wallMicros - clockMicros;
    }

    /** By the time that was last agreed, so never ahead of the true one. */
    long wallAt(long clockMicros) {
        return clockMicros + wallAheadMicros;
    }

    /** For a transfer that ages from now, whatever its time. */
    void onUndated(long clockMicros) {
        newestMicros = clockMicros;
    }

    void onChunk(long lastPosition, long newestTimeMicros, long clockMicros) {
        newestMicros = Math.clamp(newestTimeMicros - wallAheadMicros, newestMicros, clockMicros);
        var mark = new Mark(newestMicros, new Progress(lastPosition, 0, 0));
        if (newestMicros == marks.last().clockMicros()) {
            marks.replaceLast(mark);
        } else {
            marks.add(mark, clockMicros);
        }
    }

    /** No transfer through this position is dated later. */
    long positionAt(long clockMicros) {
        return marks.at(clockMicros).position();
    }

    State state() {
        return new State(newestMicros, wallAheadMicros, marks.all());
    }
}
