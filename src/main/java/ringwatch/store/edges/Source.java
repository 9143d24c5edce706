package ringwatch.store.edges;

import java.util.List;
import ringwatch.store.Direction;
import ringwatch.store.Edges.Band;

/** Holds some of a shard's edges: a run, or lists in memory. */
sealed interface Source permits Run, Recent {
    /** Gets one sorted part of a list: the edges numbered {@code from} up to but not including {@code to}. */
    interface Parts {
        void accept(SortedEdges edges, int from, int to);
    }

    /** Steps through the accounts of a source by rising key, compared without sign. */
    interface Accounts {
        boolean exhausted();

        long account();

        void parts(Direction direction, Parts parts);

        void advance();
    }

    /** Gives the parts of one list. None is empty. */
    void find(long account, Direction direction, Parts parts);

    /** The same, but it may leave out edges that are not in the band. */
    default void find(Band band, Parts parts) {
        find(band.account(), band.direction(), parts);
    }

    Accounts accountsFrom(long account);

    EdgeBounds bounds();

    /** False only if no edge here lies in the band's time and at or below the ref. */
    boolean reaches(Band band, long maxRef);

    static EdgeBounds boundsOf(List<? extends Source> sources) {
        return sources.stream().map(Source::bounds).reduce(EdgeBounds.EMPTY, EdgeBounds::union);
    }
}
