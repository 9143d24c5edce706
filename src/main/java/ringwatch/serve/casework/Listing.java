package ringwatch.serve.casework;

import java.util.List;

/**
 * The start of a queue.
 *
 * @param complete false if more items follow, or if the search reached its bound, so that some may be missing
 */
public record Listing<T>(List<T> items, boolean complete) {
    /** To tell whether more follow, gather one more than this. */
    Listing<T> first(int limit) {
        return items.size() <= limit ? this : new Listing<>(items.subList(0, limit), false);
    }
}
