package ringwatch.base.model;

/**
 * What is forgotten from some position on. Every number only rises.
 *
 * @param since the position of the event that set it, or 0 if nothing is forgotten
 * @param edges transfers through this position are no legs and no steps
 * @param records transfers through this position cannot be read, and their ids are free. It is never above {@code edges}
 * @param rows so many rows are gone from the start of their feed, as are {@code alerts} from theirs
 * @param generation the part of the table of ids that new ones go to. Only it and the one before hold ids that are kept
 * @param generationSince the position at which that generation began
 * @param alertsAbout no forgotten alert names a transfer above this position. It is above {@code records} while an unfinished
 *     check keeps transfers past their time
 */
public record Cutoff(
        long since,
        long edges,
        long records,
        long rows,
        long alerts,
        int generation,
        long generationSince,
        @Since(5) long alertsAbout) {
    public static final Cutoff NONE = new Cutoff(0, 0, 0, 0, 0, 0, 0);

    public Cutoff(long since, long edges, long records, long rows, long alerts, int generation, long generationSince) {
        this(since, edges, records, rows, alerts, generation, generationSince, 0);
    }

    public Cutoff orEarlier(Cutoff other) {
        return since <= other.since ? this : other;
    }
}
