package ringwatch.base.model;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Where the import of a file began, and which later changes of reference data are its own.
 *
 * @param edges rising. Its own lie above the first and through the second, above the third and through the fourth, and so on.
 *     An odd number leaves the last stretch open
 * @param dialect how the import reads the file, in its own words, if it has said
 */
public record ImportTrail(
        long began, long[] edges, @Nullable String dialect) {
    /** One that calls no change its own. */
    public static ImportTrail from(long began) {
        return new ImportTrail(began, new long[0], null);
    }

    public ImportTrail in(@Nullable String otherDialect) {
        return new ImportTrail(began, edges, otherDialect);
    }

    public boolean isOpen() {
        return edges.length % 2 == 1;
    }

    /** Opens or closes a stretch after this position. */
    public ImportTrail withEdge(long position) {
        var more = Arrays.copyOf(edges, edges.length + 1);
        more[edges.length] = position;
        return new ImportTrail(began, more, dialect);
    }

    /** The highest position, through this one, that lies in no stretch of its own. */
    public long lastOtherThrough(long position) {
        int found = Arrays.binarySearch(edges, position);
        int below = found >= 0 ? found : -found - 1;
        return below % 2 == 1 ? edges[below - 1] : position;
    }
}
