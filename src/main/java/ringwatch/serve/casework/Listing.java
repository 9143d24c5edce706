package ringwatch.serve.casework;

import java.util.List;

/**
 * The start of a queue.
 *
 * @param complete false if the search reached its bound first, so that items which belong here may be missing
 */
public record Listing<T>(List<T> items, boolean complete) {}
