package ringwatch.check.mule;

/**
 * The sizes at which the check changes its method. None affects a verdict.
 *
 * @param busyEdges an account with more edges is not scanned for each check: its neighbours are kept
 * @param keptEdges of all busy accounts together. One that finds no room is scanned for each check
 * @param hubEdges the neighbours of a mule with more edges enter the filter by key alone
 * @param foreseenEdges of all the hubs that are read ahead of any flag. With 0, no crowd of either kind is
 * @param crowdHolders an identifier with more holders is wide, and they are kept apart as a crowd
 * @param pageEdges the most edges in one step of long work
 * @param waveReads the most reads that one stage of a filter has under way
 * @param lateness how many positions a filter reaches back before the first that it is needed for
 * @param staleSlack so much waste is never worth building a new filter
 * @param idleNotices a replaced filter or a kept account may go once no check has needed it for this many notices
 * @param misledQuestions a search that has asked more starts again if a fresher filter is to be had
 * @param chunkBits a chunk of a tape is full at 2 to this power of bytes
 */
record Limits(
        int busyEdges,
        long keptEdges,
        int hubEdges,
        long foreseenEdges,
        int crowdHolders,
        int pageEdges,
        int waveReads,
        long lateness,
        long staleSlack,
        int idleNotices,
        int misledQuestions,
        int chunkBits) {
    static final Limits DEFAULT = foreseeing(32_000_000);

    static Limits foreseeing(long edges) {
        return new Limits(512, 6_000_000, 20_000, edges, 512, 16_384, 512, 1_000_000, 2_000, 2_000, 2_048, 20);
    }
}
