package ringwatch.pipeline.check;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import ringwatch.store.Edge;
import ringwatch.store.Edges;

/**
 * The saved legs above a head start's base. Some may be resends, which only a notice tells. So these are all the legs that
 * the graph will have there, and perhaps more. For any thread.
 */
public final class RecentLegs {
    private final long base;
    private final LegIndex[] indexes;
    private final LastLegs last;

    RecentLegs(long base, List<LegIndex> indexes, LastLegs last) {
        this.last = last;
        this.base = base;
        this.indexes = indexes.toArray(new LegIndex[0]);
    }

    /** Adds the band's edges that lie below a position, as in a slice but in no set order. */
    public void find(Edges.Band band, long below, LongArrayList edges) {
        if (last.mayHaveAbove(band.account(), LegIndex.side(band), base)) {
            for (var index : indexes) {
                index.find(band, base, below, edges);
            }
        }
    }

    /** The same as objects. */
    public List<Edge> within(Edges.Band band, long below) {
        var found = new LongArrayList(0);
        find(band, below, found);
        var edges = new ArrayList<Edge>(found.size() / STRIDE);
        long[] longs = found.elements();
        for (int at = 0; at < found.size(); at += STRIDE) {
            edges.add(new Edge(band.direction(), longs[at], longs[at + 1], longs[at + 2], longs[at + 3]));
        }
        return edges;
    }

    /** For a position that is announced. */
    public boolean isVoid(long position) {
        for (var index : indexes) {
            if (index.isVoid(position)) {
                return true;
            }
        }
        return false;
    }
}
