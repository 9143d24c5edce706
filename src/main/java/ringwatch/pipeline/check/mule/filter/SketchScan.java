package ringwatch.pipeline.check.mule.filter;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.store.Edges;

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
        if (unread != null) {
            var others = new LongArrayList(sliceEdges);
            unread = unread.advance(sliceEdges, (other, _, _, _) -> others.add(other)) ? unread : null;
            sketch.addAll(others.elements(), others.size());
        }
        return unread == null ? Optional.of(sketch) : Optional.empty();
    }
}
