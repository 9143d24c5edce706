package ringwatch.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Since;

/**
 * Turns a retention, which is a time, into a cutoff, which is a position. It keeps a clock of the cluster's running time,
 * and marks how far the ledger had come at some moments. Both follow from the log alone.
 */
public final class Aging {
    /** Even an idle cluster has entries closer than this, so a longer gap is an outage. */
    private static final long LONGEST_STEP_MICROS = 2_000_000;

    /** The same for the entries of older releases, which have only a wall clock. A replay must forget what they forgot. */
    private static final long LONGEST_WALL_STEP_MICROS = 120_000_000;

    private static final long MARK_EVERY_MICROS = 250_000;

    /** Marks lie apart by at most this part of their age, which bounds both their number and how late forgetting comes. */
    private static final int PRECISION = 16;

    /** Every transfer through a position had its row and its alerts, of which there were so many in all. */
    public record Progress(long position, long rows, long alerts) {
        static final Progress NONE = new Progress(0, 0, 0);
    }

    /** The ledger had come so far by this time of the clock. */
    public record Mark(long clockMicros, Progress progress) {}

    /**
     * The marks come oldest first.
     *
     * @param leaderMicros the leader's own clock at the last entry
     */
    public record State(
            Retention retention,
            long clockMicros,
            long leaderMicros,
            List<Mark> marks,
            @Since(4) long earlyThrough) {
        static final State FIRST = new State(Retention.KEEP_ALL, 0, 0, List.of(new Mark(0, Progress.NONE)), 0);
    }

    private final List<Mark> marks;
    private Retention retention;
    private long clockMicros;
    private long leaderMicros;
    private volatile long earlyThrough;

    Aging(State state) {
        retention = state.retention;
        clockMicros = state.clockMicros;
        leaderMicros = state.leaderMicros;
        earlyThrough = state.earlyThrough;
        marks = new ArrayList<>(state.marks);
    }

    public Retention retention() {
        return retention;
    }

    /** The cutoff that a retention calls for now, if it is beyond the one in force. It would be saved at {@code position}. */
    public Optional<Cutoff> beyond(Cutoff inForce, Retention wanted, long position) {
        long edges = Math.max(inForce.edges(), progressAtAge(wanted.edgesMicros()).position);
        var old = progressAtAge(wanted.recordsMicros());
        long records = Math.max(inForce.records(), old.position);
        long rows = Math.max(inForce.rows(), old.rows);
        long alerts = Math.max(inForce.alerts(), old.alerts);
        if (edges == inForce.edges()
                && records == inForce.records()
                && rows == inForce.rows()
                && alerts == inForce.alerts()) {
            return Optional.empty();
        }
        // An id that is free again must go to another generation than the one that holds its last use.
        boolean turns = records > inForce.generationSince();
        return Optional.of(new Cutoff(
                position,
                edges,
                records,
                rows,
                alerts,
                inForce.generation() + (turns ? 1 : 0),
                turns ? position : inForce.generationSince()));
    }

    /** Where the last cutoff ended that came early, for want of room, or 0. Any thread may ask. */
    public long earlyThrough() {
        return earlyThrough;
    }

    /** The cutoff to save at {@code position}, if the wish counts. */
    Optional<Cutoff> makeRoom(Cutoff inForce, Proposal.MakeRoom wish, long position) {
        long edges = Math.min(wish.through(), mostToForget());
        if (wish.after() != earlyThrough || edges <= inForce.edges()) {
            return Optional.empty();
        }
        earlyThrough = edges;
        return Optional.of(new Cutoff(
                position,
                edges,
                inForce.records(),
                inForce.rows(),
                inForce.alerts(),
                inForce.generation(),
                inForce.generationSince()));
    }

    /** The position through which edges may be forgotten early. */
    public long mostToForget() {
        return progressAtAge(retention.shortestEdgesMicros()).position;
    }

    long leaderMicros() {
        return leaderMicros;
    }

    void set(Retention next) {
        retention = next;
    }

    /** Before an entry takes effect. Two leaders' clocks cannot be compared, so the time between them does not count. */
    void onEntry(Envelope.Opened entry, boolean hasNewLeader, Supplier<Progress> progress) {
        long before = clockMicros;
        var uptime = entry.uptime();
        long entryMicros = uptime.map(Proposal.Uptime::micros).orElse(entry.wallMicros());
        long longestMicros =
                uptime.map(known -> known.isServing() ? LONGEST_STEP_MICROS : 0).orElse(LONGEST_WALL_STEP_MICROS);
        clockMicros += hasNewLeader ? 0 : Math.clamp(entryMicros - leaderMicros, 0, longestMicros);
        leaderMicros = entryMicros;
        if (clockMicros - marks.getLast().clockMicros >= MARK_EVERY_MICROS) {
            var mark = new Mark(before, progress.get());
            if (!mark.progress.equals(marks.getLast().progress)) {
                marks.add(mark);
                thinOut();
            }
        }
    }

    State state() {
        return new State(retention, clockMicros, leaderMicros, List.copyOf(marks), earlyThrough);
    }

    private void thinOut() {
        for (int i = marks.size() - 2; i > 0; i--) {
            long newer = marks.get(i + 1).clockMicros;
            if (newer - marks.get(i - 1).clockMicros <= (clockMicros - newer) / PRECISION) {
                marks.remove(i);
            }
        }
    }

    /** How far the ledger had come so long ago, or a little earlier. */
    public Progress progressAtAge(long micros) {
        var progress = Progress.NONE;
        for (int i = 0; i < marks.size() && clockMicros - marks.get(i).clockMicros >= micros; i++) {
            progress = marks.get(i).progress;
        }
        return progress;
    }
}
