package ringwatch.cluster.ledger;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import ringwatch.base.wire.Formats;

/** The format in force, and the position at which each began. Every node learns both from the log, and a backup carries them along. */
public final class FormatHistory {
    /** The first whose beginning is kept. */
    private static final int FIRST = 3;

    /** Its rules apply the entries of all earlier formats too. That must never change, whatever a release writes. */
    private static final int OLDEST_RULES = 4;

    private final LongArrayList savedBefore;

    FormatHistory(LedgerState state) {
        Formats.requireKnown(formatOf(state), "The cluster");
        savedBefore = new LongArrayList(state.savedBeforeFormats());
        state.seen()
                .madeUpFiles()
                .forEach(file -> file.savedBeforeFormat3(state.lastPosition()).ifPresent(savedBefore::add));
    }

    /** Nothing that was stored up to this state is of a later format. */
    public static int formatOf(LedgerState state) {
        return Math.max(FIRST, FIRST - 1 + state.savedBeforeFormats().length);
    }

    /** The newest format in which this state may be stored, so that a node can still go back to its last release, if that could hold it. */
    public static int toStore(LedgerState state) {
        int least = state.decisions().sharesPolicies() ? SharedPolicies.FORMAT : Formats.WRITTEN.oldest();
        return Math.max(new FormatHistory(state).inForce(), least);
    }

    /** The last position that was saved before a format came into force, or -1 if it has not yet. It must be 3 or later. */
    public static long beginningOf(int format, LedgerState state) {
        return new FormatHistory(state).savedBefore(format, -1);
    }

    /** Whether a release of format 1 or 2 made the last entry in the state. */
    public static boolean isBeforeFormat3(LedgerState state) {
        return new FormatHistory(state).reached() < FIRST;
    }

    /** The state of a cluster that is created in a format. */
    static long[] beginningIn(int format) {
        return new long[Math.max(0, format - FIRST + 1)];
    }

    /** The format never falls. */
    void reach(int format, long lastPosition) {
        while (reached() < format) {
            savedBefore.add(lastPosition);
        }
    }

    /** The format by whose rules the last entry was applied. */
    int inForce() {
        return Math.max(reached(), OLDEST_RULES);
    }

    long savedBefore(int format, long lastPosition) {
        return format > reached() ? lastPosition : savedBefore.getLong(format - FIRST);
    }

    long[] state() {
        return savedBefore.toLongArray();
    }

    private int reached() {
        return FIRST - 1 + savedBefore.size();
    }
}
