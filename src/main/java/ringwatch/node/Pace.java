package ringwatch.node;

import ringwatch.base.loop.Nanos;
import ringwatch.base.loop.Rhythm;

/**
 * How often a busy node reads requests and speaks to the leader, and a leader appends. A turn, a message or an entry costs about
 * the same whatever it holds, so longer gaps trade latency for processor time.
 *
 * @param entriesUnderWay how many entries may be on their way into the log at once
 */
public record Pace(Rhythm requests, Rhythm uplink, Rhythm entries, int entriesUnderWay) {
    private static final long BEAT_NANOS = Nanos.millis(6);

    /** An entry costs the leader about half its gap in CPU. Closer entries only queue behind each other. */
    public static final Pace PROMPT = new Pace(gap(2), gap(2), gap(3), 3);

    /** For a node with cores to spare, where an entry need not wait for a slow trip of those before it. */
    public static final Pace EAGER = new Pace(PROMPT.requests, PROMPT.uplink, PROMPT.entries, 6);

    /** For a node with under two cores, where the log would otherwise take those that the checks need. */
    public static final Pace THRIFTY = new Pace(PROMPT.requests, gap(6), gap(10), 1);

    /**
     * For a cluster on one machine. Each step comes just before the next one, so a transfer waits once where it would wait three
     * times, and half as many entries are as quick. The second turn for requests in each beat sends the entry's answers.
     */
    public static final Pace IN_STEP = new Pace(
            Rhythm.beat(BEAT_NANOS / 2, Nanos.micros(1200)),
            Rhythm.beat(BEAT_NANOS, Nanos.micros(700)),
            Rhythm.beat(BEAT_NANOS, 0),
            EAGER.entriesUnderWay);

    private static Rhythm gap(long millis) {
        return Rhythm.gap(Nanos.millis(millis));
    }
}
