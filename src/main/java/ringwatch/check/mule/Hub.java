package ringwatch.check.mule;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of a hub's neighbours. Once it is read, it has those of all announced edges, and so serves every
 * position and every filter. Guarded by the lock of {@link Filters}.
 */
final class Hub {
    final long key;

    /** How many filters have it as a mule. */
    int filters;

    private @Nullable Sketch sketch;

    /** The first sketch while its parts come, or one to replace a worn one. */
    private @Nullable Sketch coming;

    /** The far ends of the edges that have come since a part was last asked for. */
    private final LongArrayList meanwhile = new LongArrayList();

    Hub(long key) {
        this.key = key;
    }

    boolean isRead() {
        return sketch != null;
    }

    boolean isBeingRead() {
        return coming != null;
    }

    /** A filter cannot do without it. */
    boolean isAwaited() {
        return filters > 0 && !isRead();
    }

    boolean needsReading() {
        return !isBeingRead() && (sketch == null || sketch.isWorn());
    }

    /** False until it is read. */
    boolean mayTouch(long other) {
        return sketch != null && sketch.mayHave(other);
    }

    void onLeg(long other) {
        if (sketch != null) {
            sketch.add(other);
        }
        if (coming != null) {
            meanwhile.add(other);
        }
    }

    /** The answer is due to {@link #onPart}. All legs above the position must still be to come. */
    Ask.SketchOf askForPart(long position) {
        coming = coming == null ? new Sketch() : coming;
        return coming.next(key, position, isAwaited());
    }

    void onPart(Sketch.Part part) {
        var growing = Objects.requireNonNull(coming);
        growing.addPart(part);
        meanwhile.forEach(growing::add);
        meanwhile.clear();
        meanwhile.trim();
        if (growing.isWhole()) {
            sketch = growing;
            coming = null;
        }
    }
}
