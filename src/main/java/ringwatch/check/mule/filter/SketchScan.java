package ringwatch.check.mule.filter;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.graph.Edges;

/** One pass over a hub's edges, which all the nodes that want its sketch drive on together. */
final class SketchScan {
    private final Sketch sketch;
    private Edges.@Nullable Pass unread;

    SketchScan(Edges.Pass pass, int words) {
        this.unread = pass;
        this.sketch = new Sketch(words);
    }

    /** Reads one more slice if any is left, and gives the sketch once it is whole. */
    synchronized Optional<Sketch> advance(int sliceEdges) {
        if (unread != null && !unread.advance(sliceEdges, this::take)) {
            unread = null;
        }
        return unread == null ? Optional.of(sketch) : Optional.empty();
    }

    private boolean take(long other, long amountMinor, long timeMicros, long ref) {
        sketch.add(other);
        return true;
    }
}
