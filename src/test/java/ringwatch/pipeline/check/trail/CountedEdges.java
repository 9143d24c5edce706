package ringwatch.pipeline.check.trail;

import java.util.List;
import ringwatch.store.Direction;
import ringwatch.store.Edge;
import ringwatch.store.Edges;
import ringwatch.store.Selection;

/** Counts what a search reads. It can also give short slices, so that small graphs are searched the way large ones are. */
final class CountedEdges implements Edges {
    private final Edges edges;
    private final int mostEdges;
    private final int exaggeration;
    long probes;
    long listed;

    CountedEdges(Edges edges) {
        this(edges, Integer.MAX_VALUE, 1);
    }

    CountedEdges(Edges edges, int mostEdges, int exaggeration) {
        this.edges = edges;
        this.mostEdges = mostEdges;
        this.exaggeration = exaggeration;
    }

    @Override
    public Slice slice(Band band, int limit, long position) {
        var slice = edges.slice(band, Math.min(limit, mostEdges), position);
        probes++;
        listed += slice.edges().length / Slice.STRIDE;
        return new Slice(slice.edges(), slice.cut(), slice.remaining() * exaggeration);
    }

    @Override
    public List<Edge> select(Selection selection, long position) {
        var found = edges.select(selection, position);
        probes++;
        listed += found.size();
        return found;
    }

    @Override
    public boolean scan(long account, Direction direction, long position, Visitor visitor) {
        return edges.scan(account, direction, position, visitor);
    }

    @Override
    public long degree(long account, Direction direction) {
        return edges.degree(account, direction);
    }
}
