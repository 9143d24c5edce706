package ringwatch.check.mule.filter;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.graph.Edges;

/** One pass over a hub's edges, which all the nodes that want its sketch drive on together. */
final class SketchScan {
    private final long hub;
    private final long position;
    private final Sketch sketch;
    private EdgePage.@Nullable Cursor unread = EdgePage.Cursor.START;

    SketchScan(long hub, int words, long position) {
        this.hub = hub;
        this.position = position;
        this.sketch = new Sketch(words);
    }

    /** Reads one more slice if any is left, and gives the sketch once it is whole. */
    synchronized Optional<Sketch> advance(Edges edges, int sliceEdges) {
        if (unread != null) {
            var slice = EdgePage.read(edges, hub, unread, sliceEdges, position);
            for (long other : slice.others()) {
                sketch.add(other);
            }
            unread = slice.next();
        }
        return unread == null ? Optional.of(sketch) : Optional.empty();
    }
}
