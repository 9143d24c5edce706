package ringwatch.tools.bench;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Saved;
import ringwatch.tools.audit.Reasons;
import ringwatch.tools.generate.Leg;
import ringwatch.tools.generate.Meridian;

/**
 * What came back for each turn of a run, in twenty bytes. A cell has one writer, and most are read only once the run has ended.
 */
final class Answers {
    final Meridian meridian;
    final Schedule schedule;

    private final long[] positions;
    private final int[] reasons;
    private final int[] alerted;

    /** One more than {@link #sentMillis}, and negative if it was sent again. */
    private final int[] sent;

    Answers(Meridian meridian, Schedule schedule) {
        this.meridian = meridian;
        this.schedule = schedule;
        positions = new long[schedule.turns()];
        reasons = new int[schedule.turns()];
        alerted = new int[schedule.turns()];
        sent = new int[schedule.turns()];
    }

    void onRow(int turn, long position, int rowReasons) {
        positions[turn] = position;
        reasons[turn] = rowReasons;
    }

    void onEnded(int turn, long sentMillis, boolean wasResent) {
        sent[turn] = Math.toIntExact(wasResent ? -1 - sentMillis : 1 + sentMillis);
    }

    /**
     * The millisecond of the run in which the first attempt left that may have saved a transfer. It is negative until
     * the calling thread can see that its request has ended.
     */
    int sentMillis(int turn) {
        return Math.abs(sent[turn]) - 1;
    }

    boolean wasResent(int turn) {
        return sent[turn] < 0;
    }

    /**
     * For each of these rising positions, the millisecond of the run before which it cannot have been saved. The log saves in order, so
     * that is when the last transfer at or below it was first sent in an attempt that may have saved it.
     */
    long[] notSavedBeforeMillis(long[] risingPositions) {
        var millis = new long[risingPositions.length];
        decided().forEach(turn -> {
            int found = Arrays.binarySearch(risingPositions, positions[turn]);
            int at = found < 0 ? -found - 1 : found;
            if (at < millis.length) {
                millis[at] = Math.max(millis[at], sentMillis(turn));
            }
        });
        Arrays.parallelPrefix(millis, Math::max);
        return millis;
    }

    long dueMillis(int turn) {
        return schedule.dueNanos(turn) / 1_000_000;
    }

    /** Says whether this was the first alert of its kind for the transfer. */
    boolean onAlert(int turn, Reason kind, boolean weak) {
        boolean first = !Reasons.has(alerted[turn], kind);
        alerted[turn] |= Reasons.of(kind, weak);
        return first;
    }

    /** The turns that got a row, without the resends. */
    IntStream decided() {
        return IntStream.range(0, positions.length).filter(turn -> isDecided(turn) && firstSending(turn) == turn);
    }

    boolean isDecided(int turn) {
        return turn >= 0 && positions[turn] != 0;
    }

    int firstSending(int turn) {
        long index = schedule.liveIndex(turn);
        return turn - (int) (index - meridian.firstSending(index));
    }

    long position(int turn) {
        return positions[turn];
    }

    int reasons(int turn) {
        return reasons[turn];
    }

    int alerted(int turn) {
        return alerted[turn];
    }

    /** What this run sent at an index, or else what any other may have. */
    List<Leg> possibleLegs(long liveIndex) {
        return isDecided(schedule.turn(liveIndex))
                ? List.of(meridian.liveLeg(liveIndex))
                : meridian.liveLegsWithAndWithoutEvasion(liveIndex);
    }

    Saved saved(int turn) {
        return new Saved(positions[turn], new Event.Live(meridian.live(schedule.liveIndex(turn))));
    }

    String describe(int turn) {
        return "transfer " + meridian.live(schedule.liveIndex(turn)).id() + " at position " + positions[turn];
    }
}
