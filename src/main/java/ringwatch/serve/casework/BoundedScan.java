package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.wire.Weight;

/** Keeps one question's scan within its bounds, and remembers where the next one must go on. */
final class BoundedScan<T> {
    /** Room for a thousand usual items. */
    private static final long FULL_BYTES = 512 << 10;

    private final int wanted;
    private final List<T> items = new ArrayList<>();
    private int steps;
    private long bytes;
    private @Nullable Rank next;

    BoundedScan(int wanted) {
        this.wanted = wanted;
    }

    /** Looks at the index entry of this rank, unless it has done enough. Returns whether it did. */
    boolean step(Rank rank, Supplier<Optional<T>> item) {
        if (items.size() == wanted || bytes >= FULL_BYTES || steps++ == ListMerge.MAX_STEPS) {
            next = rank;
            return false;
        }
        item.get().ifPresent(found -> {
            items.add(found);
            bytes += Weight.bytesOf(found);
        });
        return true;
    }

    List<T> items() {
        return items;
    }

    @Nullable
    Rank next() {
        return next;
    }
}
