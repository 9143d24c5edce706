package ringwatch.serve.casework;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The start of a queue.
 *
 * @param complete false if more items follow, or if the search reached its bound, so that some may be missing
 * @param next where a queue goes on, or null
 */
public record Listing<T>(
        List<T> items, boolean complete, @Nullable Rank next) {
    public Listing(List<T> items, boolean complete) {
        this(items, complete, null);
    }
}
