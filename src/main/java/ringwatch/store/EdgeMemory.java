package ringwatch.store;

/**
 * What a store's runs take of the memory for edges.
 *
 * @param wholeBytes of the runs that are in memory
 * @param summaryBytes of the directories and summaries of the others
 * @param cacheBytes for the others' most used blocks
 * @param coldBytes the size of the others' files
 * @param diskReads how often since the start a list was read from those files
 */
public record EdgeMemory(long wholeBytes, long summaryBytes, long cacheBytes, long coldBytes, long diskReads) {}
