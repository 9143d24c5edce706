package ringwatch.pipeline.write;

import ringwatch.store.Compaction;

/**
 * Says at each checkpoint how soon the facts are to be compacted. The copies of a shard flush alike, so left alone they would all
 * compact in the same minute. A compaction outlasts a turn between checkpoints, and so has longer turns.
 */
final class CompactionTurns {
    /** About as many flushes as are best merged at once. */
    private static final int CHECKPOINTS_PER_PERIOD = 15;

    /** So many events between two checkpoints that are not live transfers. */
    private static final long IMPORT_EVENTS = 50_000;

    /** The first checkpoint of a start has nothing to compare with. */
    private long otherEvents = Long.MAX_VALUE;

    private boolean wasImporting;

    /**
     * An import cannot wait for turns, and what it leaves is merged at once, before the traffic comes.
     *
     * @param turns those between checkpoints
     * @param otherEventsSoFar all but the live transfers
     */
    Compaction next(UpkeepTurns turns, long logMicros, long otherEventsSoFar) {
        boolean isImporting = otherEventsSoFar - otherEvents >= IMPORT_EVENTS;
        boolean hasEnded = wasImporting && !isImporting;
        otherEvents = otherEventsSoFar;
        wasImporting = isImporting;
        if (isImporting) {
            return Compaction.WHEN_DUE;
        }
        var longer = new UpkeepTurns(turns.own(), turns.count(), turns.periodMicros() * CHECKPOINTS_PER_PERIOD);
        return hasEnded || longer.mayBegin(logMicros) ? Compaction.NOW : Compaction.PUT_OFF;
    }
}
